// Moves the time of a wait to what ended it, and only along an edge that was recorded: the wait
// itself says what its occupant did meanwhile, or the join put the occupant's path in its place.
#pragma once

#include "analysis/explain/work.h"

namespace stitch {

struct Comparison {
  const Period& range;
  const Period& baseline;
  // With all traffic: a pool's occupants may be of any, whichever was asked about.
  const Period& all_range;
  const Period& all_baseline;
  const Work& slow;  // Of the range's requests that are the incident's.
};

// Keeps the total of `rise`. What has moved is noted in the receiver's `via`.
Amounts FollowEdges(const Comparison& comparison, const Amounts& rise);

}  // namespace stitch
