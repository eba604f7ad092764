// A short incident is lost in a long block's percentile, and two of them may share one. So a list
// for a long range looks again where its blocks hint at any.
#pragma once

#include <vector>

#include "analysis/detect/incident.h"
#include "analysis/detect/series.h"

namespace stitch {

// Adds `hint` for each block that has far more requests than the middle one which fail, or are
// slower by `height`. Their number is its rank.
void AddHints(TimeBlocks blocks, Incident hint, double height, std::vector<Incident>& hints);

// At most `most` stretches, which do not overlap. The incidents that they stand for are taken out.
std::vector<WindowRange> TakeSuspects(const Series& series, const Search& search, size_t most,
                                      std::vector<Incident>& incidents);

}  // namespace stitch
