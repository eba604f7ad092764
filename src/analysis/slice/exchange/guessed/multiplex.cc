#include "analysis/slice/exchange/guessed/multiplex.h"

#include <algorithm>

#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/unframed.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxWaiting = 256;
constexpr int kArrivalsInABurst = 4;

// Whether the client sent this read's bytes without waiting for the last reply, or sent them as a
// run of small messages.
bool ShowsOverlap(const Host& host, const Socket& socket, const Event& event) {
  if (socket.guesses.notices || socket.handshake_end != 0 || socket.replied <= host.last_gap ||
      socket.replied == 0 || event.position != socket.read || socket.arrivals.empty()) {
    return false;
  }
  const OpenHop* hop = host.hops.Find(socket.hop);
  // What is left of an arrival may be the end of a request that was answered early.
  const bool fresh = socket.read == socket.arrived;
  if (hop != nullptr && !hop->serving && fresh && socket.arrivals[0].time < socket.replied) {
    return true;
  }
  return socket.arrivals.size() >= kArrivalsInABurst &&
         Ahead(socket.arrivals[kArrivalsInABurst - 1].end, socket.read) < kSmallMessage &&
         socket.arrivals[kArrivalsInABurst - 1].time - socket.arrivals[0].time > kMillisecond;
}

void Flag(OpenHop& hop) {
  hop.doubts.Add(Doubt::kUnsplit);
  hop.evidence = Evidence::kInferred;
}

}  // namespace

bool ReadMultiplexed(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = SocketOf(object);
  if (ShowsOverlap(host, socket, event) || socket.guesses.waiting.size() > 1)
    socket.guesses.overlapped = host.now;
  if (!Multiplexed(host, socket)) {
    socket.guesses.waiting.clear();
    return false;
  }
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr) Flag(*hop);
  if (hop != nullptr && hop->serving && socket.guesses.waiting.empty())
    socket.guesses.waiting.push_back(hop->self);

  // The read is cut where its arrivals end.
  const uint32_t end = event.position + event.value;
  for (Event part = event; part.position != end; part.position += part.value) {
    const auto next = std::ranges::find_if(socket.arrivals, [&](const Arrival& arrival) {
      return Ahead(arrival.end, part.position) > 0;
    });
    part.value = Ahead(end, part.position);
    if (next != socket.arrivals.end())
      part.value = std::min(part.value, Ahead(next->end, part.position));
    const bool fresh = socket.read == socket.arrived;
    const Arrived arrived = Consume(socket, thread, part);
    if (arrived.whole && IsPing(socket, part.value, socket.guesses.pings.read)) continue;
    if (hop == nullptr || !hop->serving || (fresh && hop->request_size < uint32_t{kSmallMessage})) {
      if (socket.guesses.waiting.size() == kMaxWaiting) {
        if (OpenHop* oldest = host.hops.Find(socket.guesses.waiting[0])) CloseHop(host, *oldest);
        socket.guesses.waiting.erase(socket.guesses.waiting.begin());
      }
      hop = &OpenHopOn(host, thread, object, part.position, arrived.first);
      Flag(*hop);
      socket.guesses.waiting.push_back(hop->self);
    }
    hop->request_size = socket.read - hop->link.position;
    TakeRequest(host, thread, socket, *hop);
  }
  return true;
}

void NoteSecondReply(Host& host, const Thread& thread, Socket& socket, OpenHop& hop) {
  if (!HasCallsOfItsOwn(host, thread)) return;
  socket.guesses.overlapped = host.now;
  Flag(hop);
}

void ReplyMultiplexed(Host& host, Thread& thread, Socket& socket) {
  if (IsPing(socket, SizeOfWrite(host, thread), socket.guesses.pings.written)) return;
  ClaimForUnframedWrite(host, thread, socket.guesses.waiting, CloseHop);
  socket.replied = host.now;
}

}  // namespace stitch::slice
