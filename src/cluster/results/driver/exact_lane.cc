#include "cluster/results/driver/exact_lane.h"

#include <algorithm>

#include "cluster/control/gaps.h"

namespace stitch::results {
namespace {

constexpr int kOverlap = 3;  // About so many steps, while it catches up.

}  // namespace

wire::Floors ExactLane::Poke(const Front& front, Rank rank, const Sealing& sealing) {
  const wire::Floors wanted = Tend(front, sealing);
  const pb::ControlState& state = context_.view.state();
  const Window clock = WindowOf(context_.view.Now());
  const Position head = Head();
  const auto [reason, goal] =
      PlanExact({.front = front,
                 .position = head,
                 .clock = clock,
                 .awaited = context_.view.FirstAwaitedWindow(),
                 .enough_disks = std::ssize(StayingSites(state)) >= CopiesOf(state),
                 .unsealed = stored_.size(),
                 .rank = rank,
                 .idle_for = context_.loop.Steady() - joined_at_});
  const bool busy = driver_ && !driver_->Idle();
  const bool waits = reason != pb::Sealing::JOIN && !busy;
  report_.set_failure(waits ? "" : retry_.failure());
  report_.set_waits_for(waits                       ? reason
                        : report_.failure().empty() ? pb::Sealing::JOIN
                                                    : pb::Sealing::FAILURE);
  reach_ = !retry_.failure().empty() ? 0 : goal ? goal->reach : busy ? head.read_before : 0;
  if (!goal) return wanted;
  if (!driver_ && !sealing.under_way && retry_.Due(context_.loop.Steady())) {
    lost_ = front.lost;
    wishes_.silent = retry_.silent();
    driver_ = std::make_unique<Driver>(context_, Driver::Options{.first = head.next,
                                                                 .seal = sealing.next_number,
                                                                 .team = wishes_,
                                                                 .patience = retry_.patience(),
                                                                 .changed = changed_});
  }
  if (!driver_ || !driver_->CanJoin()) return wanted;
  if (driver_->HasStepped()) joined_at_ = context_.loop.Steady();
  // The seal has stood since the last driver failed, and in an overload each window takes long.
  const bool hurries = !driver_->HasStepped() && front.KeptBack();
  driver_->Join(*goal, rank, hurries ? 1 + kSkewWindows : step_windows_);
  return wanted;
}

wire::Floors ExactLane::Tend(const Front& front, const Sealing& sealing) {
  wire::Floors wanted;
  if (!driver_) return wanted;
  driver_->Review();
  const Team& team = driver_->team();
  team.Remember(wishes_);
  if (team.broken() || Outdated(front)) {
    Stop();
    return wanted;
  }
  const Nanos now = context_.loop.Steady();
  while (auto step = driver_->TakeStored(sealing.next_number)) {
    retry_.Clear();
    const WindowRange windows = WindowsOf(step->stretch);
    // Steps that are under way together may end together, and the later ones were not quick for
    // that.
    const Nanos wait = std::max(now - std::max(std::exchange(stored_at_, now), step->began),
                                (now - step->began) / kOverlap);
    step_windows_ = NextStepWindows(step_windows_, windows.end - windows.begin, wait);
    Raise(wanted, step->wanted);
    stored_.push_back(std::move(step->stretch));
  }
  // The steps before a breakdown are sound, and are sealed first.
  if (!stored_.empty()) return wanted;
  if (driver_->breakdown()) retry_.Note(*driver_->breakdown(), now);
  if (driver_->breakdown() || (team.outgrown() && driver_->Idle())) Stop();
  return wanted;
}

bool ExactLane::Outdated(const Front& front) const {
  return front.lost != lost_ ||
         FirstChangedWindow(context_.view.state(), driver_->roster_revision()) <
             driver_->position().read_before;
}

Position ExactLane::Head() const {
  if (driver_ && driver_->HasStepped()) return driver_->position();
  const pb::Seal& seal = context_.view.seal();
  return {seal.sealed_before(), seal.read_before(), context_.catalogs.sealed.drained()};
}

void ExactLane::Trim() {
  const Window end = EndOf(context_.catalogs.sealed);
  std::erase_if(stored_, [&](const wire::Stretch& step) { return WindowsOf(step).end <= end; });
}

void ExactLane::Stop() {
  dropped_ += std::exchange(driver_, nullptr) != nullptr;
  stored_.clear();
  reach_ = 0;
}

std::optional<uint64_t> ExactLane::era() const {
  return driver_ ? std::optional(driver_->era()) : std::nullopt;
}

}  // namespace stitch::results
