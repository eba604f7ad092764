// The server's end of a connection: each turn from reading to writing and back is a hop.
#pragma once

#include "slice/host.h"

namespace stitch::slice {

// A hop with a reply closes once it has been quiet for this long, unless its process has been seen
// to pause for longer.
inline constexpr Nanos kQuietTime = 100 * kMillisecond;

void ReadRequest(Host& host, Thread& thread, Object& object, const Event& event);

// A reply is noted on entry, since the client may send again before the write returns.
void EnterReply(Host& host, Thread& thread, Object& object);
void ExitReply(Host& host, Thread& thread, Object& object, const Event& event);

void CloseInbound(Host& host, const Thread& thread, Object& object);

void CloseHop(Host& host, OpenHop& hop);
void CloseIfQuiet(Host& host, OpenHop& hop);

}  // namespace stitch::slice
