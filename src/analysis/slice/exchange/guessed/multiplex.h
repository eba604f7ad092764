// The server's end of a connection that carries several exchanges at once, by pipelining or by
// streams. Turns say nothing there, so each arrival is taken for a request and each write for the
// replies that are due, or a worker's write for the one reply that it has worked on. The hops are
// flagged, and none of this is proven.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Does nothing, and returns false, unless the connection is multiplexed or this read shows it to
// be.
bool ReadMultiplexed(Host& host, Thread& thread, Object& object, const Event& event);

void ReplyMultiplexed(Host& host, Thread& thread, Socket& socket);

// The thread writes after another has answered `hop`. If it is a worker with calls of its own, it
// is answering some other request, so the connection is multiplexed.
void NoteSecondReply(Host& host, const Thread& thread, Socket& socket, OpenHop& hop);

}  // namespace stitch::slice
