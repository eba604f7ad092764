// Lets the lab score each rule. A hop does not say by which its calls were linked.
#pragma once

#include <string_view>

#include "analysis/graph/hop.h"

namespace stitch::slice {

// It is told of each call of each hop that a slicer writes on this thread, open hops included.
using LinkObserver = void (*)(const Call& call, std::string_view rule);
void ObserveLinks(LinkObserver observer);

}  // namespace stitch::slice
