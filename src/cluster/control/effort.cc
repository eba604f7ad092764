#include "cluster/control/effort.h"

#include <algorithm>
#include <cmath>

namespace stitch {
namespace {

constexpr Nanos kMemory = 20 * kSecond;
constexpr Nanos kMemoryOfWaits = kSecond;
// A job of the join costs its loop some more.
constexpr double kJoinFactor = 1.25;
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
// Two beats. A quota alone holds a process up for less.
constexpr Nanos kUsualStall = 400 * kMillisecond;
// A beat and its reply each wait to be sent, and to be read.
constexpr int kStallsOfABeat = 4;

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

void EffortMeter::Observe(Nanos steady, const Loop::Usage& usage) {
  effort_.set_cores(usage.cores);
  const double elapsed = steady - std::exchange(observed_at_, steady);
  const Loop::Usage before = std::exchange(usage_, usage);
  if (elapsed <= 0 || elapsed > kMemory) return;
  const auto share = [&](Nanos Loop::Usage::* time) {
    return static_cast<double>(usage.*time - before.*time) / elapsed / usage.cores;
  };
  const auto fade = [&](double average, double now) {
    return std::lerp(average, now, elapsed / kMemory);
  };
  const double used = share(&Loop::Usage::cpu);
  effort_.set_cpu(fade(effort_.cpu(), used - share(&Loop::Usage::questions)));
  effort_.set_join(fade(effort_.join(), kJoinFactor * share(&Loop::Usage::joining)));
  effort_.set_slicing(fade(effort_.slicing(), share(&Loop::Usage::slicing)));
  effort_.set_work(
      fade(effort_.work(),
           static_cast<double>(usage.sliced_bytes - before.sliced_bytes) * kSecond / elapsed));
  effort_.set_seen(fade(effort_.seen(), 1));
  effort_.set_stall(std::max(fade(effort_.stall(), 0), used > kBusyShare ? elapsed : 0));

  const double kept = std::max(1 - elapsed / kMemoryOfWaits, 0.0);
  recent_jobs_ = kept * recent_jobs_ + (usage.fresh_jobs - before.fresh_jobs);
  recent_wait_ = kept * recent_wait_ + (usage.fresh_waits - before.fresh_waits);
  effort_.set_wait(recent_wait_ / std::max(recent_jobs_, 1.0));
  effort_.set_cpu_while_waiting(std::lerp(used, effort_.cpu_while_waiting(), kept));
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
  for (const auto& [node, effort] : efforts) {
    if (HasJustStarted(effort)) continue;
    const double seen = effort.seen();
    const Average& own = settled[node] = {effort.cpu() / seen, effort.work() / seen,
                                          effort.slicing() / seen, effort.join() / seen};
    total = {total.cpu + own.cpu, total.work + own.work, total.slicing + own.slicing,
             total.join + own.join};
  }
  if (total.work == 0) return {};
  const auto nodes = static_cast<double>(settled.size());
  const double noise = AnyIsBusy(efforts) ? kNoiseWhenBusy : kNoise;
  std::map<NodeId, double> slowness;
  for (const auto& [node, own] : settled) {
    const double usual = total.slicing * own.work / total.work;
    const double speed = (own.slicing + kIdleShare / 2) / (usual + kIdleShare / 2);
    const double ratio =
        speed + (own.join - speed * total.join / nodes) / (total.cpu / nodes + kIdleShare);
    const double clear = std::clamp(1.0, ratio - noise, ratio + noise);
    slowness[node] = std::clamp(clear, kFastest, kSlowest);
  }
  return slowness;
}

}  // namespace stitch
