// What a holder makes of its blocks for a question, so that only what is wanted travels.
#pragma once

#include <optional>

#include "cluster/results/store/catalog.h"
#include "query/answers/results.h"

namespace stitch::results {

wire::Filter ToWire(const RequestFilter& filter);

// Both block, and throw Error.
Block Reduce(BlockStore& store, const wire::ReadRequest& request);
// Graphs that hold this request alone, if the store has it in that series.
std::optional<Bytes> FindIn(BlockStore& store, const Series& series, RequestId id);

Message ReplyOf(const Block& block);

// These read an entry of the reductions PICK and PEAKS. PICK also has an empty Field::kIndex for
// each window whose slow graphs may not be all that pass.
void AddPicked(const Entry& entry, Picked& picked);
std::vector<Peak> DecodePeaks(const Entry& entry);

}  // namespace stitch::results
