// Moves the time of a wait to what ended it, and only along an edge that was recorded: the wait
// itself says what its occupant did meanwhile, or the join put the occupant's path in its place.
#pragma once

#include "analysis/explain/amounts.h"

namespace stitch {

struct Comparison {
  const Period& range;
  const Period& baseline;
  Nanos slow = 0;  // Requests from this latency on are the incident's.
};

// Keeps the total of `rise`. What has moved is noted in the receiver's `via`.
Amounts FollowEdges(const Comparison& comparison, const Amounts& rise);

}  // namespace stitch
