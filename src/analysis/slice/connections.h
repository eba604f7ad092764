// What the other folders may ask about connections and their exchanges. exchange/ has the answers,
// and alone changes them.
#pragma once

#include "analysis/slice/host.h"
#include "trace/event/window.h"

namespace stitch::slice {

// An older hop is truncated. It stays open only if it hangs, and then loses its early path.
inline constexpr Nanos kLongestHop = 600 * kSecond;
// An open hop is told to the join from this age on.
inline constexpr Nanos kStuckAfter = 500 * kMillisecond;
inline constexpr Nanos kStall = kSecond;

// Those that have not been read in full, the oldest first.
inline const auto& ArrivalsAt(const Object& object) { return object.connection.arrivals(); }

inline bool TakesTurns(const Object& object) {
  return object.connection.framer() == Framer::kTurns;
}

// Whether frames tell of exchanges that overlap.
inline bool ByMessage(Framer framer) {
  return framer == Framer::kPipelined || framer == Framer::kStreams;
}
inline bool ByMessage(const Object& object) { return ByMessage(object.connection.framer()); }

// Whether the connection carries messages that answer nothing, as a broker's do. Its reader may
// have waited long for one, however soon that follows the last.
inline bool CarriesMessages(const Object& object) { return object.connection.pushes(); }

// It may have had its reply.
inline OpenHop* LastHop(const Host& host, const Object& object) {
  OpenHop* hop = host.hops.Find(object.connection.last_hop());
  return hop != nullptr && hop->feed == 0 ? hop : nullptr;
}
inline OpenCall* LastCall(const Host& host, const Object& object) {
  return host.calls.Find(object.connection.last_call());
}

// `stream` 0 stands for the oldest exchange of those that are answered in order.
bool HasStream(Object& object, uint32_t stream);
OpenHop* HopOfStream(const Host& host, Object& object, uint32_t stream);
OpenCall* CallOfStream(const Host& host, Object& object, uint32_t stream);
// Of a connection's last frame that told one.
Framing FramingOf(const Object& connection);
// Whether several exchanges are open at once, or may be.
bool HasSeveralOpen(const Host& host, const Object& object);
// Of those that frames have begun and not ended, the one that so many others followed. Or null.
OpenHop* OpenHopBefore(const Host& host, const Object& object, size_t later);

// Its client is owed a reply, and has had none, or for long no more of it.
bool IsAwaited(Host& host, const OpenHop& hop);
// Its stream has had only a head, and a call has held it up since. Nothing tells if it is a feed.
bool HangsOrIdles(Host& host, const OpenHop& hop);
// Whether the socket has bytes that are most likely a request, whose client may still care.
bool IsUnreadRequest(const Host& host, const Object& object);
inline uint32_t FirstUnread(const Object& object) { return object.connection.read(); }

// Whether its client has waited kStall for more of a reply, which is not known to be a feed.
bool IsStalled(Host& host, const OpenHop& hop);
// How an HTTP/1 reply that has begun goes on.
struct Flow {
  bool steady = false;  // As a download does.
  bool bounded = false;
};
Flow FlowOf(Host& host, const OpenHop& hop);

// Whether the process may be at work for a request whose reply it has begun.
inline bool MayBeReplying(const Host& host, const Process& process) {
  const Nanos replying = process.exchange.replying;
  return replying != 0 && host.now - replying <= 2 * kFilingPeriod;
}

}  // namespace stitch::slice
