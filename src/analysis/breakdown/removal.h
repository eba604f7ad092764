// What requests would gain without a cause. That is less than its time where other calls run beside
// it, since those then hold them up.
#pragma once

#include <span>

#include "analysis/explain/narrow.h"

namespace stitch {

// Of the cause's time on the critical paths of `requests`. 1 if they have none.
double PartGained(const Cause& cause, std::span<const Request> requests);

}  // namespace stitch
