#include "cluster/control/host_gate.h"

#include <set>

#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

// The hosts for which one call speaks: by their names, or by their streams.
class Claims {
 public:
  explicit Claims(const Control& control) : control_(control) {}

  std::set<std::string> Of(std::string_view method, const Message& message) && {
    if (method == kAppendMethod) AddAppend(message);
    if (method == kOpenMethod) {
      const auto open = HeadOf<pb::OpenRequest>(message);
      for (const auto& stream : open.streams()) Add(stream.stream(), stream.host());
    } else if (method == kAccountMethod) {
      const auto account = HeadOf<pb::AccountRequest>(message);
      Add(account.stream(), account.host());
    } else if (method == kReceiptsMethod) {
      const auto shown = HeadOf<pb::ReceiptsRequest>(message);
      for (const pb::Receipt& receipt : shown.receipts()) Add(receipt.stream(), shown.host());
    }
    return std::move(hosts_);
  }

 private:
  template <typename Head>
  static Head HeadOf(const Message& message) {
    return Unpack<Head>(Message{message.head}).value_or(Head());
  }

  void Add(StreamId stream, const std::string& host) {
    hosts_.insert(host);
    if (const pb::Tenure* tenure = control_.TenureOf(stream)) hosts_.insert(tenure->host());
    for (const pb::Tenure& former : control_.state().former()) {
      if (former.stream() == stream) hosts_.insert(former.host());
    }
  }

  void AddAppend(const Message& message) {
    const pb::Tenure* tenure = control_.TenureOf(HeadOf<pb::AppendRequest>(message).stream());
    if (tenure) hosts_.insert(tenure->host());
    try {
      for (const Bytes& batch : message.parts) hosts_.insert(ReadBatchHeader(batch.view()).host);
    } catch (const Error&) {
      return;  // The owner takes neither a damaged batch nor those behind it.
    }
  }

  const Control& control_;
  std::set<std::string> hosts_;
};

}  // namespace

// A call that fails is like one that is lost, so its collector keeps its batches.
void HostGate::Handle(std::string_view method, Handler handler) {
  network_.Handle(method, [this, method = std::string(method), handler = std::move(handler)](
                              Message request, Respond respond) {
    if (!request.caller) return handler(std::move(request), std::move(respond));
    const auto& [host, enrolment] = *request.caller;
    if (FindById(control_.state().revoked(), enrolment))
      throw Error("the certificate of host {:?} has been revoked", host);
    std::set<std::string> others = Claims(control_).Of(method, request);
    others.erase(host);
    if (others.empty()) return handler(std::move(request), std::move(respond));
    pb::OpenReply refusal;
    refusal.set_status(pb::OpenReply::REFUSED);
    refusal.set_error(fmt::format("the certificate of host {:?} may not send as host {:?}", host,
                                  others.begin()->substr(0, kMaxNameBytes)));
    // With this reply, a collector opens its other streams one by one.
    if (method == kOpenMethod) return respond(Pack(refusal));
    throw Error("{}", refusal.error());
  });
}

}  // namespace stitch
