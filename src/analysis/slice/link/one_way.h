// Tells a message that needs no reply from a request that hangs. The server has let go of it once
// its reader is back at waiting for input, no call is out for it, and no worker can be holding it.
// It stays open, since a reply may yet come, as to a long poll. But it is no hang, and if no reply
// comes it ends with the last work done for it. What frames show to be a request is never let go.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Sets `OpenHop::let_go` where the state of the threads now shows it. Called at each tick.
void FindOneWayMessages(Host& host);

// When the server let go of a hop that has no reply, or 0 if it may be at work on it.
Nanos LetGoAt(const Host& host, const OpenHop& hop);

}  // namespace stitch::slice
