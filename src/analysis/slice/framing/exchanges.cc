#include "analysis/slice/framing/exchanges.h"

#include <algorithm>

#include "analysis/slice/framing/lifetime.h"
#include "analysis/slice/framing/socket.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxExchanges = 1 << 14;

void Abandon(Host& host, const Exchange& exchange) {
  if (OpenHop* hop = host.hops.Find(exchange.hop)) {
    if (hop->serving || hop->streaming) hop->flags |= kHopTruncated;
    CloseHop(host, *hop);
  }
  OpenCall* call = host.calls.Find(exchange.call);
  if (call != nullptr && call->call.end == 0) {
    call->shared = true;
    EndWait(host, *call, host.now);
  }
}

}  // namespace

Exchange& InsertExchange(Host& host, Object& object, uint32_t stream) {
  auto& exchanges = object.socket.exchanges;
  if (exchanges.size() == kMaxExchanges) DropExchanges(host, object);
  if (exchanges.empty() || exchanges.back().stream <= stream)
    return exchanges.emplace_back() = {.stream = stream};
  return *exchanges.insert(std::ranges::upper_bound(exchanges, stream, {}, &Exchange::stream),
                           {.stream = stream});
}

Exchange* SearchExchanges(Socket& socket, uint32_t stream) {
  const auto found = std::ranges::lower_bound(socket.exchanges, stream, {}, &Exchange::stream);
  return found != socket.exchanges.end() && found->stream == stream ? found : nullptr;
}

Exchange* ExchangeOfRequest(Socket& socket, const Event& frame) {
  if (frame.value != 0) return FindExchange(socket, frame.value);
  return socket.exchanges.empty() ? nullptr : &socket.exchanges.back();
}

void DropExchanges(Host& host, Object& object) {
  Socket& socket = object.socket;
  for (const Exchange& exchange : socket.exchanges) {
    if (OpenCall* call = host.calls.Find(exchange.call)) call->sequel = Sequel::kNone;
  }
  if (ByMessage(socket)) {
    for (const Exchange& exchange : socket.exchanges) Abandon(host, exchange);
    socket.calls.clear();
    socket.hop = {};
    // Until frames come again, what passes is still several exchanges at once.
    socket.overlapped = host.now;
  } else if (OpenHop* hop = host.hops.Find(socket.hop)) {
    hop->streaming = false;
    if (hop->request != Request::kNone) hop->request = Request::kGuessed;
  }
  socket.exchanges.clear();
  socket.framer = Framer::kTurns;
  socket.framed = 0;
  socket.idlings = 0;
  socket.aside = false;
}

}  // namespace stitch::slice
