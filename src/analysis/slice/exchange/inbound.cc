#include "analysis/slice/exchange/inbound.h"

#include <algorithm>
#include <cerrno>

#include "analysis/graph/attendance.h"
#include "analysis/slice/exchange/ends.h"
#include "analysis/slice/exchange/feeds.h"
#include "analysis/slice/exchange/framed/messages.h"
#include "analysis/slice/exchange/framed/replies.h"
#include "analysis/slice/exchange/guessed/evidence.h"
#include "analysis/slice/exchange/guessed/handshake.h"
#include "analysis/slice/exchange/guessed/multiplex.h"
#include "analysis/slice/exchange/guessed/trickles.h"
#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/work/calls.h"
#include "trace/event/syscall.h"

namespace stitch::slice {
namespace {

// Some event loops make a socket pair of a TCP connection, and are woken by a byte written to it.
// That is a one-way stream, until a reply shows otherwise.
[[gnu::noinline]] void CheckForWakeUps(Host& host, const Thread& reader, Object& object) {
  if (object.info.kind != ObjectKind::kTcp || !IsNextDoor(object.info.remote, object.info.local))
    return;
  host.objects.ForEach([&](Object& other) {
    if (other.info.kind != ObjectKind::kTcp || other.info.accepted ||
        other.info.key != object.info.key)
      return;
    const Thread* writer = host.threads.Find(SocketOf(other).writer);
    if (writer == nullptr || writer->info.process != reader.info.process) return;
    if (OpenCall* call = LastCall(host, SocketOf(other))) {
      call->call.size = 0;
      EndWait(host, *call, call->call.start);
    }
    SocketOf(other).calls.clear();
    SocketOf(other).guesses.unanswered = SocketOf(object).guesses.unanswered = kOneWayTurns;
  });
}

// It was a request after all.
void OpenFirstByte(Host& host, Thread& thread, Object& object) {
  OpenHop& hop = OpenUnreadHop(host, thread, object, SocketOf(object).last_arrival);
  hop.link.position = 0;
  hop.request_size = 1;
}

// Whether the first bytes that are read from a connection came in a write of one.
bool BeginsWithALoneByte(const Socket& socket, const Event& read) {
  return !socket.has_read && socket.framed == 0 && socket.written == 0 &&
         !socket.arrivals.empty() && socket.arrivals[0].end == read.position + 1;
}

// Whether the read holds only TLS's goodbye, as the frame that follows it will tell.
bool ReadsGoodbye(const Host& host, const Event& read) {
  for (const Event& event : LookAhead(host)) {
    if (event.time > read.time) break;
    if (event.type == Type::kFrame && event.object == read.object && event.op == Op::kRead)
      return event.position == read.position && (event.flags & kFrameGoodbye);
  }
  return false;
}

}  // namespace

void ReadRequest(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = SocketOf(object);
  NoteWork(thread);
  NoteDrift(host, object, event, !socket.has_read);
  if (BeginsWithALoneByte(socket, event)) [[unlikely]]
    CheckForWakeUps(host, thread, object);
  if (socket.framer != Framer::kTurns) return ReadMessages(thread, socket, event);
  const bool framed = socket.framed != 0;
  if (!socket.has_read && event.position == 0 && socket.replied == 0 && !framed)
    socket.tls = Tls::kPossible;
  if (socket.tls == Tls::kPossible && socket.replied != 0) DetectHandshake(host, object, event);
  if (OpenHop* last = host.hops.Find(socket.hop)) {
    last->owed = false;
    if (last->alerted != 0 && !socket.arrivals.empty() &&
        !MayBeTlsAlert(socket.arrivals.back().end - socket.arrived)) [[unlikely]]
      TakeAlertForReply(host, *last);
    if (last->feed != 0) [[unlikely]]
      InterruptFeed(host, socket, *last);
  }
  // All that a client of TLS has left behind its request is its goodbye.
  const bool farewell = socket.tls == Tls::kYes && socket.phase == Phase::kPeerLeft && !framed &&
                        !Multiplexed(host, socket);
  if (!framed && !farewell && ReadMultiplexed(host, thread, object, event)) return;
  const Nanos before = socket.last_arrival;
  const Arrived arrived = Consume(socket, thread, event);
  if (socket.guesses.trickled) CheckTrickle(host, socket, before, arrived);
  if (!framed && socket.guesses.unanswered >= kOneWayTurns) return;

  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr && !hop->closed && IsPending(hop->receipt) &&
      (farewell || ReadsGoodbye(host, event))) [[unlikely]] {
    // A hop of its own would close this one before its receipt.
    host.jobs.Find(hop->job)->events += std::exchange(socket.events, {});
    return;
  }
  if (hop != nullptr && !framed && arrived.first > socket.replied &&
      hop->request_size < uint32_t{kSmallMessage} && IsRemainder(host, socket, *hop)) {
    Discard(host, *hop);
  }
  if (hop == nullptr || !(hop->serving || IsMoreOfRequest(host, socket, *hop)) || arrived.skipped ||
      hop->last_read <= host.last_gap || (!framed && WasOneWay(host, *hop, arrived))) {
    socket.guesses.may_resume |= socket.guesses.pushes == 0;
    if (hop != nullptr) CloseHop(host, *hop);
    hop = &OpenHopOn(host, thread, object, event.position, arrived.first);
    hop->attended = !framed && HasStayedWithClient(thread, socket.replied);
    if (arrived.skipped || (event.flags & kPositionUnsure)) hop->evidence = Evidence::kInferred;
    if (framed || Pushes(socket) || socket.phase == Phase::kSelfLeft)
      hop->request = Request::kExpected;
    // It is the rest of a request that has had its reply, unless a frame begins another.
    if (socket.mid_request && HasFrames(host, socket)) hop->flags |= kHopSetUp;
    if (Pushes(socket)) hop->doubts.Add(Doubt::kGuessedBounds);
  } else if (!framed && EndsAsStream(host, socket, *hop, event)) {
    return;
  } else if (socket.records && hop->request == Request::kWhole && ReadsGoodbye(host, event)) {
    // It is no part of the request, whose last arrival ends.cc goes by.
    if (hop->serving) socket.last_arrival = before;
    socket.control_end = hop->link.position;
    return TakeRequest(host, thread, socket, *hop);
  }
  // Input that still comes in on a connection older than the stream may have begun before that.
  if (!framed && socket.replied == 0 && hop->link.position != 0 &&
      host.now - hop->read > kPauseBetweenMessages)
    hop->doubts.Add(Doubt::kStartUnseen);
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
  const bool asked = hop->request == Request::kGuessed && !(hop->flags & kHopSetUp) &&
                     Ahead(socket.read_begin, socket.control_end) > kRecordHeader;
  if (asked) return;
  hop->request = Request::kNone;
  hop->flags |= kHopSetUp;
  socket.handshake_end = socket.read;
  ForgetInput(host, hop->job);
}

void ReadWasLost(Host& host, Thread& thread, Object& object) {
  Socket& socket = SocketOf(object);
  OpenHop* rest = host.hops.Find(socket.hop);
  const int32_t size = Ahead(socket.read, socket.control_end);
  if (rest == nullptr || !rest->serving || rest->request != Request::kNone || socket.records ||
      Ahead(socket.control_end, socket.read_begin) <= 0 || !MayBeRequest(socket, size))
    return;
  CloseHop(host, *rest);
  OpenHop& hop = OpenHopOn(host, thread, object, socket.control_end, socket.last_arrival);
  hop.request_size = size;
  hop.doubts.Add(Doubt::kFramesLost);
  socket.handshake_end = 0;
  TakeRequest(host, thread, socket, hop);
}

void EnterReply(Host& host, Thread& thread, Object& object) {
  Socket& socket = SocketOf(object);
  const bool one_way = std::exchange(socket.guesses.unanswered, 0) >= kOneWayTurns;
  NoteWriting(host, thread);
  if (socket.framer != Framer::kTurns) return;
  if (one_way && socket.read == 1 && socket.written == 0) [[unlikely]]
    OpenFirstByte(host, thread, object);
  if (!socket.guesses.waiting.empty()) return ReplyMultiplexed(host, thread, socket);
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr && hop->feed != 0) [[unlikely]] {
    NoteSpurt(host, socket, *hop);
    hop->end = socket.replied = host.now;
    return NoteLateReply(host, thread);
  }
  if (hop != nullptr && IsPush(host, thread, object, *hop)) return;
  // A server that speaks first has only just accepted the connection, and so has made no calls.
  if ((hop == nullptr || hop->closed) && (!socket.has_read || socket.last_arrival <= host.last_gap))
    NoteUnseenRequest(host, thread);
  if (hop == nullptr || hop->closed) return NoteLateReply(host, thread);
  // The framer takes all that follows a goodbye for session tickets.
  if (!hop->may_be_goodbye && IsAside(host, object, *hop)) return;
  if (socket.hello_end != 0 && WritesTickets(host, thread, socket, *hop)) [[unlikely]]
    return;
  if (!hop->serving && hop->writer != thread.id && socket.framed == 0)
    NoteSecondReply(host, thread, socket, *hop);
  if (!socket.records) NoteFarewell(socket, *hop);
  NoteSpurt(host, socket, *hop);
  if (hop->serving && PeerHasLeft(socket)) [[unlikely]]
    CheckIfLate(socket, *hop, thread, host.now);
  NoteReplying(host, thread, *hop);
  socket.guesses.only_set_up = hop->flags & kHopSetUp;
  socket.replied = host.now;
}

void ExitReply(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = SocketOf(object);
  if (event.value > 0) {
    socket.write_begin = event.position;
    socket.written = event.position + event.value;
  }
  const bool broken = event.value == -EPIPE || event.value == -ECONNRESET;
  if (broken) NotePeer(host, socket, Phase::kPeerLeft);
  // A body that the kernel encrypts passes no probe, so no frame will end it.
  if (socket.records && (event.syscall == sys::sendfile || event.syscall == sys::splice))
    socket.reply.delimited = false;
  if (socket.framer != Framer::kTurns) return;
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr && !hop->closed) {
    if (broken) NoteFarewell(socket, *hop);  // No frame will tell that this write was a goodbye.
    if (event.position == 0) socket.hello_end = socket.read;
    if ((hop->flags & kHopSetUp) && event.value > 0) [[unlikely]]
      NoteSetUpWrite(host, socket, *hop, event.value);
    if (hop->writer == thread.id && thread.slept && hop->end >= thread.entered) {
      hop->end = std::max(hop->end, thread.sched.dispatched);
      MarkOutput(host, thread, *host.jobs.Find(hop->job));
    }
    if (hop->request < Request::kPartial) CheckForFeed(host, socket, *hop, event.value);
    return;
  }
  if (event.value <= 0) return;
  if (socket.replied == 0) {
    // The server speaks first.
    LeaveOutGreeting(host, thread);
  } else if (hop == nullptr && socket.framed == 0 && !MayBeTlsAlert(event.value) &&
             !Multiplexed(host, socket)) {
    NoteLongPause(host.processes[thread.info.process], socket, event);
    NoteUnasked(host, socket);
    if (!Pushes(socket)) NotePause(host, thread, host.now - socket.replied);
  }
}

}  // namespace stitch::slice
