// Summaries of long ranges from a few merged ones. A roll-up of level L covers an aligned run of
// 8^L windows. It is only a cache: one that is missing is made from the level below, to the same
// bytes, so an answer does not depend on which holder gives it, or when.
#pragma once

#include <string>

#include "results/block_store.h"

namespace stitch::results {

// The encoded summary of `windows` of a series on Shelf::kKept. Throws Error unless it is all held.
std::string SummarizeSeries(BlockStore& store, const Series& kept, WindowRange windows);

// Stores a bounded amount of the roll-ups that are missing within `windows`, which must be settled.
void RollUp(BlockStore& store, const Holdings& held, const Series& kept, WindowRange windows);

}  // namespace stitch::results
