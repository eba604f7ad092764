#include "cluster/results/driver/schedule.h"

#include <algorithm>

namespace stitch::results {
namespace {

constexpr Nanos kSamplePeriod = 50 * kMillisecond;
// How long a window waits for the rest once most hosts have passed it, and once any has. That
// is about as long as hosts pause when their stitcher fails.
constexpr Nanos kWaitAfterMajority = 1000 * kMillisecond;
constexpr Nanos kWaitAfterLead = 1400 * kMillisecond;
constexpr Nanos kWaitAfterNearlyAll = 50 * kMillisecond;
constexpr size_t kFewOneIn = 6;
// What steps take beyond the first comes off those waits, up to the second.
constexpr Nanos kQuickStep = 150 * kMillisecond;
constexpr Nanos kMostHaste = 500 * kMillisecond;
constexpr int kMostSkips = 2;
constexpr Nanos kSkipForgottenAfter = 20 * kSecond;
// A join is far behind if it is so many windows short of where most hosts were a while ago.
constexpr Window kMostBehind = 6;
constexpr Nanos kAWhile = 900 * kMillisecond;
// A replay stalls whenever memory is short, and provisional results would take more of it.
constexpr Nanos kAfterTightMemory = 30 * kSecond;
constexpr Nanos kStall = 2 * kSecond;
constexpr Nanos kPaceSpan = 4 * kSecond;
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

std::optional<Goal> FinalGoal(const Front& front, const Position& from, Window clock) {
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

Position PositionOf(const pb::Seal& seal, const wire::Catalog& sealed) {
  return {
      .next = seal.sealed_before(), .read_before = seal.read_before(), .drained = sealed.drained()};
}

void Pacer::Observe(const Front& front, Window read_before, bool memory_tight, Nanos steady) {
  if (!samples_.empty() && steady - samples_.back().time < kSamplePeriod) return;
  const auto passed = [&](size_t rank) {
    return front.passed.empty() ? front.lead : std::min(front.passed[rank], front.lead);
  };
  const size_t middle = front.passed.empty() ? 0 : (front.passed.size() - 1) / 2;
  const size_t count = front.passed.size();
  const size_t late = std::ranges::lower_bound(front.passed, read_before) - front.passed.begin();
  const size_t few = std::min(late + (count - late) / kFewOneIn, middle);
  samples_.push_back({steady, passed(0), passed(few), passed(middle), front.lead, read_before});
  while (samples_.size() > 1 && samples_[1].time <= steady - kPaceSpan) samples_.pop_front();
  if (memory_tight) tight_until_ = steady + kAfterTightMemory;
  if (steady >= skips_fall_at_) skips_ = 0;
}

void Pacer::NoteSkip() {
  skips_ = std::min(skips_ + 1, kMostSkips);
  skips_fall_at_ = samples_.back().time + kSkipForgottenAfter;
}

bool Pacer::Live(const Front& front, Window clock) const {
  return !front.passed.empty() && (front.lead >= clock - kLiveWindows || InRealTime());
}

std::optional<Goal> Pacer::Next(const Front& front, const Position& from, Window clock) const {
  const std::optional<Goal> with_all = FinalGoal(front, from, clock);
  const bool live = Live(front, clock);
  if (front.passed.empty() || !(live || Stalled())) return with_all;
  const auto punctual = std::ranges::lower_bound(front.passed, from.read_before);
  Window due = punctual == front.passed.end() ? front.lead : std::min(*punctual, front.lead);
  // The step after a wait has twice the windows.
  const Nanos haste = std::clamp<Nanos>(2 * (step_time_ - kQuickStep), 0, kMostHaste);
  if (const Sample* then = Before(kWaitAfterMajority - haste)) due = std::max(due, then->majority);
  if (const Sample* then = Before(kWaitAfterLead - haste)) due = std::max(due, then->lead);
  // A window that will be joined again anyway gains little by the last few.
  const bool repeated = live && punctual != front.passed.begin() && late_records_at_ &&
                        samples_.back().time - *late_records_at_ < kWindowLength;
  if (const Sample* then = Before(kWaitAfterNearlyAll); then && repeated && haste > 0)
    due = std::max(due, then->nearly_all);
  due = std::min(due, clock + kSkewWindows);
  if (due - kSkewWindows <= from.next) return std::nullopt;
  return Goal{.reach = due, .live = live, .step_time = step_time_};
}

bool Pacer::FarBehind(const Front& front, Window next, Window clock, bool stranded) const {
  const Sample* then = Before(kAWhile);
  return then != nullptr &&
         (stranded ? then->lead : then->majority) - next > kMostBehind << (stranded ? 0 : skips_) &&
         Live(front, clock);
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
         then->read_before >= then->slowest && samples_.back().time >= tight_until_;
}

bool Pacer::InRealTime() const {
  const Sample* then = Before(kPaceSpan);
  if (then == nullptr || samples_.back().time < tight_until_) return false;
  const Window elapsed = (samples_.back().time - then->time) / kWindowLength;
  return std::abs(samples_.back().lead - then->lead - elapsed) <= WindowOf(500 * kMillisecond);
}

}  // namespace stitch::results
