// What is kept of old results: every window's head, so the same incidents are found; sums of blame
// that are cut only where those incidents and their baselines begin and end, and else every 32 s;
// and examples. See journal/cluster/thin-history.md.
#pragma once

#include <map>

#include "query/answers/results.h"

namespace stitch {

// Its incidents are sought window by window, so it is no longer than this.
inline constexpr Window kThinnedAtOnce = 512;

struct ThinResults {
  std::map<Window, PieceHead> heads;  // The first of each kSpanFactor has the sites of them all.
  // By first window. Each reaches to the next, or to a multiple of kLongestThinSum, and is empty if
  // those windows have nothing.
  std::map<Window, Bytes> summaries;
  std::map<RequestId, Bytes> examples;  // Graphs with one request each.
};

// `range` is final, and `extent` says what may be read around it.
ThinResults Thin(Results& results, Extent extent, WindowRange range);

// The first aligned kThinnedAtOnce windows that have anything, as far as they are in `range`.
std::optional<WindowRange> FirstToThin(Results& results, WindowRange range);

}  // namespace stitch
