// A connection's list of the exchanges that frames have begun and not yet ended.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// `stream` is 0 where replies come in order. Only a connection's oldest are ever forgotten.
Exchange& AddExchange(Host& host, Object& object, uint32_t stream);
// With `stream` 0, the one whose reply has begun, or else the oldest.
Exchange* FindExchange(Socket& socket, uint32_t stream);
// The one whose request the frame is a part of.
Exchange* ExchangeOfRequest(Socket& socket, const Event& frame);
// The one whose reply the frame is a part of.
Exchange* ExchangeOfReply(Socket& socket, const Event& frame);
inline void RemoveExchange(Socket& socket, Exchange& exchange) {
  socket.exchanges.erase(&exchange);
}
// Frames are missing, so nothing more will be known of those that are open.
void DropExchanges(Host& host, Object& object);

inline OpenHop* HopOfStream(const Host& host, Socket& socket, uint32_t stream) {
  const Exchange* exchange = FindExchange(socket, stream);
  return exchange != nullptr ? host.hops.Find(exchange->hop) : nullptr;
}
inline OpenCall* CallOfStream(const Host& host, Socket& socket, uint32_t stream) {
  const Exchange* exchange = FindExchange(socket, stream);
  return exchange != nullptr ? host.calls.Find(exchange->call) : nullptr;
}

}  // namespace stitch::slice
