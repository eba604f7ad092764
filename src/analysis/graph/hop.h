// A hop is the work that one host did for one inbound request. Its names are views: whoever hands
// a hop over keeps them alive for that call.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "analysis/graph/doubt_set.h"
#include "analysis/graph/ledger.h"
#include "analysis/graph/outcome.h"
#include "base/core/hash.h"
#include "trace/event/asker.h"
#include "trace/event/code.h"
#include "trace/event/event.h"
#include "trace/event/frame.h"
#include "trace/event/reason.h"

namespace stitch {

enum class Kind : uint8_t {
  kCpu,
  kRunqueue,
  kThrottled,
  kLock,
  kWait,
  kQueue,
  kDisk,
  kSleep,
  kIpc,
  kNetwork,
  kExternal,
  kUnknown,
};
inline constexpr std::array<std::string_view, 12> kKindNames = {
    "cpu",  "runqueue", "throttled", "lock",    "wait",     "queue",
    "disk", "sleep",    "ipc",       "network", "external", "unknown"};

enum class Evidence : uint8_t { kProven, kInferred };

struct Actor {
  std::string_view name;
  uint32_t tid = 0;
  uint32_t pid = 0;
  uint32_t inner_pid = 0;  // These three are as in ThreadInfo. With a task, `tid` ran it.
  std::string_view unit;
  uint64_t task = 0;
  uint64_t hash = 0;  // Of the first three, if it was decoded, and else 0.
};

struct Protocol {
  Framing framing = Framing::kUnknown;
  bool tls = false;
  uint16_t success = 0;  // As in FrameDetail.

  bool operator==(const Protocol&) const = default;
};

// The class of a request: its method and route, or its gRPC method.
struct Route {
  uint64_t id = 0;        // 0 if unknown.
  std::string_view name;  // Empty unless the collector names routes.
  Protocol protocol;
};

using TraceId = std::array<uint8_t, 16>;  // All zero for none.

struct LockName {
  uint64_t address = 0;    // 0 if no address names the lock.
  std::string_view label;  // A symbol, call site or file, if known.
  uint64_t hash = 0;       // Of both, if it was decoded, and else 0.
};

// The first byte of a request on a connection: where a call and the hop that serves it meet.
struct Link {
  uint64_t connection = 0;  // ObjectInfo::key
  uint32_t position = 0;
  // The id of an HTTP/2 stream inside TLS, where `position` is only near. If both ends have one,
  // they meet by that.
  uint32_t stream = 0;
};

// A wait for one of a pool's places, all of which were in use.
struct Queued {
  Nanos ns = 0;
  uint32_t places = 0;
  std::optional<Endpoint> server;  // The places are connections to this, or else workers.

  bool operator==(const Queued&) const = default;
};

// Bytes [link.position, link.position + size) that a host wrote as a client.
struct Call {
  Link link;
  uint32_t size = 0;
  Nanos start = 0;  // Entry to the first write.
  Nanos end = 0;    // Arrival of the last of the reply, or when the caller gave up.
  bool answered = true;
  Evidence evidence = Evidence::kProven;  // That the call was made for this hop.
  Endpoint server;
  Reason reason = Reason::kNone;  // What the socket showed of delays on the way.
  Nanos transit = 0;              // With a reason: the most time that it accounts for.
  Outcome outcome = Outcome::kReplied;
  Status status = Status::kUnknown;  // These three as the caller saw them.
  Code code = 0;
  Route operation;
  Nanos sent = 0;  // Its first write, which a connect may precede. Only link_time.h stores it.
};

// How many of the measured round trips a call's `transit` is. What was measured is the least of
// many, so as much again is allowed, and an early call may include connecting and a handshake.
constexpr int RoundTripsAllowed(Link link) { return link.position < 2048 ? 4 : 2; }

// The bytes that one end of a connection wrote are known by this key. It is neither the other
// end's, nor the one by which calls find their callees.
constexpr uint64_t WriterKey(uint64_t connection, bool by_server) {
  return connection ^ (by_server ? 0x5e57e5 : 0xc11e27) * 0x9e3779b97f4a7c15;
}

// The arrival that ended a long wait. The join follows it to the writer's trail: a Hop that ends
// with that write, whose `link` and `request_size` are the bytes written, under their WriterKey.
// One with no span is a rival of the one before it, and is tried if that has no trail.
struct Lead {
  Link link;       // The last byte that was read, under its WriterKey.
  Nanos span = 0;  // How long that wait was. A segment that is longer sums up others like it.
  Evidence evidence = Evidence::kProven;  // That this arrival is what was awaited.
  Endpoint peer;
};

inline constexpr uint32_t kNone = UINT32_MAX;

// A part of a hop's critical path, with one owner.
struct Segment {
  Nanos duration = 0;
  Kind kind = Kind::kUnknown;
  uint32_t actor = kNone;   // Index in Hop::actors.
  uint32_t call = kNone;    // Index in Hop::calls: a wait for that call. `kind` is then kNetwork.
  uint32_t lock = kNone;    // Index in Hop::locks.
  uint32_t holder = kNone;  // Index in Hop::actors: who had the lock, CPU or worker.
  Kind doing = Kind::kUnknown;    // What the holder did meanwhile; kNetwork if it awaited a call.
  uint16_t syscall = kNoSyscall;  // The call that the holder was in, or without one the actor.
  Reason reason = Reason::kNone;  // The holder's, or without one the actor's.
  uint32_t stack = kNone;         // Index in Hop::stacks: where the actor was.
  uint32_t holder_stack = kNone;  // Where the holder was.
  uint32_t lead = kNone;          // Index in Hop::leads: what the holder, or else actor, awaited.
  // Index of an earlier segment, of no length: the wait that this one stands in place of. So a
  // request may be queued behind a worker, and that worker be waiting for a lock.
  uint32_t behind = kNone;
  Evidence kind_evidence = Evidence::kProven;  // For `kind` and `reason`.
  Evidence holder_evidence = Evidence::kProven;

  static constexpr uint16_t kNoSyscall = UINT16_MAX;
};

// Bits of Hop::flags.
inline constexpr uint8_t kHopTouchesGap = 1;  // Events were lost while it ran.
inline constexpr uint8_t kHopTruncated = 2;   // Its stream began or ended, or a limit cut it.
inline constexpr uint8_t kHopUnsplit = 4;     // It may hold several requests, or a part of one.
inline constexpr uint8_t kHopNoReply = 8;     // It ended with no reply.
// Never a request by itself: an opening exchange, or an open hop that has replied.
inline constexpr uint8_t kHopSetUp = 16;

// As Hop::not_listening: nothing is known to have listened there before.
inline constexpr Nanos kNeverListened = INT64_MAX;

struct Hop {
  Link link;
  uint32_t request_size = 0;
  Evidence evidence = Evidence::kProven;  // That `link` is where this request begins.
  uint8_t flags = 0;
  std::string_view host;
  std::string_view tier;
  Endpoint client;
  Endpoint server;
  Nanos start = 0;  // On the host's monotonic clock, as are the times of calls.
  Nanos end = 0;
  Nanos clock_offset = 0;
  Tally events;
  uint32_t workers = 0;       // The first so many actors worked for the hop; the rest are holders.
  std::vector<Actor> actors;  // The first one read the request.
  std::vector<LockName> locks;
  std::vector<Call> calls;
  // They add up to end - start. Waits for calls stand at their true times. Between two of those,
  // segments with the same owner may be summed into one. A first one of no length and kNetwork has
  // the reason why the way from the client was slow of late.
  std::vector<Segment> segments;
  uint32_t stream = 0;  // The HTTP/2 stream id.
  Status status = Status::kUnknown;
  Route route;
  TraceId trace{};
  Asker asker;
  std::vector<std::string_view> stacks;  // Each as the label of an ObjectKind::kStack.
  std::vector<Lead> leads;
  // If it was decoded, a hash that differs wherever the host or tier does. Else 0.
  uint64_t place = 0;
  Doubts doubts;
  // Nothing proves that its calls are all of its calls. A hop with an inferred call need not say
  // so.
  bool unproven = false;
  Outcome outcome = Outcome::kReplied;
  Code code = 0;
  uint64_t parent_span = 0;       // With `trace`: the application's span that called it, if known.
  bool sampled = true;            // With `parent_span`: the application records this trace.
  bool first_of_program = false;  // The first to be served by a program that was seen to start.
  Queued queued;                  // The longest such wait.
  // If it is the first since its server began to listen: for how long nothing had listened there.
  Nanos not_listening = 0;
  std::string_view queue_notes;  // See queue_notes.h.
};

}  // namespace stitch
