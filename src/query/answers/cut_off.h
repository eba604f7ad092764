// The end of a recording ends the requests that hang. They then pass for slow ones, and have lost
// the waits that tell why.
#pragma once

#include <optional>

#include "query/answers/results.h"

namespace stitch {

// The first of the last few windows in which long requests were cut off, if the results end so.
std::optional<Window> CutOffAt(Results& results, const Extent& extent);

}  // namespace stitch
