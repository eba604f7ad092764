// What both ends of a connection have in common.
#pragma once

#include "slice/host.h"

namespace stitch::slice {

void Arrive(Host& host, Object& object, uint32_t end, const Tally& event);

// When the first and the last of the bytes that a read returned reached the socket.
struct Arrived {
  Nanos first = 0;
  Nanos last = 0;
  bool skipped = false;  // Bytes before them were read unseen.
};
// Moves the socket's position past the read.
Arrived Consume(Socket& socket, const Thread& thread, const Event& read);

// A TLS handshake is told by the sizes of the client's two flights, since no payload is read.
bool MayBeClientHello(uint32_t size);
bool MayBeClientFinished(uint32_t size);
bool MayBeTlsAlert(uint32_t size);

// After so many turns with no answer, a connection is taken for a one-way stream.
inline constexpr uint8_t kOneWayTurns = 3;

}  // namespace stitch::slice
