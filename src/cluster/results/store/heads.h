// Windows' heads, many to a read. Besides summaries, a roll-up has the sum of its windows' heads,
// and at the lowest levels each of them too, as a run. A run has no sites, which are searched only
// in sums.
#pragma once

#include <functional>
#include <vector>

#include "analysis/join/piece.h"
#include "cluster/results/store/block_store.h"

namespace stitch::results {

// The entries for heads that a roll-up of `level` has, from those of its span one level below.
std::vector<Entry> RollUpHeads(std::span<const Entry> below, int level);

// A block with one run, which starts with `windows` of a series on Category::kKept, and may end
// early. Each head in it is the sum of some windows of one aligned `span`. Throws Error unless they
// are held.
Block ReadHeads(BlockStore& store, const Series& kept, WindowRange windows, Window span);

// Visits each head of a run, with the first window that it may cover. Throws Error.
void ForEachHead(const Entry& run, const std::function<void(Window, PieceHead)>& visit);

}  // namespace stitch::results
