// What upkeep.h and filing.h need to look after the state of connections.
#pragma once

#include "analysis/slice/exchange/socket.h"

namespace stitch::slice {

inline void NoteStream(Host& host, uint64_t stream) { host.exchange.drift = Mix(stream); }

// Stops watching sockets that have nothing left to read. Returns the earliest arrival that a
// request may yet begin with.
Nanos TidyUnread(Host& host);

inline bool HasOpenExchange(const Host& host, const Object& object) {
  const OpenCall* call = LastCall(host, object);
  return host.hops.Find(SocketOf(object).hop) != nullptr ||
         (call != nullptr && call->call.end == 0);
}

// The entries in all its lists.
inline size_t Listed(const Object& object) {
  const Socket& socket = SocketOf(object);
  return socket.arrivals.size() + socket.guesses.waiting.size() + socket.calls.size() +
         socket.exchanges.size() + socket.unframed.size();
}

// The events of its arrivals are of no request.
inline void LoosenArrivals(Host& host, Object& object) {
  Unmatch(host, Unmatched::kBackground, SocketOf(object).events);
}

}  // namespace stitch::slice
