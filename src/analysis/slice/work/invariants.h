#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Aborts unless hops, jobs and calls agree with one another. It visits them all.
void CheckInvariants(const Host& host);

}  // namespace stitch::slice
