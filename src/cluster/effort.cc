#include "cluster/effort.h"

#include <algorithm>

namespace stitch {
namespace {

constexpr Nanos kMemory = 20 * kSecond;
// Below about this share of its cores, a node's speed does not matter and cannot be told.
constexpr double kIdleShare = 0.1;
constexpr double kNoise = 0.1;
// A node that took many more streams than the rest would run out of link, disk or memory first.
constexpr double kFastest = 0.75;
constexpr double kSlowest = 2;

}  // namespace

void EffortMeter::Observe(Nanos steady, Nanos cpu_per_core, double work) {
  const double elapsed = steady - std::exchange(observed_at_, steady);
  const double used = cpu_per_core - std::exchange(cpu_per_core_, cpu_per_core);
  if (elapsed <= 0 || elapsed > kMemory) return;
  const double part = elapsed / kMemory;
  effort_.set_cpu(effort_.cpu() + part * (used / elapsed - effort_.cpu()));
  effort_.set_work(effort_.work() + part * (work - effort_.work()));
  effort_.set_seen(effort_.seen() + part * (1 - effort_.seen()));
}

std::map<NodeId, double> SlownessOf(const std::map<NodeId, pb::Effort>& efforts) {
  // A node that has just started is busy catching up.
  const auto settled = [](const pb::Effort& effort) { return effort.seen() > 0.3; };
  double cpu = 0;
  double work = 0;
  int count = 0;
  for (const auto& [node, effort] : efforts) {
    if (!settled(effort)) continue;
    cpu += effort.cpu() / effort.seen();
    work += effort.work() / effort.seen();
    ++count;
  }
  std::map<NodeId, double> slowness;
  for (const auto& [node, effort] : efforts) {
    if (!settled(effort) || work == 0) continue;
    const double usual =
        cpu * (kSharedWork / count + (1 - kSharedWork) * effort.work() / effort.seen() / work);
    const double ratio = (effort.cpu() / effort.seen() + kIdleShare) / (usual + kIdleShare);
    const double clear = std::clamp(1.0, ratio - kNoise, ratio + kNoise);
    slowness[node] = std::clamp(clear, kFastest, kSlowest);
  }
  return slowness;
}

}  // namespace stitch
