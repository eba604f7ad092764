// How the requests of one traffic fared over time.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "analysis/explain/entry_latencies.h"

namespace stitch {

inline constexpr std::array kAllOrigins = {Origin::kOutside, Origin::kInternal, Origin::kUnknown,
                                           Origin::kJob};

constexpr Window Length(WindowRange range) { return range.end - range.begin; }
constexpr bool Meet(WindowRange a, WindowRange b) { return a.begin < b.end && b.begin < a.end; }
constexpr WindowRange Around(WindowRange of, Window by) { return {of.begin - by, of.end + by}; }
constexpr WindowRange Common(WindowRange a, WindowRange b) {
  const Window begin = std::max(a.begin, b.begin);
  return {begin, std::max(begin, std::min(a.end, b.end))};
}

struct TimeBlock {
  WindowRange windows;
  Outcomes outcomes;
  uint64_t endpoints = 0;  // A bit for each that has requests here. Several may share one.
  Window stalled = 0;      // The blocks just before it, through which its requests waited.
  const CulpritCounts* culprits = nullptr;  // If its head has them.
};

inline Window FirstArrival(const TimeBlock& block) {
  return block.windows.begin - WindowOf(block.outcomes.slowest);
}

// In order, and of one length but for the first and last. Blocks with no requests are left out.
using Timeline = std::vector<TimeBlock>;
using TimeBlocks = std::span<const TimeBlock>;

// Those that begin in `range`.
inline TimeBlocks BlocksIn(TimeBlocks blocks, WindowRange range) {
  const auto from = [&](Window window) {
    return std::ranges::lower_bound(blocks, window, {},
                                    [](const TimeBlock& block) { return block.windows.begin; });
  };
  return {from(range.begin), from(std::max(range.begin, range.end))};
}

inline Outcomes SumOf(TimeBlocks blocks) {
  Outcomes sum;
  for (const TimeBlock& block : blocks) sum += block.outcomes;
  return sum;
}

inline double MeanOf(const Histogram& latencies) {
  double time = 0;
  latencies.ForEach(
      [&](int bucket, uint64_t count) { time += 1.0 * Histogram::LowerBound(bucket) * count; });
  return time / std::max<uint64_t>(latencies.Count(), 1);
}

// There must be one.
inline WindowRange WindowsOf(TimeBlocks blocks) {
  return {blocks.front().windows.begin, blocks.back().windows.end};
}

// With `shorter` blocks in place of those that they overlap.
inline Timeline Spliced(Timeline blocks, TimeBlocks shorter) {
  if (shorter.empty()) return blocks;
  const WindowRange windows = WindowsOf(shorter);
  std::erase_if(blocks, [&](const TimeBlock& block) { return Meet(block.windows, windows); });
  const auto at = blocks.begin() + std::ssize(BlocksIn(blocks, {INT64_MIN, windows.begin}));
  blocks.insert(at, shorter.begin(), shorter.end());
  return blocks;
}

// There must be one. Requests count where they end, and all that a stall held up end at once.
inline double ArrivalsPerWindow(TimeBlocks blocks) {
  uint64_t requests = 0;
  Nanos slowest = 0;
  for (const TimeBlock& block : blocks) {
    requests += block.outcomes.histogram.Count();
    slowest = std::max(slowest, block.outcomes.slowest);
  }
  const WindowRange windows = WindowsOf(blocks);
  return 1.0 * requests / (windows.end - windows.begin + WindowOf(slowest));
}

}  // namespace stitch
