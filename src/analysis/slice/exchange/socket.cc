#include "analysis/slice/exchange/socket.h"

#include <algorithm>

#include "analysis/slice/exchange/ends.h"
#include "analysis/slice/exchange/guessed/handshake.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxArrivals = 128;

[[gnu::noinline]] void ConsumeArrivals(Socket& socket, uint32_t begin, uint32_t end,
                                       Arrived& arrived) {
  bool found = false;
  auto arrival = socket.arrivals.begin();
  for (; arrival != socket.arrivals.end(); ++arrival) {
    if (Ahead(arrival->end, begin) <= 0) continue;
    if (!std::exchange(found, true)) arrived.first = arrival->time;
    arrived.last = arrival->time;
    if (Ahead(arrival->end, end) == 0) ++arrival;
    if (arrival == socket.arrivals.end() || Ahead(arrival->end, end) > 0) break;
  }
  if (arrival != socket.arrivals.begin()) socket.arrived = arrival[-1].end;
  socket.arrivals.erase(socket.arrivals.begin(), arrival);
}

}  // namespace

void Arrive(Host& host, Object& object, uint32_t end, const Tally& event) {
  Socket& socket = SocketOf(object);
  object.seen = host.now;
  socket.events += event;
  if (!std::exchange(socket.listed, true)) host.exchange.unread.push_back(object.id);
  if (socket.arrivals.empty() ? socket.has_read && Ahead(end, socket.read) <= 0
                              : Ahead(end, socket.arrivals.back().end) <= 0) [[unlikely]] {
    // Older collectors announce a FIN so. A reader that overtakes an arrival looks the same.
    if (!HasStates(host, object)) NotePeer(host, socket, Phase::kAlerted);
    return;
  }
  if (socket.phase == Phase::kAlerted && !HasStates(host, object)) [[unlikely]]
    Resume(socket);
  if (!host.exchange.dropped.empty()) [[unlikely]]
    NoteResending(host, object, end - socket.read);
  socket.said_goodbye =
      MayBeTlsAlert(end - (socket.arrivals.empty() ? socket.read : socket.arrivals.back().end));
  if (socket.arrivals.size() == kMaxArrivals) socket.arrivals.pop_back();
  socket.arrivals.emplace_back() = {host.now, end};
}

Arrived Consume(Socket& socket, const Thread& thread, const Event& read) {
  const uint32_t end = read.position + read.value;
  Arrived arrived = {.skipped = socket.has_read && read.position != socket.read};
  const bool fresh = read.position == socket.arrived;
  if (socket.arrivals.size() == 1 && socket.arrivals[0].end == end) [[likely]] {
    arrived.first = arrived.last = socket.arrivals[0].time;
    socket.arrived = end;
    socket.arrivals.clear();
  } else {
    // With no word of its arrival, the data came when the reader was woken, or was there already.
    arrived.first = arrived.last =
        std::min(read.time, std::max(thread.entered, thread.sched.woken));
    ConsumeArrivals(socket, read.position, end, arrived);
  }
  arrived.whole = fresh && end == socket.arrived;
  socket.read_begin = read.position;
  socket.read = end;
  socket.last_arrival = arrived.last;
  socket.reader = thread.id;
  socket.has_read = true;
  return arrived;
}

bool TakesPlainTurns(const Host& host, const Socket& socket) {
  return socket.framer == Framer::kTurns && !Multiplexed(host, socket) &&
         socket.guesses.pushes + socket.guesses.unanswered == 0;
}

bool IsClientsTurn(const Host& host, const Socket& socket) {
  if (!socket.has_read) return socket.written == 0;
  const OpenHop* last = host.hops.Find(socket.hop);
  const Guesses& guesses = socket.guesses;
  return socket.replied != 0 && socket.replied <= socket.arrivals[0].time &&
         (last == nullptr || !(last->serving || last->streaming)) &&
         socket.framer != Framer::kPush && guesses.pushes + guesses.unanswered == 0 &&
         guesses.waiting.empty() && std::ranges::all_of(socket.exchanges, &Exchange::over);
}

bool IsPing(Socket& socket, uint32_t size, bool& way) {
  constexpr uint32_t kFrameHeader = 9;
  constexpr uint32_t kPing = kFrameHeader + 8;
  constexpr uint32_t kRecord = 22;  // What TLS 1.3 adds.
  socket.guesses.pings.ruled_out |= size != 0 && size < kFrameHeader;
  if (size != kPing + (socket.tls == Tls::kYes ? kRecord : 0)) return false;
  way = true;
  return socket.guesses.pings.read && socket.guesses.pings.written &&
         !socket.guesses.pings.ruled_out;
}

}  // namespace stitch::slice
