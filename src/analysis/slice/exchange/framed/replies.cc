#include "analysis/slice/exchange/framed/replies.h"

#include "analysis/slice/exchange/framed/exchanges.h"
#include "analysis/slice/exchange/gaps.h"
#include "analysis/slice/exchange/guessed/handshake.h"
#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/path/delays.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

// A download carries at least this much in this time, unless its client holds it back.
constexpr int32_t kLeastFlow = 1 << 12;
constexpr Nanos kLongestLull = 2 * kSecond;

bool IsOpenExchange(const Socket& socket, const OpenHop& hop) {
  return !socket.exchanges.empty() && socket.exchanges.back().hop == hop.self;
}

bool MayBeFeed(const OpenReply& reply) { return !reply.bounded && reply.lulls; }

// Null for a stream that may idle on purpose for all that its head says, as gRPC's do.
OpenReply* FindReply(Socket& socket, const OpenHop& hop) {
  if (hop.stream == 0) return &socket.reply;
  Exchange* exchange = FindExchange(socket, hop.stream);
  return exchange != nullptr && exchange->reply.delimited ? &exchange->reply : nullptr;
}

// Whether the write that is being entered is known to hold only set-up, pings or the like.
// With `plaintext`, a write that moves nothing or has the size of an alert or a key update is too.
bool WritesControl(const Host& host, const Object& object, bool plaintext) {
  constexpr int32_t kKeyUpdateSize = 27;
  const Event* exit = nullptr;
  for (const Event& event : LookAhead(host)) {
    if (exit != nullptr && event.time != exit->time) break;
    if (event.object != object.id || event.op != Op::kWrite) continue;
    if (exit != nullptr) {
      // The frame that tells of pushing follows the reply that allows it.
      return event.type == Type::kFrame && event.position == exit->position &&
             (event.flags & kFrameControl) &&
             FrameDetail::Unpack(event.syscall).framing != Framing::kPush;
    }
    if (event.type != Type::kExit) continue;
    if (plaintext &&
        (event.value < 0 || MayBeTlsAlert(event.value) || event.value == kKeyUpdateSize))
      return true;
    exit = &event;
  }
  return false;
}

}  // namespace

bool IsMoreOfRequest(const Host& host, const Socket& socket, const OpenHop& hop) {
  return !hop.closed && (hop.streaming || hop.request == Request::kPartial) &&
         HasFrames(host, socket) && IsOpenExchange(socket, hop);
}

bool IsAside(const Host& host, Object& object, const OpenHop& hop) {
  Socket& socket = SocketOf(object);
  if (hop.request == Request::kNone) return false;
  const bool framed = hop.request >= Request::kPartial && HasFrames(host, socket);
  // Inside TLS a reply's last frame comes before its writes, so only a later frame ends those.
  if (framed && (socket.records ? socket.aside : !hop.serving && socket.exchanges.empty()))
    return true;
  // Tickets look like data if one read had the handshake's end and the request. But no frame from
  // inside has told of them, as one will of the reply.
  const bool plaintext = framed && socket.records;
  if (plaintext && socket.tickets_due && IsOpenExchange(socket, hop) &&
      !socket.exchanges.back().replying)
    return true;
  // `100 Continue` and notifications may be written with a request in hand, and TLS's own records
  // at any time.
  const bool young = socket.tls == Tls::kYes && hop.link.position < kLongestHandshake;
  return (plaintext || young || ((framed || socket.records) && hop.serving)) &&
         !std::exchange(socket.announced, false) && WritesControl(host, object, plaintext);
}

void NoteAside(Host& host, Thread& thread, Object& object, const Event& frame) {
  Socket& socket = SocketOf(object);
  OpenHop* hop = host.hops.Find(socket.hop);
  if (!socket.exchanges.empty() && socket.exchanges.back().replying) {
    // TLS's goodbye is the close that ends the reply, or breaks it off.
    if (!(frame.flags & kFrameGoodbye) || hop == nullptr || !hop->streaming) return;
    if (socket.reply.by_close) {
      EndReplyEarly(host, &thread, socket, *hop, Closer::kNobody);
    } else if (ServerSaidGoodbye(socket) && hop->feed == 0) {
      NoteReplying(host, thread, *hop);
    }
    return;
  }
  if (Ahead(frame.position, socket.written) >= 0) {
    socket.aside = true;
    return;
  }
  // If its frame was too far ahead to be seen, it has passed for the start of the reply.
  if (hop == nullptr) return;
  if (hop->serving) {
    if ((frame.flags & kFrameGoodbye) && hop->request == Request::kGuessed && AsksForReply(*hop) &&
        hop->let_go == 0)
      hop->alerted = object.path.wrote;
    return;
  }
  if ((frame.flags & kFrameGoodbye) && hop->replied >= object.path.wrote)
    NoteFarewell(socket, *hop);
  if (!IsOpenExchange(socket, *hop)) return;
  hop->streaming = true;
  socket.reply = {.bounded = true, .delimited = true};
}

void BeginReply(const Host& host, Socket& socket, Exchange& exchange, const Event& frame) {
  const FrameDetail detail = FrameDetail::Unpack(frame.syscall);
  const bool of_store = IsOfAStore(detail.framing);
  const bool delimited = detail.bounded || detail.chunked || of_store;
  ReplyOf(socket, exchange) = {.bounded = detail.bounded || of_store,
                               .delimited = delimited,
                               .by_close = !delimited && detail.framing == Framing::kHttp1,
                               .position = socket.written,
                               .flowed = host.now};
}

void NoteMoreOfReply(Host& host, OpenReply& reply, const OpenHop& hop, const Event& frame) {
  // The head of a gRPC stream promises no end, but its method's earlier streams may.
  if (hop.stream != 0 && UsuallyEnds(host, hop)) {
    reply.delimited = true;
    reply.flowed = host.now;
  } else {
    reply.lulls |= frame.flags & kFrameMore;
  }
}

void NoteLeavingInReply(Host& host, Socket& socket, OpenHop& hop) {
  if (ServerSaidGoodbye(socket) || !IsStalled(host, hop)) return;
  OpenReply& reply = *FindReply(socket, hop);
  reply.stalled = reply.bounded || CallOut(host, hop) != nullptr;
  // The rest may still be written, and only TCP tells whether that had a reader.
  if (reply.stalled && hop.receipt == Receipt::kTaken)
    hop.receipt = socket.settled ? Receipt::kRejected : Receipt::kAwaited;
}

void EndReplyEarly(Host& host, Thread* thread, Socket& socket, OpenHop& hop, Closer first) {
  if (!HasFrames(host, socket)) return;
  const OpenReply* reply = FindReply(socket, hop);
  const bool by_server = first == Closer::kServer;
  if (hop.stream == 0 && !reply->delimited) {
    // A client that closed its own side before the reply began has not left.
    if (!reply->by_close || socket.left > hop.replied) return;
  } else {
    hop.closer = first;
    if (by_server) hop.status = Status::kFailed;
    if (first == Closer::kClient && reply != nullptr && reply->stalled)
      hop.receipt = Receipt::kRejected;
  }
  if (hop.stream == 0 && ServerSaidGoodbye(socket) && reply->delimited) return;  // It ended then.
  // Every stream has a last frame, but a feed's client may leave without it.
  if (hop.stream != 0 && !by_server && reply == nullptr) return NoteStreamsEnd(host, hop, false);
  if (hop.stream != 0 && !by_server && !reply->bounded &&
      (reply->lulls || host.now - hop.end < kStall || CallOut(host, hop) == nullptr)) {
    hop.end = hop.replied;
    NoteStreamsEnd(host, hop, false);
    return hop.doubts.Add(Doubt::kSubscription);
  }
  if (thread != nullptr && (hop.stream == 0 || (hop.handler == 0 && hop.writer == thread->id)))
    return NoteReplying(host, *thread, hop);
  // The thread tends all streams, and another owes this reply.
  if (hop.handler != 0) hop.writer = hop.handler;
  hop.end = host.now;
  if (thread != nullptr) StampReply(host, *thread, hop);
}

Rest RestOfReply(Host& host, const OpenHop& hop) {
  host.processes[hop.process].exchange.replying = host.now;
  const Rest by_age = host.now - hop.replied < kLongestMessage ? Rest::kDue : Rest::kFeed;
  Object* object = host.objects.Find(hop.socket);
  OpenReply* const found = object != nullptr ? FindReply(SocketOf(*object), hop) : nullptr;
  if (found == nullptr) return by_age;
  const Socket& socket = SocketOf(*object);
  OpenReply& reply = *found;
  if (!HasFrames(host, socket)) return ByMessage(socket) ? by_age : Rest::kUntold;
  if (reply.bounded) return Rest::kDue;
  if (socket.left > hop.end && !ByMessage(socket)) return Rest::kUntold;
  // A stream's connection carries others' bytes too.
  if (hop.stream == 0 &&
      (Ahead(socket.written, reply.position) >= kLeastFlow || IsHeldBack(host, hop))) {
    reply.position = socket.written;
    reply.flowed = host.now;
  }
  if (const OpenCall* call = IsStalled(host, hop) ? CallOut(host, hop) : nullptr) {
    if (reply.excuse == 0) reply.excuse = call->call.start;
    if (reply.excuse == call->call.start) reply.flowed = host.now;
  }
  reply.lulls |= host.now - reply.flowed > kLongestLull;
  return reply.lulls ? by_age : Rest::kDue;
}

Flow FlowOf(Host& host, const OpenHop& hop) {
  const Object* object = hop.stream == 0 ? host.objects.Find(hop.socket) : nullptr;
  if (object == nullptr) return {};
  const OpenReply& reply = SocketOf(*object).reply;
  return {Ahead(SocketOf(*object).written, reply.position) >= kLeastFlow ||
              reply.flowed - hop.replied >= kFilingPeriod,
          reply.bounded};
}

bool IsStalled(Host& host, const OpenHop& hop) {
  if (!hop.streaming || hop.closed || host.now - hop.end < kStall) return false;
  Object* object = host.objects.Find(hop.socket);
  const OpenReply* reply = object != nullptr ? FindReply(SocketOf(*object), hop) : nullptr;
  return reply != nullptr && HasFrames(host, SocketOf(*object)) &&
         !PeerHasLeft(SocketOf(*object)) && reply->delimited && !MayBeFeed(*reply) &&
         !IsHeldBack(host, hop);
}

bool HangsInReply(Host& host, const OpenHop& hop) {
  if (!IsStalled(host, hop)) return false;
  if (CallOut(host, hop) != nullptr) return true;
  // A server with no call out may be pacing its reply, or waiting for more from its client.
  const Thread* writer = host.threads.Find(hop.writer);
  return FindReply(SocketOf(*host.objects.Find(hop.socket)), hop)->bounded &&
         (writer == nullptr || !ListensTo(*writer, hop)) && hop.request != Request::kPartial &&
         host.now - std::max(hop.end, hop.last_read) >= kLongestMessage;
}

bool HangsOrIdles(Host& host, const OpenHop& hop) {
  if (hop.stream == 0 || !(hop.streaming || hop.feed != 0) || hop.closed ||
      hop.end != hop.replied || host.now - hop.end < kStall || !AsksForReply(hop))
    return false;
  Object* object = host.objects.Find(hop.socket);
  const Exchange* exchange =
      object != nullptr ? FindExchange(SocketOf(*object), hop.stream) : nullptr;
  return exchange != nullptr && !exchange->reply.delimited && !exchange->reply.lulls &&
         HasFrames(host, SocketOf(*object)) && !PeerHasLeft(SocketOf(*object)) &&
         CallOut(host, hop) != nullptr;
}

bool IsHeldBack(Host& host, const OpenHop& hop) {
  const Object* object = host.objects.Find(hop.socket);
  const Thread* writer = host.threads.Find(hop.writer);
  return (object != nullptr && IsSending(host, *object)) ||
         (writer != nullptr && writer->op == Op::kWrite && writer->object == hop.socket);
}

}  // namespace stitch::slice
