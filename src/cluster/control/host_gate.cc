#include "cluster/control/host_gate.h"

#include "cluster/control/registrar.h"
#include "cluster/control/restores.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

template <typename Head>
Head HeadOf(const Message& message) {
  return Unpack<Head>(Message{message.head}).value_or(Head());
}

// A collector or replay with a host's own certificate, or with the shared one.
struct Caller {
  const Control& control;
  const std::optional<HostIdentity>& own;
  HostId id = kNoHost;  // Of its key, if it has one.

  // These give the reason for a refusal, or nothing.
  std::string FaultOfName(const std::string& name) const {
    if (!own || own->host == name) return "";
    return fmt::format("the certificate of host {:?} may not send as host {:?}", own->host,
                       name.substr(0, kMaxNameBytes));
  }

  std::string FaultOf(const pb::Tenure& tenure) const {
    if (tenure.host_id() != 0) return HostOf(tenure) == id ? "" : "the stream is another host's";
    return !own && tenure.own_certificate() ? RefusalOfShared(tenure.host())
                                            : FaultOfName(tenure.host());
  }

  std::string FaultOf(StreamId stream, const std::string& name) const {
    const auto& former = control.state().former();
    const auto left = std::ranges::find(former, stream, &pb::Tenure::stream);
    const pb::Tenure* tenure = control.TenureOf(stream);
    if (!tenure && left != former.end()) tenure = &*left;
    const std::string fault = tenure ? FaultOf(*tenure) : "";
    return fault.empty() && id == kNoHost ? FaultOfName(name) : fault;
  }

  // The slicer takes the host's name from the batches.
  std::string FaultOfAppend(const pb::Tenure& tenure, const Message& append) const {
    try {
      for (const Bytes& batch : append.parts) {
        if (ReadBatchHeader(batch.view()).host != tenure.host())
          return "a stream has only one host";
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the owner takes none from there on.
    }
    return FaultOf(tenure);
  }
};

void Require(const std::string& fault) {
  if (!fault.empty()) throw Error("{}", fault);
}

// The enroller looks up its names, since the seal must wait for it even while that cannot be done.
void Open(const Caller& caller, bool certified, const Network::Handler& handler, Message request,
          const Network::Respond& respond) {
  auto open = HeadOf<pb::OpenRequest>(request);
  for (const auto& stream : open.streams()) {
    // With this reply, a collector opens its other streams one by one.
    pb::OpenReply refusal;
    refusal.set_status(pb::OpenReply::REFUSED);
    refusal.set_error(certified ? caller.FaultOf(stream.stream(), stream.host()) : "");
    if (!refusal.error().empty()) return respond(Pack(refusal));
  }
  open.DiscardUnknownFields();  // The key goes no further.
  open.set_host_id(Number(caller.id));
  open.set_certificate(caller.own  ? pb::OpenRequest::OWN
                       : certified ? pb::OpenRequest::SHARED
                                   : pb::OpenRequest::OTHER);
  open.set_enrolment(caller.own ? caller.own->enrolment : 0);
  open.set_enrolled_as(caller.own ? caller.own->host : "");
  request.head = open.SerializeAsString();
  handler(std::move(request), respond);
}

// An account or receipts. They can put a name into the list of what is missing.
template <typename Head>
void Report(const Caller& caller, const std::vector<StreamId>& streams, Head head,
            const Network::Handler& handler, const Network::Respond& respond) {
  for (const StreamId stream : streams) Require(caller.FaultOf(stream, head.host()));
  if (caller.own && caller.own->host == head.host()) return handler(Pack(head), respond);
  FindEnrolled(caller.control, {head.host()}, [=, id = caller.id](const auto& enrolled) mutable {
    if (!enrolled || (!enrolled->empty() && id == kNoHost)) return respond({});
    if (!enrolled->empty()) head.set_host(NameApart(head.host(), id));
    handler(Pack(head), respond);
  });
}

}  // namespace

void HostGate::Handle(std::string_view method, Handler handler) {
  network_.Handle(method,
                  std::bind_front(&HostGate::Admit, this, std::string(method), std::move(handler)));
}

// A call that fails is like one that is lost, so its collector keeps its batches.
void HostGate::Admit(std::string_view method, const Handler& handler, Message request,
                     Respond respond) {
  if (method == kExpectMethod) founding_.NoteLeaver(HeadOf<pb::ExpectRequest>(request).members());
  if (method == kOpenMethod && founding_.AwaitsRebuild()) {
    pb::OpenReply retry;
    retry.set_error("etcd was empty, and the stitcher waits for the others to rebuild it");
    return respond(Pack(retry));
  }
  static const CallersCertificate kNone;
  const std::shared_ptr<const CallersCertificate> keep = request.caller;
  const CallersCertificate& certificate = keep ? *keep : kNone;
  const bool certified = certificate.own || certificate.shared;
  const auto shown = HeadOf<pb::Credentials>(request);
  if (!certified && shown.key().empty()) return handler(std::move(request), std::move(respond));
  const Caller caller{control_, certificate.own,
                      shown.key().empty() ? kNoHost : IdOfKey(shown.key())};
  if (caller.id != kNoHost) respond = Witness(shown, std::move(respond));
  if (caller.own) RequireValid(*caller.own, caller.id, shown.machine(), method, request);
  if (method == kOpenMethod) return Open(caller, certified, handler, std::move(request), respond);
  if (certified && method == kAccountMethod) {
    const auto account = HeadOf<pb::AccountRequest>(request);
    return Report(caller, {account.stream()}, account, handler, respond);
  }
  if (certified && method == kReceiptsMethod) {
    const auto receipts = HeadOf<pb::ReceiptsRequest>(request);
    std::vector<StreamId> streams;
    for (const pb::Receipt& receipt : receipts.receipts()) streams.push_back(receipt.stream());
    return Report(caller, streams, receipts, handler, respond);
  }
  if (certified && method == kAppendMethod) {
    if (const pb::Tenure* tenure = control_.TenureOf(HeadOf<pb::AppendRequest>(request).stream())) {
      Require(caller.FaultOfAppend(*tenure, request));
      if (caller.own) NoteEnrolment(*tenure, caller.own->enrolment);
    }
  }
  handler(std::move(request), std::move(respond));
}

Network::Respond HostGate::Witness(const pb::Credentials& shown, Respond respond) {
  if (!now_()) return respond;
  witness_(shown);
  // Its seal may be all that keeps these members from going on, or that lets them.
  if (control_.reachable() && !control_.MayGoOn()) return respond;
  if (HasNews(shown.seal(), control_.state())) {
    if (control_.reachable() && !std::exchange(updating_, true)) {
      control_.Update([shown](Control::Edit& edit) { return Believe(shown.seal(), edit.state); },
                      [this](bool) { updating_ = false; });
    }
    return respond;
  }
  // The seal is the one at the time of the reply, which so covers all that it acknowledges.
  return [this, theirs = shown.seal(), respond = std::move(respond)](Message reply) {
    // A node that is a moment behind must not take a later seal away.
    const pb::SealMark& seal = control_.shown();
    const bool behind =
        seal.start() != 0 && theirs.start() == seal.start() &&
        (theirs.seal() > seal.number() ||
         (theirs.seal() == seal.number() && theirs.version() > seal.state_version())) &&
        seal.start() == control_.state().starts().rbegin()->id();
    if (!behind && seal.start() != 0 && !control_.unconfirmed()) {
      pb::Credentials given;
      *given.mutable_seal() = SignSeal(control_.state(), seal, *now_());
      given.AppendToString(&reply.head);
    }
    respond(std::move(reply));
  };
}

void HostGate::RequireValid(const HostIdentity& own, HostId host, uint64_t machine,
                            std::string_view method, const Message& request) const {
  const pb::ControlState& state = control_.state();
  if (state.version() == 0)
    throw Error("the stitcher is starting, and cannot check certificates yet");
  if (IsBarredByName(own, control_)) throw Error("{}", RefusalOfRevoked(own.host));
  const bool revoked = FindById(state.revoked(), own.enrolment) != nullptr;
  if (!revoked && AdmitsEra(own.era, state)) return;
  const bool passing = method == kExpectMethod;
  if (!IsBarred(own.enrolment, state)) {
    refused_({.host = own.host,
              .id = host,
              .enrolment = own.enrolment,
              .machine = machine,
              .passing = passing,
              .leaver = passing ? LeaverOf(HeadOf<pb::ExpectRequest>(request)) : 0});
  }
  if (revoked) throw Error("{}", RefusalOfRevoked(own.host));
  throw Error(
      "the certificate of host {:?} is from before the cluster was restored or rebuilt, and may "
      "have been revoked: run `stitch enrol` again",
      own.host);
}

void HostGate::NoteEnrolment(const pb::Tenure& tenure, uint64_t enrolment) {
  if (tenure.enrolment() == enrolment || !control_.reachable() || std::exchange(updating_, true))
    return;
  const auto note = [id = tenure.id(), enrolment](Control::Edit& edit) {
    pb::Tenure* noted = FindById(*edit.state.mutable_roster(), id);
    if (noted) noted->set_enrolment(enrolment);
    return noted != nullptr;
  };
  control_.Update(note, [this](bool) { updating_ = false; });
}

}  // namespace stitch
