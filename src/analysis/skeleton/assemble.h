// An assembler. It keeps no state, so any stitcher may take a task, and all make the same bytes.
#pragma once

#include "analysis/join/piece.h"
#include "analysis/skeleton/loose.h"
#include "analysis/skeleton/supply.h"

namespace stitch::linking {

// There is a parcel for each of OrdersOf(task). Throws Error if they have other hops than those
// that were linked.
Piece Assemble(const Task& task, std::span<const Parcel> parcels);
// The same for a task that has `apart`.
Parted AssembleApart(const Task& task, std::span<const Parcel> parcels);

}  // namespace stitch::linking
