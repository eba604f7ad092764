// Finds the pieces of a series that have its slowest requests of some kind. It opens roll-ups, the
// slowest first, so the reads grow with the pieces that are wanted and hardly with the range.
#pragma once

#include <optional>

#include "cluster/results/store/block_store.h"
#include "query/answers/results.h"

namespace stitch::results {

// The entry for peaks that a roll-up has, from those of its span one level below.
std::optional<Entry> RollUpPeaks(std::span<const Entry> below, int level);

// As Results::PeaksOf, for a series on Category::kKept. Throws Error unless `windows` are held.
std::vector<Peak> SearchPeaks(BlockStore& store, const Series& kept, WindowRange windows,
                              const RequestFilter& filter, size_t most);

}  // namespace stitch::results
