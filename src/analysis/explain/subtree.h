#pragma once

#include "analysis/graph/request.h"

namespace stitch {

// One of a request's own hops and those below it, as a request from outside, whether or not it was
// on the critical path. A wait for a call is shared out as that call's time was, and no wait is
// followed to another host.
Request Subtree(const Request& request, uint32_t node);

}  // namespace stitch
