// Causes that no finished request shows, because the requests are still waiting.
#pragma once

#include "explain/verdict.h"

namespace stitch {

// What the range's open hops are stuck on, largest first, with shares that add up to at most 1.
// Empty if their waits are short, few or usual. `usual` is the baseline's percentile.
std::vector<Cause> FindHangs(const Period& range, const Period& baseline, double percentile,
                             Nanos usual, const TierHosts& hosts);

}  // namespace stitch
