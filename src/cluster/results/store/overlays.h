// A window that was stored while a host was absent has two parts. Its firm requests are in its era,
// as any window's. Its loose ones are in an *overlay*, which a rejoin may replace until the window
// is final. See docs/design/late-hosts.md. Pure.
#pragma once

#include "base/core/hash.h"
#include "cluster/results/results.pb.h"
#include "cluster/results/store/window_set.h"

namespace stitch::results {

// Under this id the exact lane's era stores its loose requests, in the same partitions.
inline uint64_t LooseEraOf(uint64_t era) { return Mix(era, 1) | 1; }

// For each step of the exact lane that a seal takes.
void AddLooseWindows(const wire::Stretch& step, wire::Catalog& catalog);
// Puts a rejoin's results in place of whatever overlays their windows had.
void AddRejoinedWindows(const wire::Era& era, wire::Catalog& catalog);
// For windows that have expired or are thinned.
void DropOverlays(WindowRange windows, wire::Catalog& catalog);

WindowSet RejoinedWindowsOf(const wire::Catalog& catalog);
// Those whose loose records are kept for a rejoin.
WindowSet LooseWindowsOf(const wire::Catalog& catalog);

}  // namespace stitch::results
