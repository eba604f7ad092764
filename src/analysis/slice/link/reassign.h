// Decides whose each call is that nothing has proven. A first guess only says where work is kept
// until the next tick. Then all the calls of the requests in hand are assigned together, as is most
// likely for their process, and the rivals in a close call are marked.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Settles the hops that ended a while ago, or with `all` every one. A hop is filed only after that.
void Reassign(Host& host, bool all);

}  // namespace stitch::slice
