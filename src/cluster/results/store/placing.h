#pragma once

#include <functional>
#include <vector>

#include "analysis/join/piece.h"
#include "cluster/results/context.h"
#include "cluster/results/store/placement.pb.h"

namespace stitch::results {

// Adds a piece's entries, except for its head. Any thread may call it.
void AddEntries(const Piece& piece, std::vector<Entry>& entries);
// For an overlay, in which each partition has its own heads.
void AddEntriesWithHead(const Piece& piece, std::vector<Entry>& entries);

// For a new era of one partition, on any nodes that are fit.
wire::Placement PlaceAtRandom(const Context& context, Nanos timeout);

// Stores all that one partition has for these windows, which may be nothing, on as many disks as
// the placement wants. `entries` are in any order of windows, and equals keep theirs. Partition 0
// alone has heads and a residue. Storing the same again does no harm.
void StorePartition(Context& context, const wire::Placement& placement, uint32_t partition,
                    WindowRange windows, std::vector<Entry> entries,
                    std::function<void(wire::PutReply)> done);
// The same for the residue of a linker other than the first, whose seat is the partition.
void StoreResidue(Context& context, const wire::Placement& placement, uint32_t partition,
                  WindowRange windows, std::vector<Entry> entries,
                  std::function<void(wire::PutReply)> done);

}  // namespace stitch::results
