#include "analysis/slice/exchange/framed/exchanges.h"

#include <algorithm>

#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxExchanges = 1 << 14;

void Abandon(Host& host, const Exchange& exchange) {
  if (OpenHop* hop = host.hops.Find(exchange.hop)) {
    if (hop->serving || hop->streaming) hop->doubts.Add(Doubt::kEndUnseen);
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
  auto& exchanges = SocketOf(object).exchanges;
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
  Socket& socket = SocketOf(object);
  for (const Exchange& exchange : socket.exchanges) {
    if (OpenCall* call = host.calls.Find(exchange.call)) call->sequel = Sequel::kNone;
  }
  if (ByMessage(socket)) {
    for (const Exchange& exchange : socket.exchanges) Abandon(host, exchange);
    socket.calls.clear();
    socket.hop = {};
    // Until frames come again, what passes is still several exchanges at once.
    socket.guesses.overlapped = host.now;
  } else if (OpenHop* hop = host.hops.Find(socket.hop)) {
    if (hop->feed != 0) CloseHop(host, *hop);
    hop->streaming = false;
    if (hop->request != Request::kNone) hop->request = Request::kGuessed;
  }
  socket.exchanges.clear();
  socket.framer = Framer::kTurns;
  socket.framed = 0;
  socket.idlings = 0;
  socket.aside = false;
}

bool HasSeveralOpen(const Host& host, const Object& object) {
  return SocketOf(object).exchanges.size() > 1 || Multiplexed(host, SocketOf(object));
}

OpenHop* OpenHopBefore(const Host& host, const Object& object, size_t later) {
  const auto& open = SocketOf(object).exchanges;
  return later < open.size() ? host.hops.Find(open[open.size() - 1 - later].hop) : nullptr;
}

bool HasStream(Object& object, uint32_t stream) {
  return FindExchange(SocketOf(object), stream) != nullptr;
}

OpenHop* HopOfStream(const Host& host, Object& object, uint32_t stream) {
  const Exchange* exchange = FindExchange(SocketOf(object), stream);
  return exchange != nullptr ? host.hops.Find(exchange->hop) : nullptr;
}

OpenCall* CallOfStream(const Host& host, Object& object, uint32_t stream) {
  const Exchange* exchange = FindExchange(SocketOf(object), stream);
  return exchange != nullptr ? host.calls.Find(exchange->call) : nullptr;
}

Framing FramingOf(const Object& connection) { return SocketOf(connection).protocol.framing; }

}  // namespace stitch::slice
