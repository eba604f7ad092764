#include "cluster/results/tracked_network.h"

#include "base/core/hash.h"
#include "cluster/results/results.pb.h"
#include "trace/protocol/cluster_network.h"
#include "trace/protocol/rpc.h"

namespace stitch::results {
namespace {

constexpr std::string_view kCallTag = "\xe9\x7f";  // Field 2045.
constexpr std::string_view kLost = "peer.results.lost";
constexpr Nanos kWatchPeriod = kSecond;

}  // namespace

TrackedNetwork::TrackedNetwork(Loop& loop, Network& network, std::string_view own_address)
    : loop_(loop), network_(network), last_id_(HashBytes(own_address, loop.Wall())) {
  Serve<wire::Calls>(network, kLost, [this](const auto& asked, const auto&, const auto& respond) {
    wire::Calls lost;
    for (const uint64_t id : asked.ids()) {
      if (!served_->contains(id)) lost.add_ids(id);
    }
    respond(Pack(lost));
  });
}

void TrackedNetwork::Call(const std::string& address, Lane lane, std::string_view method,
                          Message request, Nanos timeout, Done done) {
  const uint64_t id = ++last_id_;
  open_[id] = {{address, lane}, std::move(done), loop_.Steady(), timeout};
  network_.Call(address, lane, method, Stamped(std::move(request), id, kCallTag), timeout,
                std::bind_front(&TrackedNetwork::Finish, this, id));
  Watch();
}

void TrackedNetwork::Handle(std::string_view method, Handler handler) {
  network_.Handle(method, [this, handler = std::move(handler)](Message request, Respond respond) {
    const std::optional<uint64_t> id = TakeStamp(request, kCallTag);
    if (!id) return handler(std::move(request), std::move(respond));
    // It ends with the reply, or when the handler can give none any more.
    const auto serving = std::make_shared<std::shared_ptr<void>>(
        nullptr, [served = served_, place = served_->insert(*id)](void*) { served->erase(place); });
    handler(std::move(request), [serving, respond = std::move(respond)](Message reply) {
      serving->reset();
      respond(std::move(reply));
    });
  });
}

// The question follows the calls in their own lane, and its answer their replies. So what is only
// on its way is not missed.
void TrackedNetwork::Watch() {
  if (open_.empty() || std::exchange(watching_, true)) return;
  loop_.After(kWatchPeriod, [this] {
    const Nanos now = loop_.Steady();
    std::map<Route, std::pair<wire::Calls, Nanos>> questions;
    for (const auto& [id, call] : open_) {
      const Nanos left = call.began + call.timeout - now;
      if (now - call.began < kWatchPeriod || left < 2 * kWatchPeriod) continue;
      auto& [calls, timeout] = questions[call.route];
      calls.add_ids(id);
      timeout = std::max(timeout, left);
    }
    const auto answered = [this](const std::optional<Message>& reply) {
      const wire::Calls lost = Unpack<wire::Calls>(reply).value_or(wire::Calls());
      for (const uint64_t id : lost.ids()) {
        const auto call = open_.find(id);
        if (call != open_.end() && std::exchange(call->second.missed, true))
          Finish(id, std::nullopt);
      }
    };
    for (const auto& [route, question] : questions) {
      network_.Call(route.first, route.second, kLost, Pack(question.first), question.second,
                    answered);
    }
    watching_ = false;
    Watch();
  });
}

void TrackedNetwork::Finish(uint64_t id, std::optional<Message> reply) {
  if (const auto call = open_.extract(id)) call.mapped().done(std::move(reply));
}

}  // namespace stitch::results
