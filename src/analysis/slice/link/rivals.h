// A guess among rivals is never complete. Work that goes on after a reply has begun is a rival of
// every request in hand, and one that the other rules do not weigh.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Doubts the hop if it has a call that may be such work, or may lack one for that reason.
void DoubtGuesses(Host& host, OpenHop& hop);

}  // namespace stitch::slice
