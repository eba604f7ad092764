#pragma once

#include <algorithm>

#include "analysis/join/clock_steps.h"
#include "trace/event/window.h"

namespace stitch::join {

// Consecutive windows that are settled in one set of rounds.
struct Run {
  WindowRange windows;
  Window lookahead = 0;
  bool everything = false;
  ClockSteps steps;

  Window last() const { return windows.end - 1; }
  // Nothing may be left open after this window.
  bool Flushes(Window window) const { return everything && window == last(); }
  // In such a window, the hops that no request can claim any more expire.
  static bool Sweeps(Window window) { return window % kSweepWindows == 0; }
  static Window SweepFrom(Window window) {
    return (window + kSweepWindows - 1) / kSweepWindows * kSweepWindows;
  }
  // The latest window whose records may bear on the result of `window`.
  Window Visible(Window window) const {
    return Flushes(window) ? kEndOfTime : steps.Across(window) + lookahead;
  }
  // Whether what is due in `window` is booked in this run, and if so, where.
  bool Reaches(Window window) const { return everything || window < windows.end; }
  Window Booking(Window window) const { return std::clamp(window, windows.begin, last()); }

  static constexpr Window kSweepWindows = WindowOf(10 * kSecond);
  static constexpr Window kEndOfTime = INT64_MAX / 2;
};

}  // namespace stitch::join
