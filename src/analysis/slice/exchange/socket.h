// What both ends of a connection have in common.
#pragma once

#include "analysis/slice/connections.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {

inline Socket& SocketOf(Object& object) { return object.connection.socket_; }
inline const Socket& SocketOf(const Object& object) { return object.connection.socket_; }

inline bool ByMessage(const Socket& socket) { return ByMessage(socket.framer); }

inline OpenCall* LastCall(const Host& host, const Socket& socket) {
  return socket.calls.empty() ? nullptr : host.calls.Find(socket.calls.back());
}

void Arrive(Host& host, Object& object, uint32_t end, const Tally& event);

// When the first and the last of the bytes that a read returned reached the socket.
struct Arrived {
  Nanos first = 0;
  Nanos last = 0;
  bool skipped = false;  // Bytes before them were read unseen.
  bool whole = false;    // They begin and end where arrivals do.
};
// Moves the socket's position past the read.
Arrived Consume(Socket& socket, const Thread& thread, const Event& read);

// The event moves bytes of a request, which are the connection's `first` or not.
inline void NoteDrift(const Host& host, Object& object, const Event& event, bool first) {
  uint32_t& drift = SocketOf(object).drift;
  if (!(event.flags & kPositionUnsure)) {
    drift = 0;
  } else if (first && object.info.kind == ObjectKind::kUnix) {
    drift = host.exchange.drift;
  }
}

inline bool HasStates(const Host& host, const Object& object) {
  return host.exchange.has_states && object.info.kind == ObjectKind::kTcp;
}

inline bool PeerHasLeft(const Socket& socket) { return socket.left != 0; }

// Whether the server was the first to end its TLS. Nothing follows a goodbye, so a record that only
// had the size of one stops counting at the next write.
inline bool ServerSaidGoodbye(const Socket& socket) {
  return socket.goodbye_end != 0 && socket.goodbye_end == socket.written;
}

// The peer goes on, though it had seemed to leave.
inline void Resume(Socket& socket) {
  socket.phase = Phase::kOpen;
  socket.left = 0;
}

inline Doorman& DoormanOf(Host& host, const Object& object) {
  return host.exchange.doormen[object.info.local.port % host.exchange.doormen.size()];
}

// Goodbyes, pings and acknowledgements are shorter than any request, and with TLS so are alerts.
inline bool MayBeRequest(const Socket& socket, int32_t size) {
  return size >= (socket.tls == Tls::kYes ? 86 : 16);
}

// Whether a server's connection has shown nothing but one request and one reply after another.
bool TakesPlainTurns(const Host& host, const Socket& socket);
// Whether the bytes that have arrived there begin such a request.
bool IsClientsTurn(const Host& host, const Socket& socket);

// Whether every message of the connection is being reported.
inline bool HasFrames(const Host& host, const Socket& socket) {
  return socket.framed != 0 && socket.framed > host.last_gap;
}

// A socket's `framed` if the last gap is taken to have cost it no frame, and none has come since.
inline Nanos Bridged(const Host& host) { return host.last_gap + 1; }

// Replies are paired with requests by counting, which is off by however many were open when frames
// began. The collector starts again at a reply too many, so a count that often runs out is right.
inline constexpr uint8_t kIdlingsToTrust = 8;
inline bool InStep(const Socket& socket) {
  return socket.framer != Framer::kPipelined || socket.idlings >= kIdlingsToTrust;
}

// Whether exchanges overlap on a connection that has no frames to tell them apart.
inline bool Multiplexed(const Host& host, const Socket& socket) {
  constexpr Nanos kRemembered = 30 * kSecond;
  return socket.guesses.overlapped != 0 && host.now - socket.guesses.overlapped < kRemembered;
}

// Whether a whole message on a multiplexed connection is a ping or its echo, which gRPC may send
// for each request. `way` is one of the socket's `pings`, and a `size` of 0 is not known.
bool IsPing(Socket& socket, uint32_t size, bool& way);

// A larger read is probably a part of something long.
inline constexpr int32_t kSmallMessage = 1024;

inline constexpr uint32_t kLongestHandshake = 1 << 13;

inline constexpr Nanos kAtOnce = 10 * kMillisecond;

// What trickles on for longer is a stream, and no request or reply.
inline constexpr Nanos kLongestMessage = 10 * kSecond;

// After so many turns with no answer, a connection is taken for a one-way stream.
inline constexpr uint8_t kOneWayTurns = 3;

}  // namespace stitch::slice
