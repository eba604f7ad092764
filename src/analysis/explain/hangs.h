// Causes that no finished request shows, because the requests are still waiting.
#pragma once

#include "analysis/explain/verdict.h"

namespace stitch {

// What the range's open hops are stuck on, largest first, with shares that add up to at most 1.
// Empty if their waits are short, few or usual, or tell no more than the `finished` requests do.
std::vector<Cause> FindHangs(const Period& range, const Period& baseline, double percentile,
                             const Verdict& finished, const TierHosts& hosts);

}  // namespace stitch
