#include "cluster/control/effort.h"

#include <algorithm>
#include <cmath>

namespace stitch {
namespace {

constexpr Nanos kMemory = 20 * kSecond;
constexpr Nanos kMemoryOfWaits = kSecond;
// Linking comes to a node all at once, and has only spare time until streams have made room. So it
// counts this soon, and is forgotten like other work.
constexpr Nanos kMemoryOfLinking = 5 * kSecond;
// A job of linking brings messages and passes. Assembly does not count, since idle nodes take that
// over.
constexpr double kJoinFactor = 1.8;
// Below about this share of its cores, a node's speed does not matter and cannot be told.
constexpr double kIdleShare = 0.1;
constexpr double kNoise = 0.1;
// From this share of its cores on, the busiest node is the first to fall behind in any trouble.
constexpr double kBusyShare = 0.5;
constexpr double kShortShare = 0.8;
constexpr double kNoiseWhenBusy = 0.03;
// A node that took many more streams than the rest would run out of link, disk or memory first.
constexpr double kFastest = 0.75;
constexpr double kSlowest = 2;
constexpr double kSlowestIfStarved = 20;
// A member is short of CPU while its jobs wait so long, and so many times longer than the median
// member's. Where all wait, moving work helps nobody.
constexpr Nanos kLongWait = 100 * kMillisecond;
constexpr int kTimesTheMedian = 3;
// One that uses more cores than most members do is only busy or slow. No fixed share tells that,
// since the kernel's networking may take half. These bound the share.
constexpr double kGetsLittle = 1.0 / 3;
constexpr double kGetsItsCores = 0.8;
constexpr Nanos kShortFor = 3 * kSecond;  // Longer than it takes to catch up after a stall.
constexpr Nanos kCeilingDoublesIn = 300 * kSecond;
// One that can get less than this part of most members' cores is not just catching up.
constexpr double kDeprived = 0.65;
constexpr Nanos kDeprivedFor = 600 * kMillisecond;
// No stall looks like this little, short of one for which it is marked down.
constexpr double kNextToNone = 0.1;
// With less than this part of what it was using, its jobs need not be seen to wait.
constexpr double kCutShort = 0.8;
constexpr double kRoomForBursts = 3;  // In place of that, for one with next to none.
// It takes its duties back after so long with its cores, or else after the second without need.
constexpr Nanos kRestoredFor = 60 * kSecond;
constexpr Nanos kEasyFor = 300 * kSecond;
// Two beats. A quota alone holds a process up for less.
constexpr Nanos kUsualStall = 400 * kMillisecond;
// A beat and its reply each wait to be sent, and to be read.
constexpr int kStallsOfABeat = 4;

double Lasts(double& time, bool holds, double elapsed) { return time = holds ? time + elapsed : 0; }

template <typename T>
double MedianOf(std::span<const pb::Effort* const> members, T (pb::Effort::*figure)() const) {
  std::vector<double> all;
  // One that has just started has measured nothing.
  for (const pb::Effort* effort : members) {
    if (effort->seen() > 0) all.push_back((effort->*figure)());
  }
  std::ranges::sort(all);
  return all.empty() ? 0 : all[all.size() / 2];
}

}  // namespace

Nanos SilenceAllowedFor(const pb::Beat& beat) {
  if (beat.usage().overflow_bytes() > beat.usage().memory_limit() / 16) return kMostSilenceAllowed;
  return std::clamp<Nanos>(kStallsOfABeat * (beat.effort().stall() - kUsualStall), 0,
                           kMostSilenceAllowed);
}

bool MostAreStarved(std::span<const pb::Effort* const> efforts, bool were) {
  const auto starved = [were](const pb::Effort* effort) {
    return effort->stall() > kUsualStall || (were && effort->cpu_while_waiting() > kShortShare);
  };
  return 2 * std::ranges::count_if(efforts, starved) > std::ssize(efforts);
}

void EffortMeter::Observe(Nanos steady, const Loop::Usage& usage, bool overflows,
                          std::span<const pb::Effort* const> members) {
  effort_.set_cores(std::min(usage.cores, ceiling_));
  const double elapsed = steady - std::exchange(observed_at_, steady);
  const Loop::Usage before = std::exchange(usage_, usage);
  if (elapsed <= 0 || elapsed > kMemory || usage.cores == 0) return;
  if (cores_ == 0) cores_ = usage.cores;
  const auto share = [&](Nanos Loop::Usage::* time) {
    return static_cast<double>(usage.*time - before.*time) / elapsed / cores_;
  };
  const auto fade = [&](double average, double now) {
    return std::lerp(average, now, elapsed / kMemory);
  };
  const double used = share(&Loop::Usage::cpu);
  effort_.set_cpu(fade(effort_.cpu(), used - share(&Loop::Usage::questions)));
  effort_.set_slicing(fade(effort_.slicing(), share(&Loop::Usage::slicing)));
  effort_.set_work(
      fade(effort_.work(),
           static_cast<double>(usage.sliced_bytes - before.sliced_bytes) * kSecond / elapsed));
  effort_.set_seen(fade(effort_.seen(), 1));
  linking_ = std::lerp(linking_, kJoinFactor * share(&Loop::Usage::joining),
                       std::min(elapsed / kMemoryOfLinking, 1.0));
  effort_.set_join(std::max(fade(effort_.join(), linking_), linking_ * effort_.seen()));
  const double full = used * cores_ / usage.cores;
  effort_.set_stall(std::max(fade(effort_.stall(), 0), full > kBusyShare ? elapsed : 0));

  const double kept = std::max(1 - elapsed / kMemoryOfWaits, 0.0);
  recent_jobs_ = kept * recent_jobs_ + (usage.fresh_jobs - before.fresh_jobs);
  recent_wait_ = kept * recent_wait_ + (usage.fresh_waits - before.fresh_waits);
  effort_.set_wait(recent_wait_ / std::max(recent_jobs_, 1.0));
  effort_.set_cpu_while_waiting(std::lerp(full, effort_.cpu_while_waiting(), kept));
  // Jobs that are quick again show that the long waits were one stall. One that is known to be
  // starved has small jobs too, and must still find out how little it gets.
  const int64_t jobs = usage.fresh_jobs - before.fresh_jobs;
  if (jobs > 0 && !effort_.starved() &&
      usage.fresh_waits - before.fresh_waits < std::max<double>(elapsed, kLongWait * jobs))
    short_for_ = 0;
  Judge(elapsed, overflows, members);

  // The cores within reach change a little from moment to moment, which must not move streams.
  const auto [fewer, more] = std::minmax({cores_, double{effort_.cores()}});
  const bool leaps = Lasts(changed_for_, fewer < kDeprived * more, elapsed) > kDeprivedFor;
  const double cores = leaps || effort_.starved() ? effort_.cores() : fade(cores_, effort_.cores());
  const double change = std::exchange(cores_, cores) / cores;
  effort_.set_cpu(change * effort_.cpu());
  effort_.set_join(change * effort_.join());
  linking_ *= change;
  effort_.set_slicing(change * effort_.slicing());
}

void EffortMeter::Judge(double elapsed, bool overflows,
                        std::span<const pb::Effort* const> members) {
  const double usual = MedianOf(members, &pb::Effort::cores);
  const double gets = effort_.cpu_while_waiting() * usage_.cores;
  const auto waits = [&](int times) {
    return !overflows &&
           effort_.wait() >
               std::max<double>(kLongWait, times * MedianOf(members, &pb::Effort::wait));
  };
  const double enough = usual * std::clamp(MedianOf(members, &pb::Effort::cpu_while_waiting),
                                           kGetsLittle, kGetsItsCores);
  ceiling_ = std::max(ceiling_ * std::exp2(elapsed / kCeilingDoublesIn), gets);
  got_ = short_for_ > 0 ? std::max(got_, gets) : 0;
  // Under a quota an odd job waits too, though the node has little to do.
  const bool always_waits = waits(kTimesTheMedian) && 2 * recent_wait_ > kMemoryOfWaits;
  if (Lasts(short_for_, always_waits && gets < enough, elapsed) >= kShortFor) {
    ceiling_ = std::max({got_, effort_.cores() / 2.0, usual / kSlowestIfStarved});
    short_for_ = 0;
  }

  const double cores = effort_.cores();
  const bool deprived = cores < kDeprived * usual;
  const bool has_none = cores < kNextToNone * usual;
  const double used = effort_.cpu() / effort_.seen() * cores_;
  const bool cut = !effort_.starved() && cores < (has_none ? kRoomForBursts : kCutShort) * used;
  const bool starves = deprived && (waits(1) || cut);
  if (Lasts(starved_for_, starves, elapsed) > (has_none ? 0 : kDeprivedFor)) {
    effort_.set_starved(true);
    starved_at_ = cores;
  }
  // Or the others have turned out to have as few.
  const Nanos patience = deprived ? kEasyFor : starved_at_ < kDeprived * usual ? kRestoredFor : 0;
  if (Lasts(easy_for_, !starves, elapsed) > patience) effort_.set_starved(false);
}

bool HasJustStarted(const pb::Effort& effort) { return effort.seen() <= 0.3; }

bool AnyIsBusy(const std::map<NodeId, pb::Effort>& efforts) {
  return std::ranges::any_of(efforts,
                             [](const auto& node) { return node.second.cpu() > kBusyShare; });
}

bool MostAreIdle(const std::map<NodeId, pb::Effort>& efforts) {
  const auto idle = [](const auto& node) { return node.second.cpu() < kIdleShare; };
  return 2 * std::ranges::count_if(efforts, idle) > std::ssize(efforts);
}

std::map<NodeId, double> SlownessOf(const std::map<NodeId, pb::Effort>& efforts) {
  struct Average {
    double cpu = 0;
    double work = 0;
    double slicing = 0;
    double join = 0;
  };
  std::map<NodeId, Average> settled;
  Average total;
  double nodes = 0;
  double cores = 0;
  for (const auto& [node, effort] : efforts) {
    if (HasJustStarted(effort) && !effort.starved()) continue;
    const double seen = effort.seen();
    const Average& own = settled[node] = {effort.cpu() / seen, effort.work() / seen,
                                          effort.slicing() / seen, effort.join() / seen};
    if (effort.starved()) continue;
    ++nodes;
    cores += effort.cores();
    total = {total.cpu + own.cpu, total.work + own.work, total.slicing + own.slicing,
             total.join + own.join};
  }
  if (nodes == 0) return {};
  const double noise = AnyIsBusy(efforts) ? kNoiseWhenBusy : kNoise;
  std::map<NodeId, double> slowness;
  for (const auto& [node, own] : settled) {
    const double usual = total.work == 0 ? own.slicing : total.slicing * own.work / total.work;
    const double speed = (own.slicing + kIdleShare / 2) / (usual + kIdleShare / 2);
    const double ratio =
        speed + (own.join - speed * total.join / nodes) / (total.cpu / nodes + kIdleShare);
    const double clear = std::clamp(1.0, ratio - noise, ratio + noise);
    slowness[node] = std::clamp(clear, kFastest, kSlowest);
    // It may get too little done for its costs to show.
    if (const pb::Effort& effort = efforts.at(node); effort.starved())
      slowness[node] = std::min(std::max(clear, cores / nodes / effort.cores()), kSlowestIfStarved);
  }
  return slowness;
}

}  // namespace stitch
