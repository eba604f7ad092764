#include "cluster/results/driver/policy.h"

#include <algorithm>

namespace stitch::results {
namespace {

// The exact lane stores no more while a seal is under way, so little is lost if that fails.
constexpr size_t kMostUnsealed = 3;
// While it trails a late host, it joins so many windows at a time. That saves most of the messages
// that the preview adds.
constexpr Window kGathered = 4;

// A step that catches up should move the seal within the first two.
constexpr Nanos kShortWait = 1500 * kMillisecond;
constexpr Nanos kLongWait = 3 * kSecond;
constexpr uint32_t kLeastStepWindows = 2;
constexpr uint32_t kMostStepWindows = 64;
// Of a busy node's time, its job in each step takes about this part.
constexpr double kJobsPart = 0.12;

// A window is overdue so long after most hosts have passed it, or any has. A calm cluster has
// stored it by then, and a preview that starts then shows it before answers are 3 s old.
constexpr Nanos kAfterMajority = 500 * kMillisecond;
constexpr Nanos kAfterLead = 1200 * kMillisecond;
// On a busy cluster that lacks only time, a preview would be little quicker than the exact lane,
// and would take the time that it needs. But if the hosts were late too, there is no time for that.
constexpr Nanos kAfterMajorityIfBusy = 1000 * kMillisecond;
constexpr Window kAfterClockIfBusy = WindowOf(1500 * kMillisecond);
// Within so many windows, the exact lane is about to take over again.
constexpr Window kClose = 3;
// With spare time alone, its steps take so long that it would stay this far behind, or by all the
// steps that are under way. The preview would then go on taking that time.
constexpr Window kSpurt = 5;
// A preview that is further behind skips to the newest window.
constexpr Window kMostBehind = 8;
// Data this close to the clock is live.
constexpr Window kLiveWindows = WindowOf(10 * kSecond);
// With most hosts kept so far behind, no answer can be fresh.
constexpr Window kStrainedWindows = WindowOf(2 * kSecond);
// Other data gets a preview only once the slowest stream has stood for so long.
constexpr Nanos kStall = 2 * kSecond;

bool IsOverloaded(const PreviewFacts& facts) {
  return !facts.front.replays && facts.front.KeptBack() &&
         facts.front.Majority() < facts.clock - kLiveWindows;
}

// Otherwise no haste would make answers fresh.
bool MostAreOnTime(const PreviewFacts& facts) {
  return facts.front.Majority() >= facts.clock - kStrainedWindows;
}

// A preview would then be little ahead of the exact lane, and take the time that hosts need.
bool IsStrained(const PreviewFacts& facts) {
  return !facts.front.replays && facts.front.KeptBack() && !MostAreOnTime(facts) &&
         facts.front.Majority() - facts.stored_before <= kMostBehind;
}

// A replay at its own speed counts too.
bool IsLive(const PreviewFacts& facts) {
  if (facts.front.open == 0) return false;
  if (facts.front.lead >= facts.clock - kLiveWindows) return true;
  const FrontHistory::Sample* then = facts.history.Before(FrontHistory::kSpan);
  if (then == nullptr || !facts.may_preview_replays) return false;
  const FrontHistory::Sample& now = *facts.history.Before(0);
  return std::abs(now.lead - then->lead - WindowOf(now.time - then->time)) <= 1;
}

bool IsStalled(const PreviewFacts& facts) {
  const FrontHistory::Sample* then = facts.history.Before(kStall);
  return facts.exact_reach == 0 && facts.may_preview_replays && then != nullptr &&
         then->slowest == facts.history.Before(0)->slowest;
}

// How far a step should have read by now. `joins`: the exact lane is near, and can go on.
Window Overdue(const PreviewFacts& facts, bool joins) {
  // A new coordinator has no history, and takes it that hosts have kept pace with the clock.
  const auto majority_before = [&](Nanos age) {
    const auto* then = facts.history.Before(age);
    if (then != nullptr) return then->majority;
    return MostAreOnTime(facts) ? facts.front.Majority() - WindowOf(age) : 0;
  };
  Window reach = majority_before(facts.member_falters && MostAreOnTime(facts) ? 0 : kAfterMajority);
  if (joins && !facts.member_falters && facts.busy > kAtEase && facts.front.received >= reach) {
    reach = std::max(majority_before(kAfterMajorityIfBusy),
                     std::min(reach, facts.clock - kAfterClockIfBusy));
  } else if (const auto* then = facts.history.Before(kAfterLead)) {
    reach = std::max(reach, then->lead);
  }
  return std::min(reach, facts.clock + kSkewWindows);
}

}  // namespace

std::optional<Goal> WholeGoal(const Front& front, const Position& from, Window clock,
                              Window limit) {
  Window reach = std::min(front.lead, front.Slowest());
  if (front.open == 0) {
    const bool settled = from.drained || from.next == 0;
    if (settled && reach <= from.next) return std::nullopt;
    reach = std::max({reach, from.read_before, from.next + 1});
    if (reach <= std::min(clock, limit)) return Goal{reach, true};
  }
  reach = std::min({reach, clock + kSkewWindows, limit});
  if (reach - kSkewWindows <= from.next) return std::nullopt;
  return Goal{reach};
}

ExactPlan PlanExact(const ExactFacts& facts) {
  const Front& front = facts.front;
  const Window needed = facts.position.next + 1 + kSkewWindows;
  if (!WholeGoal(front, facts.position, facts.clock)) {
    if (front.served_before < needed) return {pb::Sealing::STITCHERS};
    return {front.unslowed < needed ? pb::Sealing::HOSTS : pb::Sealing::JOIN};
  }
  if (front.served_before == 0) return {pb::Sealing::STITCHERS};
  if (!facts.enough_disks) return {pb::Sealing::COPIES};
  const std::optional<Goal> goal = WholeGoal(front, facts.position, facts.clock, facts.awaited);
  if (!goal) return {pb::Sealing::NEWCOMERS};
  // Hosts that are slowed may get no credit until the seal moves.
  const bool trails = facts.rank == Rank::kExact && front.unslowed == 0 &&
                      front.Majority() - goal->reach >= kGathered;
  const bool gathers = trails && facts.idle_for < StartOf(kGathered) &&
                       goal->reach - kSkewWindows - facts.position.next < kGathered;
  return {pb::Sealing::JOIN, facts.unsealed < kMostUnsealed && !gathers ? goal : std::nullopt};
}

uint32_t NextStepWindows(uint32_t allowed, Window windows, Nanos wait) {
  if (wait > kLongWait) allowed /= 2;
  if (wait < kShortWait && windows + kSkewWindows >= allowed) allowed *= 2;
  return std::clamp(allowed, kLeastStepWindows, kMostStepWindows);
}

std::vector<std::string> DealJobs(std::vector<std::string> disks,
                                  std::map<std::string, double> busy) {
  for (std::string& assembler : disks) {
    const auto own = busy.find(assembler);
    if (own == busy.end() || own->second <= kAtEase) continue;
    const auto idlest = std::ranges::min_element(busy, {}, [](auto& one) { return one.second; });
    if (own->second - idlest->second <= kJobsPart) continue;
    own->second -= kJobsPart;
    idlest->second += kJobsPart;
    assembler = idlest->first;
  }
  return disks;
}

PreviewPlan PlanPreview(const PreviewFacts& facts) {
  using enum PreviewPlan::Reason;
  const Front& front = facts.front;
  const Window next = facts.shown.next;
  const bool live = IsLive(facts);
  if (IsOverloaded(facts)) return {kOverloaded};
  if (!facts.has_room) return {kNoRoom};
  if (IsStrained(facts)) return {facts.running ? kNothingDue : kNotNeeded};
  if (!live && !IsStalled(facts))
    return {facts.running && facts.exact_reach == 0 ? kNothingDue : kNotNeeded};
  if (front.open == 0) {
    const std::optional<Goal> goal = WholeGoal(front, facts.shown, facts.clock);
    return goal ? PreviewPlan{kGoesOn, *goal, next} : PreviewPlan{kNothingDue};
  }
  // It waits for no host that its last step lacked. But it leaves a window to the exact lane for as
  // long as that may yet be in time.
  const Window punctual =
      std::min({front.Slowest(facts.shown.read_before), front.lead, facts.clock + kSkewWindows});
  const bool exact_is_close = facts.exact_reach >= punctual && next - facts.stored_before < kClose;
  const bool leads = facts.running && !exact_is_close;
  const bool awaits_hosts = front.Slowest() - kSkewWindows <= facts.stored_before;
  const Window overdue = Overdue(facts, !leads && (facts.exact_reach != 0 || awaits_hosts));
  const Window pressing =
      MostAreOnTime(facts) ? std::min(facts.pressing + kSkewWindows, front.Majority()) : 0;
  const Window reach = leads ? std::max({overdue, punctual, pressing}) : overdue;
  const Window newest = reach - kSkewWindows - 1;
  if (newest < next) return {facts.running ? kNothingDue : kNotNeeded};
  const bool skips = live && newest - next > kMostBehind;
  return {skips ? kSkips : kGoesOn, {reach}, skips ? newest : next};
}

Rank RankOfExact(const PreviewFacts& facts, Window read_before) {
  if (!IsLive(facts) || IsOverloaded(facts) || IsStrained(facts) || !facts.has_room)
    return Rank::kFresh;
  const Window overdue = Overdue(facts, false);
  const bool host_is_late = overdue - facts.front.Slowest() >= kClose;
  const bool far_behind =
      overdue - kSkewWindows - facts.stored_before > kSpurt && overdue - read_before > kClose;
  return host_is_late || far_behind ? Rank::kExact : Rank::kFresh;
}

}  // namespace stitch::results
