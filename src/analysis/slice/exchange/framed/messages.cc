#include "analysis/slice/exchange/framed/messages.h"

#include <algorithm>

#include "analysis/slice/exchange/ends.h"
#include "analysis/slice/exchange/feeds.h"
#include "analysis/slice/exchange/framed/exchanges.h"
#include "analysis/slice/exchange/framed/replies.h"
#include "analysis/slice/exchange/inbound.h"
#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/outbound.h"
#include "analysis/slice/exchange/reuse.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxUnframed = 128;

// When the byte of a frame that was read reached the socket.
Nanos ArrivalOf(Socket& socket, const Event& frame) {
  auto& arrivals = socket.unframed;
  const auto holds = [&](const Arrival& one) { return Ahead(one.end, frame.position) > 0; };
  arrivals.erase(arrivals.begin(), std::ranges::find_if(arrivals, holds));
  return arrivals.empty() ? socket.last_arrival : arrivals.front().time;
}

// When a frame was written. Those inside TLS are reported before their write, and others after.
Nanos DepartureOf(const Host& host, const Thread& thread, const Event& frame) {
  return frame.flags & kFrameInTls ? host.now : thread.entered;
}

// Frames in one TLS record have one position, but each hop and call needs its own.
uint32_t PlaceAfterLast(Socket& socket, uint32_t position) {
  constexpr int32_t kMostShared = 1 << 14;
  const int32_t lead = Ahead(socket.unplaced, position);
  if (lead > 0 && lead < kMostShared) position = socket.unplaced;
  socket.unplaced = position + 1;
  return position;
}

// The size of the message that the frame begins, up to the next one or to `end`.
uint32_t SizeOf(const Host& host, const Event& frame, uint32_t end) {
  for (const Event& event : LookAhead(host).subspan(1)) {
    if (event.type != Type::kFrame && event.type != Type::kNote && event.type != Type::kCode) break;
    if (event.type == Type::kFrame && event.object == frame.object &&
        (event.flags & kFrameBegins)) {
      end = event.position;
      break;
    }
  }
  return std::max(Ahead(end, frame.position), 1);
}

[[gnu::always_inline]] inline OpenHop& BeginRequest(Host& host, Thread& thread, Object& object,
                                                    const Event& frame) {
  Socket& socket = SocketOf(object);
  // The read that brought it may have opened a hop, if the connection was still taking turns.
  OpenHop* hop = host.hops.Find(socket.hop);
  const bool opened = hop != nullptr && hop->serving && hop->request < Request::kPartial;
  if (hop != nullptr && hop->serving && !opened && frame.value == 0)
    hop->request_size = std::max(Ahead(frame.position, hop->link.position), 1);
  const bool first = socket.unplaced == 0;
  const uint32_t position = PlaceAfterLast(socket, frame.position);
  if (!opened) {
    if (hop != nullptr && !ByMessage(socket)) CloseHop(host, *hop);
    hop = &OpenHopOn(host, thread, object, position, ArrivalOf(socket, frame));
  } else if (ByMessage(socket) || (hop->flags & kHopSetUp)) {
    if (hop->link.position != position) hop->start = ArrivalOf(socket, frame);
    hop->link.position = position;
  } else if (!(frame.flags & kFrameInTls) && Ahead(position, socket.read_begin) >= 0 &&
             Ahead(socket.read_begin, hop->link.position) > 0) {
    // Earlier reads had bytes of no request.
    hop->start = socket.last_arrival;
    hop->link.position = position;
    hop->request_size = socket.read - position;
  } else if (const int32_t skipped = Ahead(position, hop->link.position);
             (frame.flags & kFrameInTls) && skipped > 0 && Ahead(socket.read, position) > 0) {
    // The same read had the end of the handshake, which another request may have made.
    hop->link.position = position;
    hop->request_size = socket.read - position;
  }
  socket.tickets_due = first && Ahead(position, socket.control_end) > 0;
  hop->flags &= ~kHopSetUp;
  hop->may_be_goodbye = false;
  for (const Doubt doubt : {Doubt::kUnsplit, Doubt::kFramesLost, Doubt::kGuessedBounds})
    hop->doubts.Remove(doubt);
  if (!InStep(socket)) hop->doubts.Add(Doubt::kOutOfStep);
  hop->request = Request::kPartial;
  hop->stream = frame.value;
  if ((frame.flags & kFrameInTls) && ByMessage(socket)) {
    hop->link.stream = frame.value;
    // With no stream, it meets its call by a position that is only near.
    if (frame.value == 0) hop->evidence = Evidence::kInferred;
  }
  socket.handshake_end = 0;
  if (ByMessage(socket) || !opened) hop->request_size = SizeOf(host, frame, socket.read);
  socket.guesses.waiting.clear();
  AddExchange(host, object, frame.value).hop = hop->self;
  if (!opened || ByMessage(socket)) TakeRequest(host, thread, socket, *hop);
  return *hop;
}

// Gives a call its bytes, and takes them from the call before.
void PlaceCall(Host& host, Object& object, OpenCall* call, const Event& frame) {
  Socket& socket = SocketOf(object);
  // The first call of a write has what precedes it there.
  const bool first = !(frame.flags & kFrameInTls) &&
                     Ahead(socket.unplaced, socket.write_begin) <= 0 &&
                     Ahead(frame.position, socket.write_begin) > 0;
  const uint32_t position = PlaceAfterLast(socket, first ? socket.write_begin : frame.position);
  for (const Ref<OpenCall> ref : socket.calls) {
    OpenCall* earlier = host.calls.Find(ref);
    if (earlier == nullptr || earlier == call || earlier->call.size == 0) continue;
    const int32_t room = Ahead(position, earlier->call.link.position);
    earlier->call.size = std::min<uint32_t>(earlier->call.size, std::max(room, 1));
  }
  socket.calls.clear();
  if (call == nullptr) return;
  socket.calls.push_back(call->self);
  call->call.link = {object.info.key, position};
  call->drift = socket.drift;
  call->call.size = std::max(Ahead(socket.written, position), 1);
  if (frame.flags & kFrameInTls) call->call.link.stream = frame.value;
  call->call.server = object.info.remote;
  if (std::exchange(call->set_up, false)) call->logged_in = frame.time;
  call->shared = !InStep(socket);
}

OpenCall* CallForMessage(Host& host, Thread& thread, Object& object, const Event& frame) {
  // The write may have begun a call, if the connection was still taking turns or being set up.
  OpenCall* last = LastCall(host, SocketOf(object));
  if (last != nullptr && !last->framed) {
    if (last->call.end == 0 && !last->set_up && last->call.start >= thread.entered) return last;
    if (OnlySetsUp(*last) && MayContinueSetUp(host, thread, *last)) {
      NoteMoreOfCall(host, thread, *last);
      return last;
    }
    EndWait(host, *last, last->call.end != 0 ? last->call.end : host.now);
  }
  const uint32_t size =
      frame.flags & kFrameInTls ? 0 : SizeOf(host, frame, SocketOf(object).written);
  Job* job = JobForCall(host, thread, {object, static_cast<uint32_t>(frame.value), size, true});
  if (job == nullptr) return nullptr;
  return &BeginCall(host, thread, object, *job, DepartureOf(host, thread, frame));
}

void NoteAsked(Host& host, Exchange& exchange, const Event& frame) {
  if (!(frame.flags & kFrameEnds)) return;
  exchange.asked = true;
  exchange.incidental = FrameDetail::Unpack(frame.syscall).incidental;
  if (OpenCall* call = host.calls.Find(exchange.call)) call->incidental = exchange.incidental;
}

// The server is going away, and says that it has not begun on the stream. Clients send it again.
bool IsRefusal(const Event& frame) {
  return (frame.flags & kFrameReset) && (frame.flags & kFrameGoodbye);
}

// Only the frame that begins a reply need have the number of a success.
void NoteSuccess(Protocol& protocol, Status status, const Event& frame) {
  const uint16_t success = FrameDetail::Unpack(frame.syscall).success;
  if (success != 0 || status > Status::kOk) protocol.success = success;
}

// The client wants no more of the exchange.
void Cancel(Host& host, Thread& thread, Socket& socket, Exchange& exchange) {
  OpenHop* hop = host.hops.Find(exchange.hop);
  if (hop != nullptr && !hop->closed) {
    NoteLeavingInReply(host, socket, *hop);
    if (hop->streaming) EndReplyEarly(host, &thread, socket, *hop, Closer::kClient);
    if (hop->hung_up == 0) hop->closer = Closer::kClient;
    hop->feed != 0 ? CloseHop(host, *hop) : HangUp(host, *hop);
  }
  RemoveExchange(socket, exchange);
}

bool IsBeingWritten(Host& host, const Object& object) {
  const Thread* writer = host.threads.Find(SocketOf(object).writer);
  return writer != nullptr && writer->op == Op::kWrite && writer->object == object.id;
}

}  // namespace

void ReadRequestFrame(Host& host, Thread& thread, Object& object, const Event& frame) {
  Socket& socket = SocketOf(object);
  const bool begins = frame.flags & kFrameBegins;
  socket.mid_request = !(frame.flags & kFrameEnds);
  const Code code = frame.flags & kFrameReset ? std::exchange(socket.code, 0) : 0;
  // It has had its reply before it was read.
  if (frame.position == 0 && socket.replied != 0 && !ByMessage(socket) && !socket.records)
      [[unlikely]]
    return ReadWasControl(host, socket);
  Exchange* exchange = begins ? nullptr : ExchangeOfRequest(socket, frame);
  OpenHop* hop = begins                ? &BeginRequest(host, thread, object, frame)
                 : exchange != nullptr ? host.hops.Find(exchange->hop)
                                       : nullptr;
  if ((frame.flags & kFrameReset) && exchange != nullptr) {
    if (code != 0 && hop != nullptr && !hop->closed && !exchange->replying) hop->code = code;
    return Cancel(host, thread, socket, *exchange);
  }
  // It is the rest of a request that has had its reply.
  if (exchange == nullptr && !begins && !ByMessage(socket)) {
    ReadWasControl(host, socket);
    if (!socket.mid_request && !socket.records) socket.control_end = frame.position + 1;
    return;
  }
  if (hop == nullptr) return;
  if (frame.flags & kFrameEnds) hop->request = Request::kWhole;
  if (!begins && hop->serving && ByMessage(socket)) TakeRequest(host, thread, socket, *hop);
  if (FrameDetail::Unpack(frame.syscall).incidental) hop->flags |= kHopSetUp;
}

void WriteReplyFrame(Host& host, Thread& thread, Object& object, const Event& frame) {
  Socket& socket = SocketOf(object);
  socket.aside = false;
  const Code code = std::exchange(socket.code, 0);
  Exchange* exchange = ExchangeOfReply(socket, frame);
  if (exchange == nullptr) return;
  const Status status =
      frame.flags & kFrameReset ? Status::kFailed : FrameDetail::Unpack(frame.syscall).status;
  // Some servers end each open stream with an error as soon as they know that its client has left.
  // It may still be their own, so the status is not known.
  constexpr Nanos kAsSoonAs = 250 * kMillisecond;
  OpenHop* hop = host.hops.Find(exchange->hop);
  if (socket.phase == Phase::kEndRead && host.now - socket.left < kAsSoonAs && frame.value != 0 &&
      status == Status::kFailed && !IsRefusal(frame)) {
    if (hop != nullptr && hop->status == Status::kOk) hop->status = Status::kUnknown;
    return Cancel(host, thread, socket, *exchange);
  }
  const Nanos time = DepartureOf(host, thread, frame);
  // It answers a request that is older than the frames.
  if (frame.value == 0 && hop != nullptr && hop->serving && hop->read > time && !exchange->replying)
    return;
  const bool ends = frame.flags & (kFrameEnds | kFrameReset);
  exchange->replying = true;
  if (ends) RemoveExchange(socket, *exchange);
  if (hop == nullptr || hop->closed) return;
  if (IsRefusal(frame) && hop->serving && host.jobs.Find(hop->job)->children.empty()) {
    hop->request = Request::kNone;
    return CloseHop(host, *hop);
  }
  if (status != Status::kUnknown) hop->status = status;
  NoteSuccess(hop->protocol, status, frame);
  if (code != 0) hop->code = code;
  if (FrameDetail::Unpack(frame.syscall).incidental) hop->flags |= kHopSetUp;
  if (frame.flags & kFrameReset) hop->closer = Closer::kServer;
  if (hop->feed != 0) [[unlikely]] {
    hop->end = time;
    if (ends) FinishFeed(host, *hop);
    return;
  }
  if (hop->request == Request::kExpected) hop->request = Request::kWhole;  // It was passed on.
  hop->streaming = !ends;
  if ((frame.flags & kFrameBegins) && !ends) {
    BeginReply(host, socket, *exchange, frame);
    host.processes[hop->process].exchange.replying = host.now;
  }
  if (!ends) NoteMoreOfReply(host, ReplyOf(socket, *exchange), *hop, frame);
  if (!ByMessage(socket)) {
    // The hop must not fall quiet between a frame inside TLS and its write.
    if ((frame.flags & kFrameInTls) && !hop->serving) hop->end = time;
    if (frame.flags & kFrameBegins) hop->replied = hop->serving ? time : hop->end;
    return;
  }
  const bool first = hop->serving;
  if (ends && !first) NoteStreamsEnd(host, *hop, true);
  if (hop->serving && PeerHasLeft(socket)) [[unlikely]]
    CheckIfLate(socket, *hop, thread, time);
  ClaimForReply(host, thread, *hop);
  const bool blocked = thread.slept && !(frame.flags & kFrameInTls);
  hop->end = std::max({time, blocked ? thread.sched.dispatched : 0, hop->last_read});
  if (first) hop->replied = hop->end;
  StampReply(host, thread, *hop);
  if (ends && !(frame.flags & kFrameInTls)) NoteReply(host, object, *hop, hop->end);
  socket.replied = host.now;
  // A server that makes no calls has no doubts to settle, and may have very many such hops.
  if (ends && host.calls.size() == 0) CloseHop(host, *hop);
}

void WriteCallFrame(Host& host, Thread& thread, Object& object, const Event& frame) {
  Socket& socket = SocketOf(object);
  if (!(frame.flags & kFrameBegins)) {
    Exchange* exchange = ExchangeOfRequest(socket, frame);
    if (exchange == nullptr) return;
    NoteAsked(host, *exchange, frame);
    if (!(frame.flags & kFrameReset)) return;
    OpenCall* call = host.calls.Find(exchange->call);
    const Nanos head = exchange->reply.flowed;
    RemoveExchange(socket, *exchange);
    if (call != nullptr)
      CancelCall(host, thread, object, *call, DepartureOf(host, thread, frame), head);
    return;
  }
  OpenCall* call = nullptr;
  if (ByMessage(socket)) {
    call = CallForMessage(host, thread, object, frame);
    PlaceCall(host, object, call, frame);
    if (call != nullptr) {
      call->call.sent = DepartureOf(host, thread, frame);
      call->has_rival = HasRival(host, object, call->call.link.position, call->call.sent);
    }
  } else if (!(frame.flags & kFrameInTls)) {
    call = LastCall(host, socket);
    socket.unplaced = frame.position + 1;
  }
  Exchange* early = FindExchange(socket, frame.value);
  if (early != nullptr && early->overtaken == 0) early = nullptr;
  Exchange& exchange = early != nullptr ? *early : AddExchange(host, object, frame.value);
  const Nanos answered = std::exchange(exchange.overtaken, 0);
  if (call != nullptr) {
    call->framed = true;
    exchange.call = call->self;
    call->call.status = exchange.status;
    call->call.code = exchange.code;
    if (answered != 0 && ByMessage(socket)) {
      call->call.answered = true;
      EndWait(host, *call, answered);
    }
  }
  NoteAsked(host, exchange, frame);
  if (exchange.over) RemoveExchange(socket, exchange);
}

void ReadAnswerFrame(Host& host, Thread& thread, Object& object, const Event& frame) {
  Socket& socket = SocketOf(object);
  const bool ends = frame.flags & (kFrameEnds | kFrameReset);
  const Nanos time = ArrivalOf(socket, frame);
  const Code code = std::exchange(socket.code, 0);
  const Status status = FrameDetail::Unpack(frame.syscall).status;
  Exchange* exchange = ExchangeOfReply(socket, frame);
  if (exchange == nullptr) {
    if (!(frame.flags & kFrameBegins) || !IsBeingWritten(host, object)) return;
    exchange = &AddExchange(host, object, frame.value);
    exchange->overtaken = time;
  }
  exchange->replying = true;
  socket.glimpsed = false;
  socket.first_answer = false;  // No control frame that follows can take this one back.
  if ((frame.flags & kFrameBegins) && !ends) BeginReply(host, socket, *exchange, frame);
  if (exchange->overtaken != 0) {
    exchange->overtaken = std::max<Nanos>(time, 1);
    exchange->over = ends;
    exchange->status = std::max(exchange->status, status);
    if (code != 0) exchange->code = code;
    return;
  }
  OpenCall* call = host.calls.Find(exchange->call);
  if (ends) RemoveExchange(socket, *exchange);
  if (call != nullptr && IsRefusal(frame)) call->call.server = {};  // So no hop is missed there.
  if (call == nullptr) return;
  if (status != Status::kUnknown) call->call.status = status;
  NoteSuccess(call->protocol, status, frame);
  if (code != 0) call->call.code = code;
  call->incidental |= FrameDetail::Unpack(frame.syscall).incidental;
  ExpectNoMore(*call);
  if ((frame.flags & kFrameReset) && !IsRefusal(frame)) {
    call->sequel = Sequel::kDue;
    NoteCloser(*call, Closer::kServer);
  }
  if (!ends) {
    const OpenReply& reply = ReplyOf(socket, *exchange);
    call->unfinished = reply.delimited;
    call->sequel =
        reply.delimited || reply.bounded || ByMessage(socket) ? Sequel::kDue : Sequel::kUntilClose;
  }
  if (!ByMessage(socket)) return;
  // The rest of a long answer does not keep a call that its request has done with.
  if (call->call.answered && !IsUnderWay(host, *call) &&
      HopOf(host, *host.jobs.Find(call->job))->feed == 0)
    return;
  call->call.answered = true;
  TakeAnswer(
      host, thread, object, *call,
      ends && frame.value == 0 && !(frame.flags & kFrameBegins) ? socket.last_arrival : time);
}

void TakeWholeTurn(Host& host, Thread& thread, Object& object, const Event& frame) {
  Socket& socket = SocketOf(object);
  socket.tls = Tls::kNo;
  socket.records = false;
  socket.protocol = {FrameDetail::Unpack(frame.syscall).framing};
  socket.framed = host.now;
  socket.guesses.overlapped = 0;
  // With these known, the compiler leaves out all that is for other frames.
  socket.framer = Framer::kTurns;
  const Event whole = WholeFrameOf(frame, frame.syscall);
  [[clang::always_inline]] if (object.info.accepted) {
    frame.op == Op::kRead ? ReadRequestFrame(host, thread, object, whole)
                          : WriteReplyFrame(host, thread, object, whole);
  } else {
    frame.op == Op::kRead ? ReadAnswerFrame(host, thread, object, whole)
                          : WriteCallFrame(host, thread, object, whole);
  }
}

void ReadMessages(const Thread& thread, Socket& socket, const Event& read) {
  auto& unframed = socket.unframed;
  if (unframed.size() > kMaxUnframed) unframed.erase(unframed.begin(), unframed.end() - 1);
  const uint32_t end = read.position + read.value;
  for (const Arrival& arrival : socket.arrivals) {
    if (Ahead(arrival.end, end) >= 0) break;
    if (Ahead(arrival.end, read.position) > 0) unframed.push_back(arrival);
  }
  unframed.push_back({Consume(socket, thread, read).last, end});
}

void StretchLastCall(Host& host, Socket& socket, uint32_t end) {
  OpenCall* last = LastCall(host, socket);
  if (last == nullptr || !last->framed || socket.framed <= host.last_gap) return;
  last->call.size = std::max<int64_t>(last->call.size, Ahead(end, last->call.link.position));
}

// The write may begin another call, as its frames will tell. So it goes only to a call that is sure
// to hear of them: one that is over may be filed first, with the next call's callee as its own.
void WroteMessages(Host& host, Socket& socket) {
  const OpenCall* last = LastCall(host, socket);
  if (last == nullptr) return;
  const bool frames_came_first = socket.tls == Tls::kYes;
  if (frames_came_first || (last->call.end == 0 && LiveJob(host, last->job) != nullptr))
    StretchLastCall(host, socket, socket.written);
}

}  // namespace stitch::slice
