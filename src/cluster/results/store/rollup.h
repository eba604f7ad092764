// Summaries of long ranges from a few merged ones. A roll-up of level L covers an aligned run of
// 8^L windows. It is only a cache: one that is missing is made from the level below, to the same
// bytes, so an answer does not depend on which holder gives it, or when.
#pragma once

#include <functional>
#include <optional>

#include "cluster/results/store/block_store.h"
#include "query/answers/results.h"

namespace stitch::results {

constexpr Window SpanOf(int level) { return level == 0 ? 1 : kSpanFactor * SpanOf(level - 1); }

inline Series AtLevel(const Series& kept, int level) {
  return level == 0 ? kept : kept.On(Category(static_cast<int>(Category::kRollup) + level - 1));
}

// The whole spans of `level` in `windows`.
inline WindowRange Within(WindowRange windows, int level) {
  return {RoundUp(windows.begin, SpanOf(level)), RoundDown(windows.end, SpanOf(level))};
}

// Covers `windows` with the largest spans that fit, in order. `visit` gets a level and some of its.
void Tile(WindowRange windows, const std::function<void(int, WindowRange)>& visit, int level = 0);

// The encoded summary of `windows` of a series on Category::kKept, or empty bytes if they have
// none. Throws Error unless they are all held.
Bytes SummarizeSeries(BlockStore& store, const Series& kept, WindowRange windows);

// Has one holder summarize some windows, or returns nothing if none holds them all. Of a single
// window it must return each piece's summary, since a roll-up adds those one by one, or throw.
using AskHolder = std::function<std::optional<std::vector<Bytes>>(WindowRange)>;
// The same bytes as SummarizeSeries, for windows that are spread over several holders.
Bytes SummarizeAcross(const AskHolder& ask, WindowRange windows);

// Lower levels would only repeat thinned results.
inline constexpr int kFirstThinnedLevel = 3;
static_assert(SpanOf(kFirstThinnedLevel - 1) == kLongestThinSum);

struct RollUpOutcome {
  bool stored = false;
  // Why some could not be made from what was read. Reads of those use the level below.
  std::string bad_record;
};

// Stores a bounded amount of the roll-ups that are missing within `windows`, which must be settled.
// It leaves out the levels below `first_level`.
RollUpOutcome RollUp(BlockStore& store, const Holdings& held, const Series& kept,
                     WindowRange windows, int first_level = 1);

}  // namespace stitch::results
