#include "cluster/results/driver/schedule.h"

#include <algorithm>

namespace stitch::results {
namespace {

constexpr Nanos kSamplePeriod = 50 * kMillisecond;
// How long a window waits for the rest once most hosts have passed it, and once any has.
constexpr Nanos kWaitAfterMajority = 500 * kMillisecond;
constexpr Nanos kWaitAfterLead = 1000 * kMillisecond;
// The slowest host is late if it needs this much longer than the lookahead to follow the middle
// one.
constexpr Nanos kLate = 400 * kMillisecond;
constexpr Nanos kSealStuck = kWindowLength + kLate;
constexpr Nanos kSlowMetaStore = 250 * kMillisecond;
constexpr Nanos kBacklog = 900 * kMillisecond;
constexpr Window kCloseBehind = 3;
constexpr Nanos kLinger = 2 * kSecond;  // So that a host on the verge does not restart the driver.
// A replay stalls whenever memory is short, and provisional results would take more of it.
constexpr Nanos kAfterTightMemory = 30 * kSecond;
constexpr Nanos kStall = 2 * kSecond;
constexpr Nanos kPaceSpan = 4 * kSecond;
static_assert(kSkewWindows * kWindowLength + 2 * kLate < kPaceSpan);
// Data this close to the clock is live.
constexpr Window kLiveWindows = 10 * kSecond / kWindowLength;

}  // namespace

Front Front::Of(const ClusterView& view) {
  Front front;
  for (const pb::Tenure& tenure : view.state().roster()) {
    const Progress progress = view.ProgressOf(tenure);
    front.data_before = std::max(front.data_before, progress.data_before);
    if (progress.complete_before == kEndOfTime) continue;
    front.passed.push_back(progress.complete_before);
    if (progress.complete_before > tenure.first_window()) {
      front.lead = std::max(front.lead, progress.complete_before);
    }
  }
  front.lead = std::max(front.lead, front.data_before);
  std::ranges::sort(front.passed);
  return front;
}

std::optional<Goal> FinalGoal(const Front& front, const JoinDriver::Position& from, Window clock) {
  Window reach = front.lead;
  if (front.passed.empty()) {
    const bool settled = from.drained || from.next == 0;
    if (settled && reach <= from.next) return std::nullopt;
    reach = std::max({reach, from.read_before, from.next + 1});
    if (reach <= clock) return Goal{reach, true};
  } else {
    reach = std::min(reach, front.passed.front());
  }
  reach = std::min(reach, clock + kSkewWindows);
  if (reach - kSkewWindows <= from.next) return std::nullopt;
  return Goal{reach};
}

JoinDriver::Position PositionOf(const pb::Seal& seal, const wire::Catalog& sealed) {
  return {
      .next = seal.sealed_before(), .read_before = seal.read_before(), .drained = sealed.drained()};
}

void Pacer::Observe(const Front& front, const JoinStanding& standing, Nanos steady) {
  if (!samples_.empty()) {
    const Sample& last = samples_.back();
    if (steady - last.time < kSamplePeriod) return;
    if (!standing.final_working) seal_waited_ += steady - last.time;
    if (standing.sealed_before != last.sealed_before) seal_waited_ = 0;
  }
  const auto passed = [&](size_t rank) {
    return front.passed.empty() ? front.lead : std::min(front.passed[rank], front.lead);
  };
  const size_t middle = front.passed.empty() ? 0 : (front.passed.size() - 1) / 2;
  samples_.push_back({steady, passed(0), passed(middle), front.lead, standing.sealed_before});
  while (samples_.size() > 1 && samples_[1].time <= steady - kPaceSpan) samples_.pop_front();
  if (standing.seal_pending >= kSlowMetaStore || HeldUp()) held_until_ = steady + kLinger;
  if (standing.memory_tight) tight_until_ = steady + kAfterTightMemory;
  if (Backlogged(standing.drafted_before)) backlogged_until_ = steady + kLinger;
}

bool Pacer::Wanted(const Front& front, Window clock) const {
  const bool live = !front.passed.empty() && (front.lead >= clock - kLiveWindows || InRealTime());
  if (samples_.empty()) return false;
  const Nanos now = samples_.back().time;
  // A replay that only outruns the join has nothing fresh to show.
  if (live) return now < std::max(held_until_, backlogged_until_);
  return now < held_until_ && Stalled() && seal_waited_ >= kStall && now >= tight_until_;
}

Window Pacer::Due(const Front& front, Window from, Window clock) const {
  if (!Wanted(front, clock)) return from;
  const auto punctual = std::ranges::lower_bound(front.passed, from);
  Window due = punctual == front.passed.end() ? front.lead : std::min(*punctual, front.lead);
  if (const Sample* then = Before(kWaitAfterMajority)) due = std::max(due, then->majority);
  if (const Sample* then = Before(kWaitAfterLead)) due = std::max(due, then->lead);
  return std::min(due, clock);
}

bool Pacer::HeldUp() const {
  const Sample& now = samples_.back();
  const Nanos late = kSkewWindows * kWindowLength + kLate;
  const auto behind = [&](Nanos age, Window Sample::* others) {
    const Sample* then = Before(age);
    return then != nullptr && now.slowest - kSkewWindows < then->*others;
  };
  // One host whose clock is ahead takes the lead, so that gets more time.
  return behind(late, &Sample::majority) || behind(late + kLate, &Sample::lead) ||
         seal_waited_ >= kSealStuck;
}

bool Pacer::Backlogged(Window drafted_before) const {
  const Sample& now = samples_.back();
  const Sample* then = Before(kBacklog);
  return then != nullptr && now.sealed_before < then->slowest - kSkewWindows &&
         (drafted_before <= now.sealed_before || now.slowest - now.sealed_before > kCloseBehind);
}

const Pacer::Sample* Pacer::Before(Nanos age) const {
  if (samples_.empty()) return nullptr;
  const auto after =
      std::ranges::upper_bound(samples_, samples_.back().time - age, {}, &Sample::time);
  return after == samples_.begin() ? nullptr : &*std::prev(after);
}

bool Pacer::Stalled() const {
  const Sample* then = Before(kStall);
  return then != nullptr && then->slowest == samples_.back().slowest &&
         then->sealed_before == samples_.back().sealed_before;
}

bool Pacer::InRealTime() const {
  const Sample* then = Before(kPaceSpan);
  if (then == nullptr) return false;
  const Window elapsed = (samples_.back().time - then->time) / kWindowLength;
  return std::abs(samples_.back().lead - then->lead - elapsed) <= WindowOf(500 * kMillisecond);
}

}  // namespace stitch::results
