// Tells a TLS handshake by the sizes of its first three flights, since no payload is read. Both
// ends of a connection apply the same test.
#pragma once

#include "analysis/slice/exchange/socket.h"

namespace stitch::slice {

// The record that mimics TLS 1.2, which some clients write by itself before the rest of a flight.
inline constexpr uint32_t kChangeCipherSpecSize = 6;
inline constexpr int32_t kRecordHeader = 5;
inline constexpr uint32_t kShortestHello = 180;

// A certificate makes the server's flight long, and a ticket for resuming makes the hello long.
inline bool MayBeHellos(uint32_t client_hello, uint32_t server_flight) {
  return client_hello >= kShortestHello && client_hello <= 2500 && server_flight >= 130 &&
         client_hello + server_flight >= 700;
}

inline bool MayBeHandshake(uint32_t client_hello, uint32_t server_flight,
                           uint32_t client_finished) {
  const bool hellos = MayBeHellos(client_hello, server_flight);
  switch (client_finished) {
    case 58:  // TLS 1.3 with SHA-256, then with the mimic record.
    case 64:
    case 74:  // With SHA-384.
    case 80:
    case 96:  // With Java's padding.
      return hellos;
    case 93:  // TLS 1.2 with X25519, then with P-256.
    case 126:
      return hellos && server_flight >= 700;
    default:
      return false;
  }
}

// The same, unless the port has had a dialogue that began too short for one. A port speaks TLS on
// all its connections or on none.
bool IsHandshake(Host& host, const Object& object, uint32_t hello, uint32_t flight,
                 uint32_t finished);

// Whether the hop, which is a connection's only one so far, may yet turn out to be a hello.
bool MayBeHello(Host& host, const Object& object, const OpenHop& hop);

inline bool MayBeTlsAlert(uint32_t size) { return size == 24 || size == 31; }

// The client's first flight has been answered. If its second looks like the end of a handshake,
// the first was no request.
void DetectHandshake(Host& host, Object& object, const Event& event);

// A record's header was read by itself, or a goodbye has passed.
void NoteSpeaksTls(Host& host, const Object& object);

// A framer has called the last read a goodbye. If that read also had the end of the handshake, its
// last record may be a request of two bytes, and is one until SettleGoodbye. Returns whether so.
bool DoubtGoodbye(Host& host, Socket& socket);

// As the hop closes, decides whether it was only set-up.
void SettleGoodbye(Host& host, OpenHop& hop);
// As it is filed, says so if nothing but sizes has made it that.
void DoubtSetUp(Host& host, OpenHop& hop);

// A hop that began with the end of a handshake is a request from the first byte past it.
void SkipHandshake(const Socket& socket, OpenHop& hop, const Event& event, const Arrived& arrived);

// The server has written `size` bytes for a hop that is only set-up so far.
void NoteSetUpWrite(Host& host, Socket& socket, const OpenHop& hop, uint32_t size);

// Whether the write that the thread is entering holds session tickets, though a request is in hand.
// They look like a reply if one read had the handshake's end and that request. But they have the
// size of those that the process wrote on other connections.
bool WritesTickets(Host& host, const Thread& thread, Socket& socket, OpenHop& hop);

// The hop has had no answer but an alert, if that. So it was one too, if it has the size.
void NoteFarewell(const Socket& socket, OpenHop& hop);

}  // namespace stitch::slice
