// What a node deletes, and what it asks the cluster to delete. Final results go only once a seal
// has raised a floor past them, so all nodes agree on what has expired.
#pragma once

#include <span>

#include "cluster/options.h"
#include "results/block_store.h"
#include "results/catalog.h"

namespace stitch::results {

// The floors that would bring these segments within `limit` bytes and the ages of `options`.
wire::Floors WantedFloors(std::span<const SegmentInfo> segments, const Catalogs& catalogs,
                          uint64_t limit, const NodeOptions& options, Nanos now);

// Removes what has expired, what failed attempts left, and provisional results that are final or
// over their share of `limit`.
void Sweep(BlockStore& store, const Catalogs& catalogs, uint64_t limit);

}  // namespace stitch::results
