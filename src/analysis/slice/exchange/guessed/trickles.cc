#include "analysis/slice/exchange/guessed/trickles.h"

#include "analysis/slice/exchange/guessed/evidence.h"
#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/link/one_way.h"

namespace stitch::slice {
namespace {

// Input that goes on for this long in small parts is no request, unless it gets a reply.
constexpr Nanos kLongestRequest = kSecond;

}  // namespace

bool EndsAsStream(Host& host, Socket& socket, OpenHop& hop, const Event& event) {
  if (!hop.serving || host.now - hop.read <= kLongestRequest || event.value >= kSmallMessage ||
      !host.jobs.Find(hop.job)->children.empty()) {
    return false;
  }
  // It all came at once, and only its reader has paused.
  if (socket.last_arrival == hop.start && socket.read == socket.arrived) return false;
  hop.request = Request::kExpected;
  socket.guesses.trickled = true;
  if (host.now - hop.read <= kLongestMessage && !socket.guesses.flows_on) return false;
  socket.guesses.unanswered = kOneWayTurns;
  Discard(host, hop);
  return true;
}

void CheckTrickle(Host& host, Socket& socket, Nanos before, const Arrived& arrived) {
  if (socket.replied < before || !std::exchange(socket.guesses.trickled, false)) return;
  const bool prompted = socket.replied - before > 4 * (arrived.first - socket.replied);
  if (prompted || socket.framed != 0 || arrived.first - before >= kPauseBetweenMessages) return;
  socket.guesses.flows_on = true;
  if (OpenHop* hop = host.hops.Find(socket.hop)) {
    hop->request = Request::kNone;
    CloseHop(host, *hop);
  }
}

bool WasOneWay(const Host& host, const OpenHop& hop, const Arrived& arrived) {
  // A request must not take on the age of a handshake's end, which may get no answer.
  if (hop.flags & kHopSetUp) return host.now - hop.read >= kPauseBetweenMessages;
  if (arrived.first - hop.last_read < kPauseBetweenMessages ||
      hop.request_size >= uint32_t{kSmallMessage}) {
    return false;
  }
  return LetGoAt(host, hop) != 0;
}

bool IsRemainder(const Host& host, const Socket& socket, const OpenHop& hop) {
  return hop.serving && hop.start < socket.replied && socket.replied <= hop.read &&
         !socket.guesses.only_set_up && !MayHoldOthers(hop) &&
         host.jobs.Find(hop.job)->children.empty();
}

}  // namespace stitch::slice
