#include "cluster/results/driver/layout.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/core/hash.h"
#include "cluster/control/zones.h"
#include "trace/event/window.h"

namespace stitch::results {
namespace {

// Each move is an era.
constexpr Nanos kLeastStay = 300 * kSecond;

}  // namespace

Layout Layout::Choose(std::vector<Candidate> candidates, size_t least) {
  const size_t linkers = std::ranges::count(candidates, true, &Candidate::links);
  Layout layout{.partitions = std::max({least, linkers, size_t{1}})};
  // To spare so few would only make some nodes busier than the rest.
  if (2 * layout.partitions > candidates.size()) layout.partitions = candidates.size();
  std::ranges::sort(candidates, {}, [&](const Candidate& one) {
    return std::tuple(!one.links, one.disk_used, one.address);
  });
  // The zones take turns.
  std::map<std::string, size_t> taken;
  std::vector<std::pair<size_t, const Candidate*>> turns;
  turns.reserve(candidates.size());
  for (const Candidate& one : candidates) {
    const size_t turn = one.zone.empty() ? 0 : taken[one.zone]++;
    turns.emplace_back(one.links ? 0 : turn, &one);
  }
  std::ranges::sort(turns);
  turns.resize(NodesFor(layout.partitions, candidates.size()));
  for (const auto& [turn, one] : turns) {
    layout.nodes.push_back(one->address);
    layout.zones.push_back(one->zone);
  }
  return layout;
}

// One more than the copies need stands in for a disk that fails.
size_t Layout::NodesFor(size_t partitions, size_t nodes) {
  return std::min(2 * partitions + 1, nodes);
}

bool Layout::SpansZones() const { return SpanZones(zones); }

bool Layout::MayPair(const std::string& one, const std::string& other) const {
  const auto zone_of = [&](auto& node) {
    return zones[std::ranges::find(nodes, node) - nodes.begin()];
  };
  return !SpansZones() || Apart(zone_of(one), zone_of(other));
}

// The partition's own node, then the others in a turn that gives no node two second copies. Where
// zones upset that, those to which earlier partitions have given the fewest come first.
std::vector<std::string> Layout::HoldersOf(uint32_t partition, uint64_t era) const {
  if (nodes.size() == 1) return nodes;
  const size_t turn = partitions < nodes.size() ? partitions - 1 : Mix(era) % (nodes.size() - 1);
  std::vector<int> seconds(nodes.size());
  std::vector<size_t> order(nodes.size());
  for (size_t each = 0; each <= partition; ++each) {
    const size_t own = each % nodes.size();
    std::iota(order.begin(), order.end(), 0);
    std::ranges::rotate(order, order.begin() + own);
    std::rotate(order.begin() + 1, order.begin() + 1 + turn, order.end());
    const auto second = std::ranges::min_element(
        order.begin() + 1, order.end(), {},
        [&](size_t node) { return std::pair(!Apart(zones[own], zones[node]), seconds[node]); });
    std::iter_swap(order.begin() + 1, second);
    ++seconds[order[1]];
  }
  std::vector<std::string> holders(order.size());
  std::ranges::transform(order, holders.begin(), [&](size_t node) { return nodes[node]; });
  return holders;
}

uint64_t BytesForAPartition(const NodeOptions& options, const Budget& budget) {
  return std::max<uint64_t>(
      1, std::min({options.partition_bytes, budget.limit(Budget::kResultMemory) / 48,
                   BytesBeforeMoving(budget) / WindowOf(kLeastStay)}));
}

uint64_t BytesBeforeMoving(const Budget& budget) { return budget.limit(Budget::kResultDisk) / 8; }

}  // namespace stitch::results
