// Input that is no request, or only a part of one, where no frames tell.
#pragma once

#include "analysis/slice/exchange/socket.h"

namespace stitch::slice {

// A part of a request that was lost and sent again comes sooner than this.
inline constexpr Nanos kPauseBetweenMessages = 300 * kMillisecond;

// Whether the read shows that the connection carries a one-way stream, which then ends `hop`.
bool EndsAsStream(Host& host, Socket& socket, OpenHop& hop, const Event& event);

// Input has trickled for long, and the server has written. An upload's client waits for that, but a
// stream's goes on at its own pace. `before` is when its last bytes came.
void CheckTrickle(Host& host, Socket& socket, Nanos before, const Arrived& arrived);

// Whether the hop was a message that needed no reply, and the read is of the next one.
bool WasOneWay(const Host& host, const OpenHop& hop, const Arrived& arrived);

// Whether the hop is only bytes that had come before the last reply, and has led to nothing. If no
// reply follows, they were the end of a request that was answered before it was read in full.
bool IsRemainder(const Host& host, const Socket& socket, const OpenHop& hop);

}  // namespace stitch::slice
