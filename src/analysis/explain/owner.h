// Who a stretch of a request's time is blamed on.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "analysis/graph/request.h"
#include "trace/event/endpoint.h"
#include "trace/event/names.h"

namespace stitch {

// A kind of time on a host, or with no host in a whole tier. With no tier it is nothing.
template <typename Name>
struct BasicPlace {
  Name tier{};
  Name host{};
  Kind kind = Kind::kUnknown;

  bool known() const { return tier != Name{}; }
  auto operator<=>(const BasicPlace&) const = default;
};
using Place = BasicPlace<std::string_view>;

// What of an owner is only inferred: its holder, its kind, or that the request awaited it.
enum class Guess : uint8_t { kNone, kHolder, kKind, kAwaited };
inline constexpr std::array<std::string_view, 4> kGuessNames = {"", "holder", "kind", "awaited"};

inline Guess GuessOf(const Segment& segment) {
  if (segment.kind_evidence != Evidence::kProven)
    return segment.call != kNone ? Guess::kAwaited : Guess::kKind;
  return segment.holder_evidence != Evidence::kProven ? Guess::kHolder : Guess::kNone;
}

// A field that is 0 or empty is unknown, or stands for many values.
template <typename Name>
struct BasicOwner {
  // The tiers from the entry down to the one that spent the time, each followed by kRouteEnd.
  Name route{};
  Name host{};
  uint64_t lock = 0;
  Name label{};  // Of the lock; for a call, the peer.
  Name thread{};
  uint32_t tid = 0;
  uint32_t pid = 0;
  Name holder{};
  uint32_t holder_tid = 0;
  uint32_t holder_pid = 0;
  uint16_t syscall = Segment::kNoSyscall;
  Kind kind = Kind::kUnknown;
  Kind doing = Kind::kUnknown;
  Reason reason = Reason::kNone;
  // These six are as in Actor.
  Name unit{};
  Name holder_unit{};
  uint32_t inner_pid = 0;
  uint32_t holder_inner_pid = 0;
  uint64_t task = 0;
  uint64_t holder_task = 0;
  // The rest is set only in summaries. For time that stands in place of a wait, `felt` is the
  // request's own wait, and `behind` the last queue on the way here, or else the last wait.
  BasicPlace<Name> felt{};
  BasicPlace<Name> behind{};
  BasicPlace<Name> ahead{};  // For a lock, where its holder's own wait led.
  Name endpoint{};
  Name awaited{};  // The peer that the holder was waiting for, where no trail leads on.
  Name stack{};    // These two are only of open hops: from the library's entry on.
  Name holder_stack{};
  Guess guess = Guess::kNone;

  auto operator<=>(const BasicOwner&) const = default;
};
using Owner = BasicOwner<std::string_view>;

inline constexpr char kRouteEnd = '\0';

constexpr bool IsRoute(std::string_view name) { return name.ends_with(kRouteEnd); }

// The last tier of a route. A tier's name alone will do as a route.
std::string_view LastTier(std::string_view route);

// Time on the way between hosts, or in a peer that is not traced. Bytes that a sender's own kernel
// holds back are not on their way yet.
constexpr bool IsBetweenTiers(const Owner& owner) {
  return owner.kind == Kind::kExternal ||
         (owner.kind == Kind::kNetwork && owner.reason != Reason::kHeldBack);
}

// The name under which time is shown: its tier's, or "network" or "external" between tiers.
std::string_view TierOf(const Owner& owner);

inline Place PlaceOf(const Owner& owner) { return {LastTier(owner.route), owner.host, owner.kind}; }

constexpr bool IsSync(Kind kind) { return kind == Kind::kLock || kind == Kind::kWait; }
constexpr bool IsRemote(Kind kind) { return kind == Kind::kNetwork || kind == Kind::kExternal; }

inline bool HasHolder(const Owner& owner) {
  return !owner.holder.empty() || owner.holder_tid != 0 || owner.doing != Kind::kUnknown;
}

// The owner of `segment` when the critical path counts it as `kind`, with no route. `intern` maps
// a string_view to a Name.
template <typename Name, typename Intern>
BasicOwner<Name> OwnerOf(const Hop& hop, const Segment& segment, Kind kind, Intern&& intern) {
  BasicOwner<Name> owner{.host = intern(hop.host), .kind = kind, .reason = segment.reason};
  if (kind == Kind::kExternal && segment.call != kNone) {
    owner.label = intern(EndpointText(hop.calls[segment.call].server));
  }
  owner.guess = GuessOf(segment);
  if (segment.call != kNone) return owner;
  if (segment.actor != kNone) {
    const Actor& actor = hop.actors[segment.actor];
    owner.thread = intern(actor.name);
    owner.tid = actor.tid;
    owner.pid = actor.pid;
    owner.unit = intern(actor.unit);
    owner.inner_pid = actor.inner_pid;
    owner.task = actor.task;
  }
  if (segment.lock != kNone) {
    const LockName& lock = hop.locks[segment.lock];
    const bool is_file = lock.address == 0 && segment.kind != Kind::kExternal;
    owner.lock = lock.address;
    owner.label = intern(is_file ? ShownFileName(lock.label) : lock.label);
  }
  if (segment.holder != kNone) {
    const Actor& holder = hop.actors[segment.holder];
    owner.holder = intern(holder.name);
    owner.holder_tid = holder.tid;
    owner.holder_pid = holder.pid;
    owner.holder_unit = intern(holder.unit);
    owner.holder_inner_pid = holder.inner_pid;
    owner.holder_task = holder.task;
  }
  owner.doing = segment.doing;
  if (kind != Kind::kCpu) owner.syscall = segment.syscall;
  return owner;
}

// Its name, or else its id in hex. Empty if it is unknown.
std::string EndpointName(const Route& route);
// By its name or id. Up to 0.2.0 an id was the name's plain hash, so there the name finds it too.
bool IsCalled(std::string_view endpoint, std::string_view asked);

// The node that serves the call which `step` waits for, or kNone.
uint32_t CalleeOf(const Request& request, const Step& step);

}  // namespace stitch
