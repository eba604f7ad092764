// Keeps the slicer's memory bounded. The limits are constants, so that output never depends on the
// node that made it.
#pragma once

#include "analysis/slice/host.h"
#include "trace/event/batch.h"

namespace stitch::slice {

inline constexpr size_t kMaxJobsAndCalls = 1 << 16;
inline constexpr size_t kMaxSlices = 1 << 18;

// Whether the open work passes so many eighths of a limit.
inline bool Overflowing(const Host& host, size_t eighths = 8) {
  return host.jobs.size() + host.calls.size() > kMaxJobsAndCalls / 8 * eighths ||
         host.slices > kMaxSlices / 8 * eighths;
}

// Forgets history, work and ids that no open or future hop can need.
// `active` has the threads of the last batch.
void Tidy(Host& host, std::span<const MarkedBatch::Tail> active);

size_t EstimateMemory(const Host& host);

// Settles the events that threads and sockets still hold.
void SettleLooseEvents(Host& host);

}  // namespace stitch::slice
