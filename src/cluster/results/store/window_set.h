#pragma once

#include <algorithm>
#include <boost/icl/interval_set.hpp>

#include "trace/event/window.h"

namespace stitch::results {

using Interval = boost::icl::right_open_interval<Window>;
using WindowSet = boost::icl::interval_set<Window, std::less, Interval>;

inline bool Empty(WindowRange range) { return range.end <= range.begin; }
inline Interval AsInterval(WindowRange range) {
  return {range.begin, std::max(range.begin, range.end)};
}
inline WindowRange AsRange(Interval interval) { return {interval.lower(), interval.upper()}; }
inline WindowRange Overlap(WindowRange first, WindowRange second) {
  return {std::max(first.begin, second.begin), std::min(first.end, second.end)};
}

// The end of the unbroken run that holds `window`; `window` itself if it is not in the set.
inline Window Reach(const WindowSet& set, Window window) {
  const auto found = set.find(window);
  return found == set.end() ? window : found->upper();
}

constexpr Window RoundDown(Window window, Window span) { return window - window % span; }
constexpr Window RoundUp(Window window, Window span) { return RoundDown(window + span - 1, span); }

}  // namespace stitch::results
