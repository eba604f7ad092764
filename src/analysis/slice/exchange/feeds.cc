#include "analysis/slice/exchange/feeds.h"

#include "analysis/slice/exchange/guessed/evidence.h"
#include "analysis/slice/exchange/guessed/handshake.h"
#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

// Feeds must leave room for requests, and not keep many callees until the join gives those up.
constexpr size_t kMostHopsWithFeeds = 1 << 14;
constexpr size_t kMostCallsOfAnOldFeed = 16;

bool IsFramed(const OpenHop& hop) { return hop.request >= Request::kPartial; }

// Whether the client acted at `time` because of the feed's last write, and not at some moment of
// its own between two.
bool IsPrompted(const Socket& socket, const OpenHop& hop, Nanos time) {
  return time >= hop.end && time - hop.end < std::min(kAtOnce, socket.guesses.pause / 16);
}

bool HasDriedUp(const Socket& socket, const OpenHop& hop, Nanos time) {
  return time - hop.end > std::max(kDriedUp, 8 * socket.guesses.pause);
}

}  // namespace

void BeginFeed(const Host& host, OpenHop& hop) {
  hop.feed = host.now;
  hop.streaming = false;
}

void FinishFeed(Host& host, OpenHop& hop) {
  ClaimForFeed(host, hop);
  hop.feed = 0;
  CloseHop(host, hop);
}

void LeaveFeed(Host& host, const Socket& socket, OpenHop& hop) {
  if (!IsFramed(hop) && (IsPrompted(socket, hop, host.now) || HasDriedUp(socket, hop, host.now)))
    return FinishFeed(host, hop);
  hop.closer = Closer::kClient;
  CloseHop(host, hop);
}

void CloseFeed(Host& host, const Socket& socket, OpenHop& hop) {
  const bool by_close = IsFramed(hop) && hop.stream == 0 && socket.reply.by_close;
  if (by_close) hop.end = host.now;
  if (by_close || (!IsFramed(hop) && host.now - hop.end < kAtOnce)) return FinishFeed(host, hop);
  hop.closer = Closer::kServer;
  CloseHop(host, hop);
}

void InterruptFeed(Host& host, Socket& socket, OpenHop& hop) {
  if (IsFramed(hop) || socket.arrivals.empty()) return CloseHop(host, hop);
  const uint32_t size = socket.arrivals.back().end - socket.read;
  const Nanos time = socket.arrivals[0].time;
  // Acknowledgements are prompted too.
  constexpr uint32_t kLongestAcknowledgement = 32;
  const bool asks = MayBeRequest(socket, size) && size > kLongestAcknowledgement;
  if (!(asks || (socket.tls == Tls::kYes && MayBeTlsAlert(size))) ||
      !(IsPrompted(socket, hop, time) || HasDriedUp(socket, hop, time)))
    return CloseHop(host, hop);
  socket.guesses.pushes = 0;
  FinishFeed(host, hop);
}

void CheckFeed(Host& host, OpenHop& hop) {
  if (!IsFramed(hop) && host.now - hop.end > kLongestPause && hop.feed > host.last_gap)
    return FinishFeed(host, hop);
  const Nanos age = host.now - hop.start;
  if (age > kLongestHop || hop.feed <= host.last_gap || host.hops.size() > kMostHopsWithFeeds ||
      (age > kLongestDoubt && CountCalls(host, *host.jobs.Find(hop.job)) > kMostCallsOfAnOldFeed))
    CloseHop(host, hop);
}

}  // namespace stitch::slice
