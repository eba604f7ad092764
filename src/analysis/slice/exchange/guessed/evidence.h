// A request needs evidence: a reply that follows from it, or a client that waits for one. These
// rules look for it where no frames say what a connection carries.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// A slow reply may pause for this long, however often.
inline constexpr Nanos kLongestPause = 750 * kMillisecond;
// A client that asks again after this much silence has had all of one.
inline constexpr Nanos kDriedUp = 200 * kMillisecond;

// The hop's bytes were no request.
void Discard(Host& host, OpenHop& hop);

// These two are for a hop whose connection is closed with no reply. Neither may hold.
bool NeededNoReply(const Host& host, const Socket& socket, const OpenHop& hop);
bool SeemsOwedAReply(const Host& host, const Socket& socket, const OpenHop& hop);

// A reply of two bytes has the size of an alert, but no close follows it.
void TakeAlertForReply(Host& host, OpenHop& hop);

// The hop has ended.
void CountAnswer(Process& process, const OpenHop& hop);
// Whether the process has long answered every message that had the size of a request.
bool AlwaysReplies(const Process& process);
// And the hop is such a one.
bool AlwaysGetsReplies(Host& host, const Socket& socket, const OpenHop& hop);

// Whether the server has been seen to write on the connection unasked.
bool Pushes(const Socket& socket);
// It has written there with no hop open.
void NoteUnasked(const Host& host, Socket& socket);
// That may be the rest of a reply. Others of the process may then pause as well.
void NoteLongPause(Process& process, const Socket& socket, const Event& write);
// Whether the write that the thread is entering is no part of the hop's reply. The hop then ends.
// A client that was silent through a streamed reply asks again only once that is over, so its first
// message that could be a request ends the pushing, unless that goes on straight away.
bool IsPush(Host& host, const Thread& thread, Object& object, OpenHop& hop);

// The thread is entering a write of the hop's reply.
void NoteSpurt(const Host& host, Socket& socket, OpenHop& hop);
// A reply that trickles on and on is a feed.
void CheckForFeed(Host& host, Socket& socket, OpenHop& hop, int32_t written);

}  // namespace stitch::slice
