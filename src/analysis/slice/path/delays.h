// The evidence on which time is put down to the network: trace/event/socket_delay.h.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// A shorter time needs no evidence, and none is kept for it.
inline constexpr Nanos kShortestDelay = kMillisecond;

void NoteDelay(Host& host, const Event& event);
// Closing sends what was held back. The rest of a reply leaves later, unseen by older collectors.
void CloseWithUnsent(Host& host, Object& object, Nanos time);
void ForgetDelays(Host& host, Nanos horizon);

// Whether the socket's last bytes are still to leave, so that its hop must stay open.
inline bool IsSending(const Host& host, const Object& object) {
  constexpr Nanos kLongestUnsent = 30 * kSecond;
  return object.path.unsent != Reason::kNone && host.now - object.path.wrote < kLongestUnsent;
}

// The time in which the bytes were unsent that one end of a connection wrote within `written`.
const Unsent* FindUnsent(const Host& host, uint64_t connection, Interval written);
// Of the call's bytes, or of those that they queued behind.
const Unsent* FindUnsent(const Host& host, const Call& call);
// The same for a server's socket, whose bytes may be unsent still. With none, it has no reason.
Unsent UnsentAt(Host& host, Id socket, Interval written);

// Sets the call's reason and transit.
void AddEvidence(const Host& host, Call& call);
// What lately delayed traffic between the hop's client and server.
Reason TroubleOnTheWay(const Host& host, const Hop& hop);

}  // namespace stitch::slice
