// The server's end of a connection: each turn from reading to writing and back is a hop.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

void ReadRequest(Host& host, Thread& thread, Object& object, const Event& event);
// The last read held only set-up, a ping or a goodbye.
void ReadWasControl(Host& host, Socket& socket);
// The hop has had no answer but an alert, if that. So it was one too, if it has the size.
void NoteFarewell(const Socket& socket, OpenHop& hop);
// A read found the connection closed or broken, or was interrupted.
void ReadEnd(Host& host, const Thread& thread, Object& object, const Event& event);

// A reply is noted on entry, since the client may send again before the write returns.
void EnterReply(Host& host, Thread& thread, Object& object);
void ExitReply(Host& host, Thread& thread, Object& object, const Event& event);

void CloseInbound(Host& host, Thread& thread, Object& object);

}  // namespace stitch::slice
