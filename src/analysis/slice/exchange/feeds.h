// A feed is a reply that has come as events do for so long that it may never end. Its hop takes no
// more work, and waits to see how it does end. If that is by itself, it was a long request. In any
// other case it was a subscription, whose request ended where the reply began.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

void BeginFeed(const Host& host, OpenHop& hop);

// It has ended by itself, at `OpenHop::end`.
void FinishFeed(Host& host, OpenHop& hop);

// Its client has left, or its server has closed the connection.
void LeaveFeed(Host& host, const Socket& socket, OpenHop& hop);
void CloseFeed(Host& host, const Socket& socket, OpenHop& hop);

// With no frames: the server is about to read more from the feed's client.
void InterruptFeed(Host& host, Socket& socket, OpenHop& hop);

// At each tick.
void CheckFeed(Host& host, OpenHop& hop);

}  // namespace stitch::slice
