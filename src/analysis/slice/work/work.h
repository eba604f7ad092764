// Requests in progress on one host, and the work that is done for them.
#pragma once

#include "analysis/graph/doubts.h"
#include "analysis/graph/hop.h"
#include "analysis/slice/pool.h"
#include "analysis/slice/small_vector.h"
#include "analysis/slice/work/edge.h"
#include "analysis/slice/work/job_link.h"
#include "analysis/slice/work/objection.h"
#include "analysis/slice/work/steps.h"

namespace stitch::slice {

inline constexpr Nanos kNever = INT64_MAX;

struct Job;
struct OpenHop;

// A run of one thread's time between two markers.
struct Slice {
  Nanos start = 0;
  Nanos end = 0;
  Id thread = 0;
  bool aside = false;  // It is on the path only if another thread slept until it was done.
};

// What frames say of the rest of an answer that has begun.
enum class Sequel : uint8_t {
  kNone,
  kDue,
  kUntilClose,  // Only the server's close will show that it is whole.
};

// Which end closed the connection or cancelled the stream first, with the exchange still open.
// Checkpoints have these numbers.
enum class Closer : uint8_t { kClient = 1, kServer = 2, kNobody = 5, kUnseen = 8 };

// Whether a caller was waiting for the rest of an answer as it closed.
enum class Interest : uint8_t {
  kNone,
  kPossible,  // Its events are the same either way, as a loop's are.
  kShown,
};

// What became of a reply that began after its client had closed its own side.
enum class Receipt : uint8_t {
  kTaken,  // Or it began in time.
  kAwaited,
  kRejected,
  kUndecided,  // The client has reset either it or the goodbye behind it.
};

struct OpenCall {
  Ref<OpenCall> self;
  Ref<Job> job;
  Id thread = 0;        // The one that began it.
  Call call;            // Its end is 0 while the caller still waits.
  uint32_t turn = 0;    // That thread's.
  uint32_t drift = 0;   // As in Socket.
  Nanos connected = 0;  // When `connect` returned, until the first write.
  Nanos logged_in = 0;  // When it went on from a greeting, handshake or login.
  bool shared =
      false;  // It overlapped another call on its connection, with no frames to part them.
  bool framed = false;     // A frame has told of its request.
  bool set_up = false;     // Frames have told that all its bytes so far only set its connection up.
  bool expired = false;    // Its caller gave up on a timer.
  bool counted = false;    // Its position is only a count of the bytes that were seen.
  bool has_rival = false;  // For its callee: see exchange/reuse.h.
  Id operation = 0;        // The object that names what it asks.
  Protocol protocol;       // With that.
  Ref<Job> lookups;        // Those that led to it: see link/resolvers.h.
  Ref<OpenCall> racer;     // Another thread began that at the same moment: see link/counts.cc.
  Nanos listed = 0;        // Its time in link/loose_calls.h, if it is there.
  Leg plan;
  Ref<OpenHop> tie;         // See link/ties.h.
  Nanos awake = 0;          // Since when its thread had not slept in a poll, as it began.
  Nanos heard = 0;          // When its answer was last read, or it was given up.
  bool on_loop = false;     // Its thread has had several requests at once, or calls on a timer.
  bool offered = false;     // It is counted among the calls that may be some request's.
  bool rivalled = false;    // Another request had as good a claim to it.
  bool relayed = false;     // A part of the reply followed straight from its answer.
  bool unfinished = false;  // Frames have begun its answer and not ended it.
  Sequel sequel = Sequel::kNone;
  Closer closer = Closer::kNobody;
  Interest interest = Interest::kNone;
  bool cut_off = false;     // Its server had left by then.
  Nanos left = 0;           // When that was.
  bool incidental = false;  // As in FrameDetail. So it may be a wait for work.
  bool carries_on = false;  // It followed an answer that was for no request, as a long poll does.
};

// A chain of slices and calls that belong together, whichever request they are for. A hop's work is
// the tree under its first job, so a wrong guess is mended by moving one branch.
struct Job {
  Ref<Job> self;
  Ref<OpenHop> hop;  // Set on a hop's first job, which has no parent.
  Ref<Job> parent;
  Id process = 0;        // Whose requests it may be for; 0 for any process's.
  Id thread = 0;         // The last to work on it.
  uint32_t waiting = 0;  // Calls with no answer yet.
  Edge edge;             // The weakest step from its request to its last call.
  Nanos start = 0;
  Nanos last = 0;
  JobLink link;
  Tally events;
  SmallVector<Ref<Job>, 2> children;
  SmallVector<Slice, 3> slices;
  SmallVector<Ref<OpenCall>, 4> calls;
};

// What shows that a hop's bytes are a request.
enum class Request : uint8_t {
  kNone,      // Frames say that they are not.
  kGuessed,   // They came in on a connection with no frames.
  kExpected,  // No frame has told of them yet.
  kPartial,   // A frame has begun a request.
  kWhole,     // And another has ended it.
};

struct OpenHop {
  Ref<OpenHop> self;
  Ref<Job> job;
  Id socket = 0;
  Id process = 0;
  Id reader = 0;
  Id handler = 0;  // The task that serves it, if that is known.
  Id writer = 0;   // Of the last write. 0 until there is a reply.
  Link link;
  uint32_t drift = 0;  // As in Socket.
  uint32_t request_size = 0;
  Evidence evidence = Evidence::kProven;
  uint8_t flags = 0;  // kHopSetUp and kHopNoReply. The others follow from `doubts`.
  Closer closer = Closer::kNobody;
  Receipt receipt = Receipt::kTaken;
  bool unread = false;     // Its server closed without reading it.
  bool owed = false;       // No frame says that it needs a reply, but all its like have had one.
  bool has_rival = false;  // For its caller: see exchange/reuse.h.
  bool attended = false;   // Its reader serves this connection alone, and rests in no futex.
  bool serving = true;     // It has no reply and is not closed.
  bool closed = false;     // It takes no more bytes, and is about to be filed.
  bool streaming = false;  // Frames have begun its reply and not ended it.
  bool may_be_goodbye = false;  // See DoubtGoodbye in exchange/guessed/handshake.h.
  Request request = Request::kGuessed;
  Status status = Status::kUnknown;
  Code code = 0;
  Doubts doubts;  // Of its bytes and times. Those of its calls follow from `objections`.
  Objections objections;
  uint32_t stream = 0;
  Id endpoint = 0;
  uint64_t route = 0;  // That object's key.
  TraceId trace{};
  uint64_t parent_span = 0;
  bool sampled = true;
  std::string asker;  // The bytes of an Asker.
  Protocol protocol;  // With `endpoint`.

  Endpoint client;
  Endpoint server;
  Nanos start = 0;
  Nanos read = 0;  // When the first read returned.
  Nanos last_read = 0;
  Nanos replied = 0;  // When frames began its reply.
  Nanos end = 0;
  Nanos hung_up = 0;  // When its socket was closed with no reply.
  Nanos alerted = 0;  // When its server wrote what seemed to be TLS's goodbye, in place of a reply.
  Nanos feed = 0;     // Since when its reply is one: see exchange/feeds.h.
  Nanos overtaken = kNever;  // By when a request that its reader read later had a reply.
  Nanos lost = 0;            // The end of a gap after which no survey found its client waiting.
  Nanos let_go = 0;          // See link/one_way.h.
  HopPlan plan;
};

// Whether a client is owed a reply, as far as the hop's own bytes show.
inline bool AsksForReply(const OpenHop& hop) {
  return !(hop.flags & kHopSetUp) &&
         (hop.request == Request::kGuessed || hop.request == Request::kWhole ||
          (hop.request == Request::kPartial && hop.stream == 0));
}

// Whether its bytes may be of several requests, or its reply another's.
inline bool MayHoldOthers(const OpenHop& hop) {
  return hop.doubts.Has(Doubt::kUnsplit) || hop.doubts.Has(Doubt::kOutOfStep) ||
         hop.doubts.Has(Doubt::kFramesLost);
}

// It is a whole request, in a protocol that answers each.
inline bool IsSurelyOwedAReply(const OpenHop& hop) {
  return (hop.request == Request::kWhole || hop.owed) && !(hop.flags & kHopSetUp) &&
         !MayHoldOthers(hop);
}

inline bool ClientLeftUnanswered(const OpenHop& hop) {
  return hop.closer == Closer::kClient && (hop.flags & kHopNoReply);
}

inline void ExpectNoMore(OpenCall& open) {
  open.unfinished = false;
  open.sequel = Sequel::kNone;
}

inline bool OnlySetsUp(const OpenCall& open) { return open.call.size == 0 || open.set_up; }

}  // namespace stitch::slice
