// Root causes: hands the time spent waiting for a worker, a connection or a lock to whatever kept
// its occupants busy.
#pragma once

#include "analysis/explain/amounts.h"

namespace stitch {

// From this `load_ratio` on, more load may itself be why a queue grew.
inline constexpr double kNoticeableLoad = 1.25;

struct Comparison {
  const Profile& range;
  const Profile& baseline;
  Nanos slow = 0;         // Requests from this latency on are the incident's.
  double load_ratio = 1;  // Requests a second, in the range over the baseline.
};

// Keeps the total of `rise`. What is handed over is noted in the receiver's `via`.
void FollowChains(const Comparison& comparison, Amounts& rise);

}  // namespace stitch
