#include "analysis/explain/call_table.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "analysis/explain/owner.h"

namespace stitch {
namespace {

// Of the keys, for requests' own endpoints. Windows' heads count all of those.
constexpr size_t kMostOfEntries = 500;

enum Depth : uint8_t { kNothing, kTiers, kPeer, kOperation };

CallKey Coarse(CallKey key, int depth) {
  if (depth < kOperation) key.operation = {};
  if (depth < kPeer) key.peer = {};
  if (depth >= kTiers) return key;
  return {.caller = {&kRouteEnd, key.caller.empty() ? 0U : 1U}, .fate = key.fate};
}

// Less is kept sooner. Nothing if the key says no more at that depth than above it.
std::optional<std::pair<int, uint64_t>> RankOf(const CallKey& whole, int depth) {
  const CallKey key = Coarse(whole, depth);
  if (key == Coarse(whole, depth - 1)) return std::nullopt;
  uint64_t hash = key.code;
  for (const int part : {static_cast<int>(key.fate), static_cast<int>(key.caller_fate),
                         static_cast<int>(key.outcome)}) {
    hash = hash << 8 | part;
  }
  for (const std::string_view name : {key.caller, key.callee, key.peer, key.operation})
    hash = HashBytes(name, hash);
  return std::pair(depth, hash);
}

struct RanksKept {
  using Ranks = std::set<std::pair<int, uint64_t>>;

  explicit RanksKept(const CallTable& table) {
    const auto keep = [](Ranks& ranks, const auto& rank, size_t most) {
      if (rank) ranks.insert(*rank);
      if (ranks.size() > most) ranks.erase(std::prev(ranks.end()));
    };
    for (const auto& [key, sums] : table) {
      for (const int depth : {kTiers, kPeer, kOperation}) {
        const bool of_entry = depth == kOperation && key.caller.empty();
        keep(of_entry ? of_entries : all, RankOf(key, depth),
             of_entry ? kMostOfEntries : kMostCallKeys);
      }
    }
    for (const auto& rank : of_entries) keep(all, std::optional(rank), kMostCallKeys);
  }

  bool Has(const CallKey& key, int depth) const {
    const auto rank = RankOf(key, depth);
    return !rank || all.contains(*rank);
  }

  Ranks all;
  Ranks of_entries;
};

}  // namespace

CallSums& CallSums::operator+=(const CallSums& other) {
  calls += other.calls;
  latencies += other.latencies;
  ns = WrappingSum(ns, other.ns);
  overlapped = WrappingSum(overlapped, other.overlapped);
  connections += other.connections;
  workers += other.workers;
  sampled += other.sampled;
  std::ranges::transform(own, other.own, own.begin(), WrappingSum);
  std::ranges::transform(on_path, other.on_path, on_path.begin(), WrappingSum);
  example = std::max(example, other.example);
  latest = std::max(latest, other.latest);
  return *this;
}

CallTable Bounded(CallTable table) {
  if (table.size() * kOperation <= kMostOfEntries) return table;
  const RanksKept kept(table);
  for (const auto& [key, sums] : std::exchange(table, {})) {
    int depth = kNothing;
    while (depth < kOperation && kept.Has(key, depth + 1)) ++depth;
    table[Coarse(key, depth)] += sums;
  }
  return table;
}

bool IsFull(const CallTable& table) {
  const RanksKept kept(table);
  return kept.all.size() == kMostCallKeys || kept.of_entries.size() == kMostOfEntries;
}

std::string CalleeRoute(const CallKey& key) {
  return std::string(key.caller).append(key.callee) + kRouteEnd;
}

}  // namespace stitch
