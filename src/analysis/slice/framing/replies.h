// On a connection that takes turns and has frames, a hop runs from its request's first frame to its
// reply's last. These rules say which transfers are its own, and for how long it waits for more.
#pragma once

#include "analysis/slice/host.h"
#include "trace/event/window.h"

namespace stitch::slice {

// Whether a read is more of the hop's request, though its server has written since the last.
bool IsMoreOfRequest(const Host& host, const Socket& socket, const OpenHop& hop);

// Whether the write that is being entered is no part of the hop's reply.
bool IsAside(const Host& host, Object& object, const OpenHop& hop);
// The server has written, or is about to write, what is no part of any reply.
void NoteAside(Host& host, Object& object, const Event& frame);

// At either end: a frame begins a reply, and does not end it.
void BeginReply(const Host& host, Socket& socket, Exchange& exchange, const Event& frame);

// Whether the thread, which closes the connection or reads that the stream is cancelled, cuts a
// reply short. That has lasted until now. `by_server` says that its client has not left.
bool BreaksOffReply(Host& host, Thread& thread, Socket& socket, OpenHop& hop, bool by_server);

// The thread's close ends a reply whose client reads until then. One that closed its own side
// before the reply began has not left.
void EndReplyByClose(Host& host, Thread& thread, const Socket& socket);

enum class Rest : uint8_t {
  kDue,
  kEndless,  // The reply is a subscription, whose request ended when it began.
  kUntold    // No frame will tell of its end.
};
// What is to come of a reply that has begun and not ended. Call it often.
Rest RestOfReply(Host& host, const OpenHop& hop);
// Whether the thread writes more of an HTTP/1 download that has a length, or does so by the clock.
bool HasItsOwnPace(Host& host, const Thread& thread, const OpenHop& hop);

inline constexpr Nanos kStall = kSecond;
// Whether its client has waited that long for more of a reply, which is not known to be a feed.
bool IsStalled(Host& host, const OpenHop& hop);
// Whether it is also known to be no feed: it has a length, or is held up by a call.
bool HangsInReply(Host& host, const OpenHop& hop);
// A call of the hop's that has had no answer at all, and is no wait for work, nor its loop's own.
const OpenCall* CallOut(const Host& host, const OpenHop& hop);

// Whether the process may be at work for a request whose reply it has begun.
inline bool MayBeReplying(const Host& host, const Process& process) {
  return process.replying != 0 && host.now - process.replying <= 2 * kFilingPeriod;
}

// Whether the hop's client is slow to take what has been written.
bool IsHeldBack(Host& host, const OpenHop& hop);

}  // namespace stitch::slice
