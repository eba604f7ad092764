// Work that goes on after a reply has begun is a rival of
// every request in hand, and one that the other rules do not weigh.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Objects if the hop has a call that may be such work, or may lack one for that reason.
void FindRivals(Host& host, OpenHop& hop);

}  // namespace stitch::slice
