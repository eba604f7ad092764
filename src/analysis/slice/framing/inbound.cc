#include "analysis/slice/framing/inbound.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>

#include "analysis/slice/framing/evidence.h"
#include "analysis/slice/framing/handshake.h"
#include "analysis/slice/framing/lifetime.h"
#include "analysis/slice/framing/messages.h"
#include "analysis/slice/framing/multiplex.h"
#include "analysis/slice/framing/one_way.h"
#include "analysis/slice/framing/passing.h"
#include "analysis/slice/framing/replies.h"
#include "analysis/slice/framing/socket.h"
#include "analysis/slice/link/claim.h"
#include "analysis/slice/link/handoff.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/reassign.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/path/delays.h"

namespace stitch::slice {
namespace {

// Input that goes on for this long in small parts is no request, unless it gets a reply.
constexpr Nanos kLongestRequest = kSecond;
// A part of a request that was lost and sent again comes sooner than this.
constexpr Nanos kPauseBetweenMessages = 300 * kMillisecond;
// A server that retires a worker closes its kept connections this soon after it last looked at
// them.
constexpr Nanos kLongestRetirement = 200 * kMillisecond;

// The client's first flight has been answered. If its second looks like the end of a handshake,
// the first was no request.
void DetectHandshake(Host& host, Socket& socket, const Event& event) {
  socket.tls = Tls::kNo;
  uint32_t size = event.value;
  for (const Arrival& arrival : socket.arrivals) {
    if (Ahead(arrival.end, event.position) <= 0) continue;
    size = arrival.end - event.position;
    if (size != kChangeCipherSpecSize) break;
  }
  if (!MayBeHandshake(event.position, socket.written, size)) return;
  OpenHop* hello = host.hops.Find(socket.hop);
  if (hello != nullptr && !host.jobs.Find(hello->job)->children.empty()) return;
  if (hello != nullptr) hello->flags |= kHopSetUp;
  socket.tls = Tls::kYes;
  socket.handshake_end = event.position + size;
}

// A hop that began with the end of a handshake is a request from the first byte past it.
void SkipHandshake(const Socket& socket, OpenHop& hop, const Event& event, const Arrived& arrived) {
  if (socket.handshake_end == 0) return;
  if (Ahead(socket.read, socket.handshake_end) <= 0) {
    hop.flags |= kHopSetUp;
  } else if (Ahead(hop.link.position, socket.handshake_end) < 0) {
    hop.flags &= ~kHopSetUp;
    hop.link.position = socket.handshake_end;
    hop.start = Ahead(event.position, socket.handshake_end) < 0 ? arrived.last : arrived.first;
  }
}

// Whether the read shows that the connection carries a one-way stream, which then ends `hop`.
bool EndsAsStream(Host& host, Socket& socket, OpenHop& hop, const Event& event) {
  if (!hop.serving || host.now - hop.read <= kLongestRequest || event.value >= kSmallMessage ||
      !host.jobs.Find(hop.job)->children.empty()) {
    return false;
  }
  hop.request = Request::kExpected;
  socket.trickled = true;
  if (host.now - hop.read <= kLongestMessage && !socket.flows_on) return false;
  socket.unanswered = kOneWayTurns;
  Discard(host, hop);
  return true;
}

// Input has trickled for long, and the server has written. An upload's client waits for that, but a
// stream's goes on at its own pace. `before` is when its last bytes came.
void CheckTrickle(Host& host, Socket& socket, Nanos before, const Arrived& arrived) {
  if (socket.replied < before || !std::exchange(socket.trickled, false)) return;
  const bool prompted = socket.replied - before > 4 * (arrived.first - socket.replied);
  if (prompted || arrived.first - before >= kPauseBetweenMessages) return;
  socket.flows_on = true;
  if (OpenHop* hop = host.hops.Find(socket.hop)) {
    hop->request = Request::kNone;
    CloseHop(host, *hop);
  }
}

// Whether the hop was a message that needed no reply, and the read is of the next one.
bool WasOneWay(Host& host, const Thread& thread, OpenHop& hop, const Arrived& arrived) {
  if (arrived.first - hop.last_read < kPauseBetweenMessages ||
      hop.request_size >= uint32_t{kSmallMessage} || (hop.flags & kHopSetUp)) {
    return false;
  }
  NoteListening(thread, hop);
  return LetGoAt(host, hop) != 0;
}

// Whether the hop is only bytes that had come before the last reply, and has led to nothing. If no
// reply follows, they were the end of a request that was answered before it was read in full.
bool IsRemainder(const Host& host, const Socket& socket, const OpenHop& hop) {
  return hop.serving && hop.start < socket.replied && socket.replied <= hop.read &&
         !(hop.flags & kHopUnsplit) && host.jobs.Find(hop.job)->children.empty();
}

// Whether bytes wait unread that can only be a request, and their client for its reply.
bool HoldsRequest(const Host& host, const Socket& socket) {
  // Goodbyes are shorter than any request, and with TLS so are alerts.
  const int32_t least = socket.records ? 86 : 16;
  return !socket.arrivals.empty() && HasFrames(host, socket) && socket.framer == Framer::kTurns &&
         socket.exchanges.empty() && !socket.mid_request && socket.finished == 0 &&
         socket.replied <= socket.arrivals[0].time &&
         host.now - socket.arrivals[0].time >= kAtOnce &&
         Ahead(socket.arrivals.back().end, socket.read) >= least;
}

// The thread closes a connection on a request that nobody has read, which has failed.
void DropUnread(Host& host, Thread& thread, Object& object) {
  Socket& socket = object.socket;
  const auto roles = std::pair(thread.link.reads_requests, thread.link.juggles);
  OpenHop& hop = OpenHopOn(host, thread, object, socket.read, socket.arrivals[0].time);
  std::tie(thread.link.reads_requests, thread.link.juggles) = roles;
  hop.request_size = socket.arrivals.back().end - socket.read;
  hop.request = Request::kWhole;
  hop.status = Status::kFailed;
  // Clients expect that of a kept connection, and send the request again.
  if (host.now - hop.start < kLongestRetirement) hop.flags |= kHopSetUp;
  hop.last_read = host.now;
  host.jobs.Find(hop.job)->events += std::exchange(socket.events, {});
  socket.arrivals.clear();
  CloseHop(host, hop);
}

}  // namespace

bool HadAnswerSince(const Host& host, const Job& job, Nanos since) {
  const auto answered = [&](Ref<OpenCall> ref) {
    const Call& call = host.calls.Find(ref)->call;
    return call.answered && call.end >= since;
  };
  return std::ranges::any_of(job.calls, answered) ||
         std::ranges::any_of(job.children, [&](Ref<Job> child) {
           return HadAnswerSince(host, *host.jobs.Find(child), since);
         });
}

// Whether the client may have left before the thread closed its connection. A poll can tell of that
// with no read, as it does in nginx, so one must have been ended by something else of the request.
bool MayHaveGivenUp(const Host& host, const Thread& thread, const Socket& socket,
                    const OpenHop& hop) {
  // A FIN that comes straight after a goodbye has no event.
  if (hop.hung_up != 0 || socket.finished != 0 || socket.goodbye != 0) return true;
  if (hop.let_down != 0 && host.now - hop.let_down < kAtOnce) return false;
  const ThreadLink& link = thread.link;
  if (thread.syscall == SYS_exit_group || link.polled <= hop.last_read || link.timed_out)
    return false;
  // It found one descriptor ready, and that had an answer.
  if (link.undivided_until != 0 && link.heard >= link.polled) return false;
  return link.polled != link.idled || !HadAnswerSince(host, *host.jobs.Find(hop.job), link.dozed);
}

void NoteFarewell(const Socket& socket, OpenHop& hop) {
  if (socket.tls == Tls::kYes && hop.request == Request::kGuessed &&
      MayBeTlsAlert(hop.request_size))
    hop.flags |= kHopSetUp;
}

void ReadRequest(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = object.socket;
  NoteWork(thread);
  if (socket.framer != Framer::kTurns) return ReadMessages(thread, socket, event);
  const bool framed = socket.framed != 0;
  if (!socket.has_read && event.position == 0 && socket.replied == 0 && !framed)
    socket.tls = Tls::kPossible;
  if (socket.tls == Tls::kPossible && socket.replied != 0) DetectHandshake(host, socket, event);
  if (!framed && ReadMultiplexed(host, thread, object, event)) return;
  const Nanos before = socket.last_arrival;
  const Arrived arrived = Consume(socket, thread, event);
  if (socket.trickled) CheckTrickle(host, socket, before, arrived);
  if (!framed && socket.unanswered >= kOneWayTurns) return;

  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr && !framed && arrived.first > socket.replied &&
      hop->request_size < uint32_t{kSmallMessage} && IsRemainder(host, socket, *hop)) {
    Discard(host, *hop);
  }
  if (hop == nullptr || !(hop->serving || IsMoreOfRequest(host, socket, *hop)) || arrived.skipped ||
      hop->last_read <= host.last_gap || (!framed && WasOneWay(host, thread, *hop, arrived))) {
    socket.may_resume |= socket.pushes == 0;
    if (hop != nullptr) CloseHop(host, *hop);
    hop = &OpenHopOn(host, thread, object, event.position, arrived.first);
    if (arrived.skipped || (event.flags & kPositionUnsure)) hop->evidence = Evidence::kInferred;
    if (framed || Pushes(socket)) hop->request = Request::kExpected;
  } else if (!framed && EndsAsStream(host, socket, *hop, event)) {
    return;
  }
  // Input that still comes in on a connection older than the stream may have begun before that.
  if (!framed && socket.replied == 0 && hop->link.position != 0 &&
      host.now - hop->read > kPauseBetweenMessages)
    hop->flags |= kHopTruncated;
  socket.control_end = hop->request == Request::kNone ? event.position : hop->link.position;
  if (hop->request == Request::kNone)
    hop->request = framed ? Request::kExpected : Request::kGuessed;
  SkipHandshake(socket, *hop, event, arrived);
  if (!(hop->flags & kHopSetUp)) socket.handshake_end = 0;
  hop->request_size = socket.read - hop->link.position;
  TakeRequest(host, thread, socket, *hop);
}

void ReadWasControl(Host& host, Socket& socket) {
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop == nullptr || !hop->serving || hop->request >= Request::kPartial) return;
  // Under TLS with no frames inside, a request may precede it. A record may be read in two parts.
  constexpr int32_t kRecordHeader = 5;
  const bool asked = hop->request == Request::kGuessed && !(hop->flags & kHopSetUp) &&
                     Ahead(socket.read_begin, socket.control_end) > kRecordHeader;
  if (asked) return;
  hop->request = Request::kNone;
  hop->flags |= kHopSetUp;
  socket.handshake_end = socket.read;
  host.jobs.Find(hop->job)->link.ticket = 0;
}

void ReadEnd(Host& host, const Thread& thread, Object& object, const Event& event) {
  // A reset is not announced as an arrival.
  if (object.socket.finished == 0) object.socket.finished = host.now;
  object.socket.read_to_end |= event.value == 0 || event.value == -ECONNRESET;
  if (OpenHop* hop = host.hops.Find(object.socket.hop)) NoteListening(thread, *hop);
}

void EnterReply(Host& host, Thread& thread, Object& object) {
  Socket& socket = object.socket;
  socket.unanswered = 0;
  if (thread.link.inbox != 0) CheckInbox(host, thread);
  if (socket.framer != Framer::kTurns) return;
  if (!socket.waiting.empty()) return ReplyMultiplexed(host, thread, socket);
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr && IsPush(host, thread, object, *hop)) return;
  if (hop == nullptr || hop->closed) {  // A reply that comes too late still ends a worker's job.
    if (thread.link.replies && !thread.link.reads_requests) {
      CloseSlice(host, thread);
      thread.work.job = {};
    }
    return;
  }
  if (IsAside(host, object, *hop)) return;
  if (!hop->serving && hop->writer != thread.id && socket.framed == 0)
    NoteSecondReply(host, thread, socket, *hop);
  if (!socket.records) NoteFarewell(socket, *hop);
  NoteSpurt(host, socket, *hop);
  ClaimForReply(host, thread, *hop);
  StampReply(host, thread, *hop);
  socket.replied = host.now;
}

void ExitReply(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = object.socket;
  if (event.value > 0) socket.written = event.position + event.value;
  if ((event.value == -EPIPE || event.value == -ECONNRESET) && socket.finished == 0)
    socket.finished = host.now;
  // A body that the kernel encrypts passes no probe, so no frame will end it.
  if (socket.records && (event.syscall == SYS_sendfile || event.syscall == SYS_splice))
    socket.reply.delimited = false;
  if (socket.framer != Framer::kTurns) return;
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr && !hop->closed) {
    if (hop->writer == thread.id && thread.slept && hop->end >= thread.entered) {
      hop->end = std::max(hop->end, thread.sched.dispatched);
      MarkOutput(host, thread, *host.jobs.Find(hop->job));
    }
    if (hop->request < Request::kPartial) EndIfSubscription(host, socket, *hop, event.value);
    return;
  }
  if (event.value <= 0) return;
  if (socket.replied == 0) {
    // The server speaks first.
    Unmatch(host, Unmatched::kSetUp, thread.work.events);
    thread.work.before_call = {};
  } else if (hop == nullptr && socket.framed == 0 && !MayBeTlsAlert(event.value) &&
             !Multiplexed(host, socket)) {
    NoteUnasked(host, socket);
    if (!Pushes(socket)) NotePause(host, thread, host.now - socket.replied);
  }
}

void CloseInbound(Host& host, Thread& thread, Object& object) {
  Socket& socket = object.socket;
  const auto hang_up = [&](Ref<OpenHop> ref) {
    OpenHop* hop = host.hops.Find(ref);
    if (hop == nullptr || (hop->process != thread.info.process && socket.passed == 0)) return;
    if (PassesOn(host, thread, socket, *hop)) return;
    if (hop->serving || !socket.records) NoteFarewell(socket, *hop);
    const auto by_server = [&] { return !MayHaveGivenUp(host, thread, socket, *hop); };
    if (hop->streaming && BreaksOffReply(host, thread, socket, *hop, by_server()) && by_server())
      hop->status = Status::kFailed;
    // A reply goes on until its last byte has left.
    if (!hop->serving && IsSending(host, object)) return HangUp(host, *hop);
    if (!hop->serving || (hop->flags & kHopSetUp)) return CloseHop(host, *hop);
    if (hop->request < Request::kPartial &&
        (IsRemainder(host, socket, *hop) || WasGoodbye(host, socket, *hop)))
      return Discard(host, *hop);
    if (IsSurelyOwedAReply(*hop) && by_server()) hop->status = Status::kFailed;
    if (thread.link.replies && !thread.link.reads_requests && thread.syscall != SYS_exit_group) {
      // For a pool's worker, closing names the request as a reply does, unless it is only tidying.
      if (Job* job = host.jobs.Find(thread.work.job)) Extend(*job, Rule::kNoMark);
      ClaimForReply(host, thread, *hop);
      hop->flags |= kHopNoReply;
      return CloseHop(host, *hop);
    }
    HangUp(host, *hop);
  };
  hang_up(socket.hop);
  std::ranges::for_each(socket.waiting, hang_up);
  if (object.closed && HoldsRequest(host, socket) && !MayHaveShared(host, thread, socket.replied))
    DropUnread(host, thread, object);
  if (!ByMessage(socket)) return;
  for (const Exchange& exchange : socket.exchanges) hang_up(exchange.hop);
}

}  // namespace stitch::slice
