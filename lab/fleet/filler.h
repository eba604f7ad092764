#pragma once

#include <vector>

#include "lab/fleet/random.h"
#include "lab/fleet/tape.h"

namespace stitch::fleet {

// The mean time between the events of Work.
inline constexpr Nanos kFillerGap = 7000;

// Appends a random mix of system calls, preemptions, disk waits and errands, all within `work`.
void Fill(const Work& work, Random& random, std::vector<Event>& events);

}  // namespace stitch::fleet
