#include "analysis/slice/path/delays.h"

#include <algorithm>
#include <ranges>

#include "analysis/slice/path/transfers.h"
#include "analysis/slice/sched/activity.h"
#include "trace/event/socket_delay.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxWays = 4096;
constexpr size_t kMaxUnsent = 4096;
constexpr ptrdiff_t kMaxParks = 1 << 14;
constexpr size_t kUnsentSearched = 256;
// A hop is filed a while after its calls, when the round trip may be short again.
constexpr Nanos kRoundTripHeld = 500 * kMillisecond;
// What was seen on a way counts for so long. A dropped connection is tried again after seconds.
constexpr Nanos kRoundTripLasts = kSecond;
constexpr Nanos kLossLasts = 2 * kSecond;
constexpr Nanos kFullQueueLasts = 8 * kSecond;

uint64_t KeyOfClient(const Endpoint& client) { return KeyOf({.address = client.address}); }
uint64_t KeyOfPort(const Endpoint& server) { return server.port; }

const Way* FindWay(const Host& host, uint64_t key) {
  const std::vector<Way>& ways = host.path.ways;
  const auto found = std::ranges::lower_bound(ways, key, {}, &Way::key);
  return found != ways.end() && found->key == key ? &*found : nullptr;
}

Way* AddWay(Host& host, uint64_t key) {
  std::vector<Way>& ways = host.path.ways;
  const auto found = std::ranges::lower_bound(ways, key, {}, &Way::key);
  if (found != ways.end() && found->key == key) return &*found;
  return ways.size() < kMaxWays ? &*ways.insert(found, {key}) : nullptr;
}

bool TroubledSince(const Way* way, Nanos time) {
  return way != nullptr && way->troubled != 0 && way->troubled >= time;
}

void BeginUnsent(const Host& host, SocketPath& socket, Reason reason, const Event& event) {
  socket.followed = event.value == 1;
  if (socket.unsent == Reason::kNone) {
    socket.unsent_since = socket.wrote != 0 ? socket.wrote : host.now;
    socket.unsent_from = socket.position;
  }
  socket.unsent = reason;
}

void EndUnsent(Host& host, Object& object, Nanos time) {
  const Reason reason = std::exchange(object.path.unsent, Reason::kNone);
  const Nanos since = object.path.unsent_since;
  std::vector<Unsent>& unsent = host.path.unsent;
  if (reason == Reason::kNone || time - since < kShortestDelay) return;
  if (unsent.size() == kMaxUnsent) unsent.erase(unsent.begin(), unsent.begin() + kMaxUnsent / 2);
  unsent.push_back({object.info.key, object.info.accepted, since, time, reason,
                    object.path.unsent_from, object.path.wrote, object.path.position});
  NoteLateSend(host, object, time);
}

}  // namespace

void NoteDelay(Host& host, const Event& event) {
  Object* object = host.objects.Find(event.object);
  if (object == nullptr) return;
  const ObjectInfo& info = object->info;
  const Nanos time = Nanos{std::max(event.value, 0)} * kMicrosecond / kTick * kTick;
  const auto trouble = [&](uint64_t key) {
    if (Way* way = AddWay(host, key)) way->troubled = host.now;
  };
  switch (static_cast<SocketDelay>(event.flags)) {
    case SocketDelay::kHeldBack:
      return BeginUnsent(host, object->path, Reason::kHeldBack, event);
    case SocketDelay::kClosedWindow:
      return BeginUnsent(host, object->path, Reason::kClosedWindow, event);
    case SocketDelay::kCongested:
      return BeginUnsent(host, object->path, Reason::kUnacknowledged, event);
    case SocketDelay::kSent:
      return EndUnsent(host, *object, std::max(host.now - time, object->path.closed));
    case SocketDelay::kRoundTrip: {
      Way* way = AddWay(host, KeyOf(info.remote));
      if (way == nullptr || (time < way->round_trip && host.now - way->measured < kRoundTripHeld))
        return;
      way->measured = host.now;
      way->round_trip = time;
      return;
    }
    case SocketDelay::kRetransmitted:
      return trouble(info.accepted ? KeyOfClient(info.remote) : KeyOf(info.remote));
    case SocketDelay::kListenQueueFull:
      return trouble(KeyOfPort(info.local));
    case SocketDelay::kParkedForTime:
      return Remember(host.path.parks, {host.now, time, object->id}, kMaxParks);
    case SocketDelay::kParkedAtLock: {
      const Thread* owner = FindByTid(host, object->user, event.value, host.path.last_owner);
      return Remember(host.path.parks,
                      {host.now, 0, object->id, owner != nullptr ? owner->id : 0, true}, kMaxParks);
    }
    case SocketDelay::kOpen:
    case SocketDelay::kEnded:
      return;
  }
}

void CloseWithUnsent(Host& host, Object& object, Nanos time) {
  SocketPath& socket = object.path;
  if (socket.followed && object.info.accepted && socket.unsent != Reason::kHeldBack) {
    socket.closed = time;
  } else {
    EndUnsent(host, object, time);
  }
}

void ForgetDelays(Host& host, Nanos horizon) {
  std::erase_if(host.path.parks, [&](const Parked& park) { return park.time < horizon; });
  std::erase_if(host.path.unsent, [&](const Unsent& unsent) { return unsent.end < horizon; });
  std::erase_if(host.path.ways, [&](const Way& way) {
    return std::max(way.measured, way.troubled) < horizon - kFullQueueLasts;
  });
}

const Unsent* FindUnsent(const Host& host, uint64_t connection, Interval written) {
  for (const Unsent& unsent :
       host.path.unsent | std::views::reverse | std::views::take(kUnsentSearched)) {
    if (unsent.connection == connection && unsent.by_server && unsent.begin >= written.begin &&
        unsent.begin <= written.end) {
      return &unsent;
    }
  }
  return nullptr;
}

const Unsent* FindUnsent(const Host& host, const Call& call) {
  for (const Unsent& unsent :
       host.path.unsent | std::views::reverse | std::views::take(kUnsentSearched)) {
    // The bytes of later calls may wait while this one is out.
    if (unsent.connection == call.link.connection && !unsent.by_server && unsent.end > call.start &&
        Ahead(unsent.position, call.link.position + call.size) < 0)
      return &unsent;
  }
  return nullptr;
}

Unsent UnsentAt(Host& host, Id socket, Interval written) {
  const Object* object = host.objects.Find(socket);
  if (object == nullptr) return {};
  const SocketPath& path = object->path;
  if (path.unsent != Reason::kNone && path.unsent_since >= written.begin &&
      path.unsent_since <= written.end) {
    return {object->info.key, true, path.unsent_since, host.now, path.unsent};
  }
  const Unsent* unsent = FindUnsent(host, object->info.key, written);
  return unsent != nullptr ? *unsent : Unsent();
}

void AddEvidence(const Host& host, Call& call) {
  const Way* way = FindWay(host, KeyOf(call.server));
  const bool troubled = TroubledSince(way, call.start);
  // A server whose listen queue is full drops a new connection's first bytes, as a network may.
  const bool refused = call.outcome == Outcome::kRefused && call.reason != Reason::kNoAnswer;
  if (troubled && call.size == 0 && !call.answered && !refused) {
    call.reason = Reason::kNoAnswer;
  } else if (troubled) {
    call.reason = Reason::kRetransmission;
    call.transit = call.end - call.start;
  } else if (way != nullptr && way->measured != 0 &&
             way->measured >= call.start - kRoundTripLasts) {
    call.reason = Reason::kRoundTrip;
    call.transit = way->round_trip * RoundTripsAllowed(call.link);
  }
}

Reason TroubleOnTheWay(const Host& host, const Hop& hop) {
  if (hop.link.position == 0 &&
      TroubledSince(FindWay(host, KeyOfPort(hop.server)), hop.start - kFullQueueLasts)) {
    return Reason::kListenQueue;
  }
  return TroubledSince(FindWay(host, KeyOfClient(hop.client)), hop.start - kLossLasts)
             ? Reason::kRetransmission
             : Reason::kNone;
}

}  // namespace stitch::slice
