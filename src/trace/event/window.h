#pragma once

#include <cstdint>

#include "base/core/time.h"

namespace stitch {

// Windows divide cluster time evenly, counting from the Unix epoch.
using Window = int64_t;

inline constexpr Nanos kWindowLength = 500 * kMillisecond;
// Hosts' clocks may differ by this many windows without changing any graph.
inline constexpr Window kSkewWindows = 500 * kMillisecond / kWindowLength;
// A hop that no request has claimed after this many windows is unmatched.
inline constexpr Window kHorizonWindows = 60 * kSecond / kWindowLength;

constexpr Window WindowOf(Nanos cluster_time) { return cluster_time / kWindowLength; }
constexpr Nanos StartOf(Window window) { return window * kWindowLength; }

// A slicer looks at its open hops this often, by its host's clock.
inline constexpr Nanos kFilingPeriod = 50 * kMillisecond;
// It completes a window so long after its end, when a hop that ended in it has fallen quiet.
inline constexpr Nanos kEmitDelay = 150 * kMillisecond;

// The windows before this one are complete once a stream is sliced up to `progress`.
constexpr Window CompleteBefore(Nanos progress, Nanos clock_offset) {
  return WindowOf(progress / kFilingPeriod * kFilingPeriod + clock_offset - kEmitDelay);
}

// [begin, end)
struct WindowRange {
  Window begin = 0;
  Window end = 0;
};

}  // namespace stitch
