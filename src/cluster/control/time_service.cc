#include "cluster/control/time_service.h"

#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr Nanos kTimeToForm = 60 * kSecond;
// A collector that has missed the cluster asks again within this time, even if its calls time out.
constexpr Nanos kListening = 2 * kSecond;
constexpr Nanos kAsksWithin = 5 * kSecond;  // One that runs does.
constexpr Nanos kPoll = 50 * kMillisecond;

}  // namespace

TimeService::TimeService(Loop& loop, Network& network, const Control& control, Peers& peers)
    : loop_(loop),
      control_(control),
      peers_(peers),
      formed_by_(loop.Steady() + (control.options().lone ? 0 : kTimeToForm)) {
  Serve<pb::ClockRequest>(network, kClockMethod, [this](auto request, auto, auto respond) {
    Hear(request);
    FollowStep(request);
    Tell(request.wall_clock() > 0, respond);
  });
}

void TimeService::Hear(const pb::ClockRequest& request) {
  AgreedClock& clock = peers_.clock();
  const bool keeps = request.kept_time() > 0 && request.epoch() != 0;
  if (keeps) {
    collectors_ = {request.kept_time() - loop_.Steady(), request.epoch()};
    collectors_until_ = loop_.Steady() + kAsksWithin;
    clock.kept().NoteCollector(collectors_);
  }
  if (request.machine() == 0 || request.wall_clock() <= 0) return;
  const bool confirmed = keeps && request.confirmed();
  const Nanos time = confirmed ? request.kept_time() : request.wall_clock();
  clock.NoteWitness(request.machine(), {time - loop_.Steady(), confirmed});
}

void TimeService::FollowStep(const pb::ClockRequest& request) {
  const auto& reading = peers_.clock().kept().reading();
  if (!reading) return;
  if (step_.epoch != reading->epoch) step_ = {reading->epoch};
  step_.taken |= request.epoch() == step_.epoch;
  if (step_.taken || request.wall_clock() <= 0) return;
  step_.doubted |= std::abs(request.wall_clock() - peers_.Now()) > kClockDispute;
}

void TimeService::Tell(bool to_collector, const Network::Respond& respond) {
  // No reply at all, since an empty one would be taken for 1970.
  if (!peers_.clock().time()) return;
  KeptTime& kept = peers_.clock().kept();
  if (to_collector && !kept.in_use()) {
    // All stitchers have restarted. Collectors that ran on meanwhile have the time to go on from.
    if (!listens_until_) listens_until_ = loop_.Steady() + kListening;
    const auto tells_time = [](const pb::Tenure& tenure) {
      return tenure.ending() == pb::NOT_ENDED && !tenure.version().empty();
    };
    if (loop_.Steady() < *listens_until_ &&
        std::ranges::any_of(control_.state().roster(), tells_time)) {
      return loop_.After(kPoll, [=, this] { Tell(to_collector, respond); });
    }
    kept.NoteTold();
  }
  pb::ClockReply reply;
  reply.set_now(peers_.Now());
  reply.set_epoch(kept.reading()->epoch);
  reply.set_epoch_age(kept.epoch_age());
  reply.set_doubted(step_.doubted && !peers_.clock().confirmed());
  if (!step_.taken && collectors_.epoch != reply.epoch() && loop_.Steady() < collectors_until_) {
    reply.set_earlier_time(loop_.Steady() + collectors_.time);
    reply.set_earlier_epoch(collectors_.epoch);
  }
  reply.set_unconfirmed(!peers_.clock().confirmed());
  reply.set_forming(loop_.Steady() < formed_by_);
  reply.set_secret(control_.state().secret());
  respond(Pack(reply));
}

}  // namespace stitch
