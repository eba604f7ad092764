// When a live stream cuts its batches.
//
// No answer depends on a batch until its window is complete, and each one costs its collector and
// two stitchers far more than a few hundred events do. So a light host cuts one for each window.
// All hosts do that at the same instant of cluster time, so that their batches share the stitchers'
// wake-ups and syncs. See journal/cluster/light-hosts.md.
#pragma once

#include <cstddef>

#include "trace/event/window.h"

namespace stitch {

// A batch with so many events is cut as soon as it is so long, which spreads a busy host's slicing.
inline constexpr size_t kBusyBatchEvents = 1 << 14;
inline constexpr Nanos kBusyBatchTime = 100 * kMillisecond;

// The first time after `begin`, on the host's clock, at which every slicer completes a window.
constexpr Nanos WindowDueAfter(Nanos begin, Nanos clock_offset) {
  constexpr Nanos kDelay = kEmitDelay + kFilingPeriod;
  return StartOf(WindowOf(begin + clock_offset - kDelay) + 1) + kDelay - clock_offset;
}

// `clock_offset` is the one that the batch before was sent with.
constexpr bool BatchIsDue(Nanos begin, Nanos progress, Nanos clock_offset, size_t events) {
  return progress >= WindowDueAfter(begin, clock_offset) ||
         (events >= kBusyBatchEvents && progress - begin >= kBusyBatchTime);
}

}  // namespace stitch
