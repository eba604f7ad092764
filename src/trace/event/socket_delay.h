// What an event of Type::kSocket says about the TCP socket `object`. Its `thread` is 0, and its
// `flags` is a SocketDelay. A connection with no delay to speak of has none of these events.
#pragma once

#include <cstdint>

namespace stitch {

enum class SocketDelay : uint8_t {
  // The last write left bytes unsent. They are a part of a segment, which Nagle's algorithm or a
  // cork keeps back; or the peer's window is closed; or they wait for earlier ones to be
  // acknowledged. `value` is 1 if a kSent follows even when a server closes the socket first.
  kHeldBack,
  kClosedWindow,
  kCongested,
  kSent,  // The last of those bytes left `value` microseconds ago.
  // Lately, nothing that was sent to this socket's server was acknowledged in less than `value`
  // microseconds.
  kRoundTrip,
  kRetransmitted,
  kListenQueueFull,  // When this socket was accepted.
  // A server has written `value` bytes and read `position`, and its connection is open at both
  // ends, or is not. These come after a gap. 0.3.0 also sent them after a close with a reply owed.
  kOpen,
  kEnded,
  // The virtual thread that reads this socket's requests has just parked. It sleeps, for `value`
  // microseconds unless that is 0. Or it waits for a lock, whose owner has the tid `value` or 0.
  kParkedForTime,
  kParkedAtLock,
};

}  // namespace stitch
