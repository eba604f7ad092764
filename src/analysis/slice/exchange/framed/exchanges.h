// A connection's list of the exchanges that frames have begun and not yet ended.
#pragma once

#include <algorithm>

#include "analysis/slice/exchange/socket.h"

namespace stitch::slice {

// As the next two, which deal with the commonest cases themselves.
Exchange& InsertExchange(Host& host, Object& object, uint32_t stream);
Exchange* SearchExchanges(Socket& socket, uint32_t stream);

// `stream` is 0 where replies come in order. Only a connection's oldest are ever forgotten.
inline Exchange& AddExchange(Host& host, Object& object, uint32_t stream) {
  if (!SocketOf(object).exchanges.empty()) return InsertExchange(host, object, stream);
  return SocketOf(object).exchanges.emplace_back() = {.stream = stream};
}
// With `stream` 0, the one whose reply has begun, or else the oldest.
inline Exchange* FindExchange(Socket& socket, uint32_t stream) {
  if (socket.exchanges.empty()) return nullptr;
  Exchange& oldest = socket.exchanges.front();
  return oldest.stream == stream ? &oldest : SearchExchanges(socket, stream);
}
// The one whose request the frame is a part of.
Exchange* ExchangeOfRequest(Socket& socket, const Event& frame);
inline void RemoveExchange(Socket& socket, Exchange& exchange) {
  socket.exchanges.EraseFromQueue(&exchange);
}
// The one whose reply the frame is a part of.
inline Exchange* ExchangeOfReply(Socket& socket, const Event& frame) {
  Exchange* exchange = FindExchange(socket, frame.value);
  if (exchange == nullptr || frame.value != 0) return exchange;
  if (!(frame.flags & kFrameBegins)) return exchange->replying ? exchange : nullptr;
  // A reply that begins ends the one before.
  if (exchange->replying && exchange->overtaken == 0) RemoveExchange(socket, *exchange);
  const auto next = std::ranges::find(socket.exchanges, false, &Exchange::replying);
  return next != socket.exchanges.end() ? next : nullptr;
}
inline OpenReply& ReplyOf(Socket& socket, Exchange& exchange) {
  return exchange.stream != 0 ? exchange.reply : socket.reply;
}
// Frames are missing, so nothing more will be known of those that are open.
void DropExchanges(Host& host, Object& object);

}  // namespace stitch::slice
