#include "analysis/slice/framing/replies.h"

#include "analysis/slice/framing/exchanges.h"
#include "analysis/slice/framing/inbound.h"
#include "analysis/slice/framing/socket.h"
#include "analysis/slice/link/claim.h"
#include "analysis/slice/link/reassign.h"
#include "analysis/slice/path/delays.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/window.h"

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
bool WritesControl(const Host& host, const Object& object) {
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
    if (event.type == Type::kExit) exit = &event;
  }
  return false;
}

}  // namespace

bool IsMoreOfRequest(const Host& host, const Socket& socket, const OpenHop& hop) {
  return !hop.closed && (hop.streaming || hop.request == Request::kPartial) &&
         HasFrames(host, socket) && IsOpenExchange(socket, hop);
}

bool IsAside(const Host& host, Object& object, const OpenHop& hop) {
  Socket& socket = object.socket;
  if (hop.request == Request::kNone) return false;
  const bool framed = hop.request >= Request::kPartial && HasFrames(host, socket);
  // Inside TLS a reply's last frame comes before its writes, so only a later frame ends those.
  if (framed && (socket.records ? socket.aside : !hop.serving && socket.exchanges.empty()))
    return true;
  // Session tickets, `100 Continue` and notifications may be written with a request in hand.
  const bool young = socket.tls == Tls::kYes && hop.link.position < kLongestHandshake;
  return (young || (framed && hop.serving)) && !std::exchange(socket.announced, false) &&
         WritesControl(host, object);
}

void NoteAside(Host& host, Object& object, const Event& frame) {
  Socket& socket = object.socket;
  if (!socket.exchanges.empty() && socket.exchanges.back().replying) return;
  if (Ahead(frame.position, socket.written) >= 0) {
    socket.aside = true;
    return;
  }
  // If its frame was too far ahead to be seen, it has passed for the start of the reply.
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop == nullptr || hop->serving) return;
  if ((frame.flags & kFrameGoodbye) && hop->replied >= object.path.wrote)
    NoteFarewell(socket, *hop);
  if (!IsOpenExchange(socket, *hop)) return;
  hop->streaming = true;
  socket.reply = {.bounded = true, .delimited = true};
}

void BeginReply(const Host& host, Socket& socket, Exchange& exchange, const Event& frame) {
  const FrameDetail detail = FrameDetail::Unpack(frame.syscall);
  const bool of_store = detail.framing == Framing::kPostgres || detail.framing == Framing::kRedis;
  ReplyOf(socket, exchange) = {.bounded = detail.bounded || of_store,
                               .position = socket.written,
                               .flowed = host.now,
                               .delimited = detail.bounded || detail.chunked || of_store};
}

bool BreaksOffReply(Host& host, Thread& thread, Socket& socket, OpenHop& hop, bool by_server) {
  if (!hop.streaming || hop.closed || !HasFrames(host, socket)) return false;
  const OpenReply* reply = FindReply(socket, hop);
  // Every stream has a last frame, but a feed's client may leave without it.
  if (hop.stream == 0 ? !reply->delimited : !by_server && reply == nullptr) return false;
  if (hop.stream != 0 && !by_server && !reply->bounded &&
      (reply->lulls || host.now - hop.end < kStall || CallOut(host, hop) == nullptr)) {
    hop.end = hop.replied;
    return false;
  }
  if (hop.stream == 0 || (hop.handler == 0 && hop.writer == thread.id)) {
    ClaimForReply(host, thread, hop);
  } else {
    // The thread tends all streams, and another owes this reply.
    if (hop.handler != 0) hop.writer = hop.handler;
    hop.end = host.now;
  }
  StampReply(host, thread, hop);
  return true;
}

void EndReplyByClose(Host& host, Thread& thread, const Socket& socket) {
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop == nullptr || !hop->streaming || hop->closed || hop->process != thread.info.process ||
      socket.finished > hop->replied || !HasFrames(host, socket))
    return;
  ClaimForReply(host, thread, *hop);
  StampReply(host, thread, *hop);
}

Rest RestOfReply(Host& host, const OpenHop& hop) {
  host.processes[hop.process].replying = host.now;
  const Rest by_age = host.now - hop.replied < kLongestMessage ? Rest::kDue : Rest::kEndless;
  Object* object = host.objects.Find(hop.socket);
  OpenReply* const found = object != nullptr ? FindReply(object->socket, hop) : nullptr;
  if (found == nullptr) return by_age;
  const Socket& socket = object->socket;
  OpenReply& reply = *found;
  if (!HasFrames(host, socket)) return ByMessage(socket) ? by_age : Rest::kUntold;
  if (reply.bounded) return Rest::kDue;
  if (socket.finished > hop.end && !ByMessage(socket)) return Rest::kUntold;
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

bool HasItsOwnPace(Host& host, const Thread& thread, const OpenHop& hop) {
  const Object* object = hop.stream == 0 ? host.objects.Find(hop.socket) : nullptr;
  if (object == nullptr) return false;
  const OpenReply& reply = object->socket.reply;
  const bool flows = Ahead(object->socket.written, reply.position) >= kLeastFlow ||
                     reply.flowed - hop.replied >= kFilingPeriod;
  return flows && (reply.bounded || thread.link.rang);
}

bool IsStalled(Host& host, const OpenHop& hop) {
  if (!hop.streaming || hop.closed || host.now - hop.end < kStall) return false;
  Object* object = host.objects.Find(hop.socket);
  const OpenReply* reply = object != nullptr ? FindReply(object->socket, hop) : nullptr;
  return reply != nullptr && HasFrames(host, object->socket) && object->socket.finished == 0 &&
         reply->delimited && !MayBeFeed(*reply) && !IsHeldBack(host, hop);
}

bool HangsInReply(Host& host, const OpenHop& hop) {
  return IsStalled(host, hop) && (FindReply(host.objects.Find(hop.socket)->socket, hop)->bounded ||
                                  CallOut(host, hop) != nullptr);
}

const OpenCall* CallOut(const Host& host, const OpenHop& hop) {
  thread_local std::vector<Job*> tree;
  CollectTree(host, *host.jobs.Find(hop.job), tree);
  for (const Job* job : tree) {
    if (job->waiting == 0) continue;
    for (const Ref<OpenCall> ref : job->calls) {
      const OpenCall* call = host.calls.Find(ref);
      if (call->call.end == 0 && !call->incidental && !call->carries_on) return call;
    }
  }
  return nullptr;
}

bool IsHeldBack(Host& host, const OpenHop& hop) {
  const Object* object = host.objects.Find(hop.socket);
  const Thread* writer = host.threads.Find(hop.writer);
  return (object != nullptr && IsSending(host, *object)) ||
         (writer != nullptr && writer->op == Op::kWrite && writer->object == hop.socket);
}

}  // namespace stitch::slice
