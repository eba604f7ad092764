// Stored sums have folded their light rows piece by piece, so which of those keep their names
// depends on how stitchers divided the work. A sum of the graphs themselves does not.
#pragma once

#include <optional>

#include "query/answers/results.h"

namespace stitch {

// Nothing if some of the range's graphs have expired, or are too many. Windows that are not stored
// yet give their sums.
std::optional<Summary> SumGraphs(Results& results, WindowRange range, const Extent& extent,
                                 const Traffic& traffic);

}  // namespace stitch
