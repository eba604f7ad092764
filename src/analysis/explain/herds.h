// A stall lets many requests go on at once. They then wait for each other at whatever they share,
// such as an interpreter's lock or the thread that accepts, though none of that has got slower.
#pragma once

#include "analysis/explain/edges.h"

namespace stitch {

// Gives such waits to the stall, as its `via`. No edge leads there, so that time is inferred.
void PassHerds(const Comparison& comparison, const Work& now, const Work& before, Amounts& rise);

}  // namespace stitch
