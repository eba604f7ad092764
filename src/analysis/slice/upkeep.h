// Keeps the slicer's memory bounded. The limits are constants, so that output never depends on the
// node that made it.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Whether so much work is open that all of it must be cut short.
inline bool Overflowing(const Host& host) {
  constexpr size_t kMaxJobsAndCalls = 1 << 16;
  constexpr size_t kMaxSlices = 1 << 18;
  return host.jobs.size() + host.calls.size() > kMaxJobsAndCalls || host.slices > kMaxSlices;
}

// Forgets history, work and ids that no open or future hop can need.
void Tidy(Host& host);

size_t EstimateMemory(const Host& host);

// Settles the events that threads and sockets still hold.
void SettleLooseEvents(Host& host);

}  // namespace stitch::slice
