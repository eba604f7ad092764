#include "cluster/control/patience.h"

#include "cluster/control/state.h"

namespace stitch {
namespace {

// A host that gets through is heard about once a window. A longer pause was an outage.
constexpr Nanos kLongestPause = 2 * kWindowLength;

}  // namespace

std::optional<LifeEvent> EndOfWait(Nanos silence, bool pressed, const NodeOptions& options) {
  if (silence >= options.silence_limit) return LifeEvent::kLimitIsOver;
  if (silence >= options.wait_for_hosts || (pressed && silence >= options.shortest_wait))
    return LifeEvent::kWaitIsOver;
  return std::nullopt;
}

bool HostWait::Observe() {
  if (!looks_.Due(loop_.Steady())) return false;
  const Nanos in_reach_at = std::max(LastInReach().value_or(0), in_reach_at_);
  clock_ += std::min(in_reach_at - std::exchange(in_reach_at_, in_reach_at), kLongestPause);
  return true;
}

std::optional<Nanos> HostWait::LastInReach() const {
  std::optional<Nanos> heard_at;
  // How far the streams have come that are still awaited, and those that are not.
  Nanos awaited_reach = 0;
  Nanos finished_reach = StartOf(control_.seal().sealed_before() - 1);
  for (const pb::Tenure& tenure : control_.state().roster()) {
    const bool finished = tenure.ending() != pb::NOT_ENDED || IsGivenUp(tenure);
    Nanos& reach = finished ? finished_reach : awaited_reach;
    reach = std::max(reach, peers_.reports().AcknowledgedOf(tenure).progress());
    // An owner counts silence only while it serves the stream.
    const pb::Report& report = peers_.reports().Of(tenure.id());
    if (!finished && report.active() && report.epoch() == tenure.epoch() &&
        peers_.Hears(tenure.owner()))
      heard_at = std::max(heard_at.value_or(0), loop_.Steady() - report.silence());
  }
  // The last host to be heard has left of its own accord, so its silence is no sign of an outage.
  if (finished_reach > awaited_reach + kWindowLength) return loop_.Steady();
  return heard_at;
}

bool HostWait::WaitingFillsADisk() const {
  return std::ranges::any_of(control_.state().members(), [&](const pb::Member& member) {
    return peers_.Hears(member.id()) && peers_.BeatOf(member.id()).full_of_waiting();
  });
}

bool HostWait::DiskHasSlowedHostsFor(Nanos time) const {
  return std::ranges::any_of(control_.state().members(), [&](const pb::Member& member) {
    const auto holds = [&](const pb::Tenure& tenure) { return Involves(tenure, member.id()); };
    return peers_.Hears(member.id()) && peers_.FullFor(member.id(), time) &&
           std::ranges::any_of(control_.state().roster(), holds);
  });
}

}  // namespace stitch
