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
void NoteAside(Host& host, Thread& thread, Object& object, const Event& frame);

// At either end: a frame begins a reply, and does not end it.
void BeginReply(const Host& host, Socket& socket, Exchange& exchange, const Event& frame);
// The frame, which may be that one, does not end it.
void NoteMoreOfReply(Host& host, OpenReply& reply, const OpenHop& hop, const Event& frame);

// The hop's client is leaving. If its reply has stalled, the client has given up waiting for it.
void NoteLeavingInReply(Host& host, Socket& socket, OpenHop& hop);
// The connection is closed, or the stream cancelled, before the hop's reply has had a last frame.
// `thread` did that or read of it, or is null.
void EndReplyEarly(Host& host, Thread* thread, Socket& socket, OpenHop& hop, Closer first);

enum class Rest : uint8_t {
  kDue,
  kFeed,   // See ../feeds.h.
  kUntold  // No frame will tell of its end.
};
// What is to come of a reply that has begun and not ended. Call it often.
Rest RestOfReply(Host& host, const OpenHop& hop);

// Whether it has stalled, and is known to be no feed: it has a length, or is held up by a call.
bool HangsInReply(Host& host, const OpenHop& hop);

// Whether the hop's client is slow to take what has been written.
bool IsHeldBack(Host& host, const OpenHop& hop);

}  // namespace stitch::slice
