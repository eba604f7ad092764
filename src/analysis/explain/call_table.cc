#include "analysis/explain/call_table.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "analysis/explain/owner.h"

namespace stitch {
namespace {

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

std::set<std::pair<int, uint64_t>> RanksKept(const CallTable& table) {
  std::set<std::pair<int, uint64_t>> kept;
  for (const auto& [key, sums] : table) {
    for (const int depth : {kTiers, kPeer, kOperation}) {
      if (const auto rank = RankOf(key, depth)) kept.insert(*rank);
      if (kept.size() > kMostCallKeys) kept.erase(std::prev(kept.end()));
    }
  }
  return kept;
}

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
  if (table.size() * kOperation <= kMostCallKeys) return table;
  const auto kept = RanksKept(table);
  for (const auto& [key, sums] : std::exchange(table, {})) {
    int depth = kNothing;
    while (depth < kOperation && RankOf(key, depth + 1) <= *kept.rbegin()) ++depth;
    table[Coarse(key, depth)] += sums;
  }
  return table;
}

bool IsFull(const CallTable& table) { return RanksKept(table).size() == kMostCallKeys; }

std::string CalleeRoute(const CallKey& key) {
  return std::string(key.caller).append(key.callee) + kRouteEnd;
}

}  // namespace stitch
