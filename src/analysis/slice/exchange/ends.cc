#include "analysis/slice/exchange/ends.h"

#include <cerrno>

#include "analysis/graph/attendance.h"
#include "analysis/slice/exchange/feeds.h"
#include "analysis/slice/exchange/framed/exchanges.h"
#include "analysis/slice/exchange/framed/replies.h"
#include "analysis/slice/exchange/guessed/evidence.h"
#include "analysis/slice/exchange/guessed/handshake.h"
#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/outbound.h"
#include "analysis/slice/exchange/survey.h"
#include "analysis/slice/exchange/unreported.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/link/one_way.h"
#include "analysis/slice/path/delays.h"
#include "analysis/slice/path/outages.h"
#include "trace/event/socket_state.h"

namespace stitch::slice {
namespace {

// Clients expect a kept connection to be closed now and then, and send their request again. If it
// has lost no more time than this, that is one request.
constexpr Nanos kLongestUnnoticed = 200 * kMillisecond;
constexpr size_t kMostDropped = 256;

void EndUnanswered(Host& host, Thread* closer, Socket& socket, OpenHop& hop, Closer first) {
  if (hop.flags & kHopSetUp) return CloseHop(host, hop);
  if (hop.request < Request::kPartial && NeededNoReply(host, socket, hop))
    return Discard(host, hop);
  if (hop.hung_up == 0) {
    hop.closer = LeftOnAlert(socket, hop) ? Closer::kUnseen : first;
    if (first == Closer::kServer && (IsSurelyOwedAReply(hop) || SeemsOwedAReply(host, socket, hop)))
      hop.status = Status::kFailed;
  }
  if (closer == nullptr || !ClaimForClose(host, *closer, hop)) return HangUp(host, hop);
  hop.flags |= kHopNoReply;
  CloseHop(host, hop);
}

// Whether the bytes that wait unread can only be a request, and their client waits for its reply.
bool HoldsRequest(const Host& host, const Socket& socket) {
  if (socket.arrivals.empty() || !IsClientsTurn(host, socket) || !TakesPlainTurns(host, socket) ||
      PeerHasLeft(socket) || socket.mid_request ||
      !MayBeRequest(socket, socket.arrivals.back().end - socket.read))
    return false;
  // With no frames, they may be the rest of a request that has just been refused.
  return !socket.has_read || HasFrames(host, socket) ||
         (socket.read == socket.arrived && host.now - socket.replied >= kAtOnce);
}

// Most clients that close only their own side do so as soon as they have asked. And nothing follows
// a server's goodbye, so what seemed one before a further write was a reply.
bool MayHaveGivenUp(const Socket& socket, const OpenHop& hop) {
  return socket.left - socket.last_arrival >= kAtOnce && !LeftOnAlert(socket, hop);
}

// What a change of state says of a reply that the client has not been seen to take.
Receipt ReceiptBy(const Socket& socket, const Event& event) {
  const bool tls = socket.tls == Tls::kYes;
  const uint32_t last_write = socket.written - socket.write_begin;
  const bool goodbye = tls && MayBeTlsAlert(last_write);
  switch (static_cast<SocketState>(event.flags)) {
    case SocketState::kTimedOut:
      return Receipt::kRejected;
    case SocketState::kAllReset:
      return tls && (!goodbye || event.position > last_write) ? Receipt::kRejected
                                                              : Receipt::kAwaited;
    case SocketState::kPeerReset:
      // A client that has read its reply resets the server's goodbye.
      return goodbye ? Receipt::kUndecided : Receipt::kRejected;
    case SocketState::kClosedAfter:
      // With its client's goodbye unread, the server resets the connection itself.
      return tls && MayBeTlsAlert(event.value) ? Receipt::kUndecided : Receipt::kAwaited;
    default:
      return Receipt::kAwaited;
  }
}

// The connection, whose client has closed its side, is about to change its state.
void TakeReceipt(Host& host, Object& object, const Event& event) {
  using enum SocketState;
  const auto state = static_cast<SocketState>(event.flags);
  Socket& socket = SocketOf(object);
  const Receipt told = ReceiptBy(socket, event);
  // The FIN of a client that closes is right behind its goodbye.
  const bool stayed = socket.phase == Phase::kAlerted && host.now - socket.left >= kAtOnce &&
                      (state == kPeerClosed || state == kShutDown || state == kClosed);
  const Nanos left = socket.left;
  ForEachHop(host, socket, [&](OpenHop& hop) {
    // Within one machine, a reply that has no reader is reset before its write returns.
    const bool taken = stayed || state == kDelivered ||
                       (socket.tls == Tls::kYes && IsNextDoor(hop.client, hop.server) &&
                        object.path.wrote >= std::max(hop.replied, left));
    if (hop.writer == 0 || hop.receipt == Receipt::kRejected ||
        (!taken && told == Receipt::kAwaited))
      return;
    const bool awaited = IsPending(hop.receipt);
    if (taken && awaited) hop.receipt = Receipt::kTaken;
    if (!taken && (awaited || (hop.replied >= left &&
                               (hop.closer == Closer::kClient || MayHaveGivenUp(socket, hop)))))
      hop.receipt = told;
    if (awaited && stayed) socket.left = host.now;
    if (awaited && !IsPending(hop.receipt) && object.closed && !IsSending(host, object))
      CloseHop(host, hop);
  });
}

// This end has sent its FIN or a reset.
void Leave(Host& host, Thread* closer, Object& object, const Event& event) {
  Socket& socket = SocketOf(object);
  const auto state = static_cast<SocketState>(event.flags);
  if (state == SocketState::kClosedAfter) NotePeer(host, socket, Phase::kPeerLeft);
  const bool first = !PeerHasLeft(socket);
  if (!object.info.accepted) return;  // A client may close its own side, and wait on.
  if (object.path.unsent != Reason::kNone) CloseWithUnsent(host, object, host.now);
  if (first) socket.phase = Phase::kSelfLeft;
  if (WroteUnseen(host, object, event.position)) return LoseSight(host, socket);
  StopReplying(host, closer, object, first ? Closer::kServer : Closer::kClient);
  if (state == SocketState::kShutDown) return;
  if (first && closer != nullptr && event.value > 0) DropUnread(host, *closer, object);
  object.closed = true;
}

}  // namespace

void CheckIfLate(const Socket& socket, OpenHop& hop, const Thread& writer, Nanos departure) {
  // A write that is slow on its CPU is dated only at its end. A FIN that answers it has waited for
  // the socket's lock, and is reported just before that.
  constexpr Nanos kRestOfAWrite = kMillisecond;
  const Nanos not_writing =
      std::max({departure - kRestOfAWrite, writer.sched.dispatched, writer.link.polled});
  if (!MayHaveGivenUp(socket, hop) || socket.left > departure ||
      (!socket.settled && socket.left > not_writing && socket.phase == Phase::kPeerLeft))
    return;
  hop.receipt = socket.settled ? Receipt::kRejected : Receipt::kAwaited;
  if (hop.closer != Closer::kNobody) hop.closer = Closer::kClient;
}

void NotePeer(Host& host, Socket& socket, Phase phase) {
  const bool news = socket.phase < Phase::kAlerted && phase >= Phase::kAlerted;
  if (news) ForEachHop(host, socket, [&](OpenHop& hop) { NoteLeavingInReply(host, socket, hop); });
  socket.phase = std::max(socket.phase, phase);
  if (!news) return;
  socket.left = host.now;
  ForEachHop(host, socket, [&](OpenHop& hop) {
    if (hop.feed != 0) {
      LeaveFeed(host, socket, hop);
    } else if (socket.passing.since != 0 && socket.surveyed != 0 && hop.serving) {
      // Its holder may never be seen to close.
      hop.closer = Closer::kClient;
      HangUp(host, hop);
    }
  });
}

void StopReplying(Host& host, Thread* closer, Object& object, Closer first) {
  Socket& socket = SocketOf(object);
  socket.passing = {};
  if (socket.tls == Tls::kYes &&
      (socket.said_goodbye || MayBeTlsAlert(socket.written - socket.write_begin)))
    NoteSpeaksTls(host, object);
  ForEachHop(host, socket, [&](OpenHop& hop) {
    if (hop.feed != 0) return CloseFeed(host, socket, hop);
    if (hop.serving || !socket.records) NoteFarewell(socket, hop);
    // After its goodbye, a server may wait for its client to close.
    const bool by_goodbye = hop.request >= Request::kPartial && ServerSaidGoodbye(socket);
    const Closer by = by_goodbye ? Closer::kServer : first;
    if (by_goodbye && hop.serving && hop.hung_up == 0)
      hop.end = std::max(object.path.wrote, hop.read);
    if (hop.serving) return EndUnanswered(host, closer, socket, hop, by);
    if (hop.streaming) EndReplyEarly(host, closer, socket, hop, by);
    // A reply goes on until its last byte has left.
    IsSending(host, object) || AwaitsReceipt(host, hop) ? HangUp(host, hop) : CloseHop(host, hop);
  });
}

void DropUnread(Host& host, Thread& closer, Object& object) {
  Socket& socket = SocketOf(object);
  if (!HoldsRequest(host, socket)) return;
  OpenHop& hop = OpenUnreadHop(host, closer, object, socket.arrivals[0].time);
  hop.request_size = socket.arrivals.back().end - socket.read;
  hop.request = Request::kWhole;
  hop.status = Status::kFailed;
  hop.closer = Closer::kServer;
  hop.unread = true;
  host.jobs.Find(hop.job)->events += std::exchange(socket.events, {});
  socket.arrivals.clear();
  if (socket.replied == 0 || host.now - hop.start >= kLongestUnnoticed) return CloseHop(host, hop);
  hop.flags |= kHopNoReply;
  hop.end = host.now;
  StopServing(host, hop);
  if (host.exchange.dropped.size() < kMostDropped) host.exchange.dropped.push_back(hop.self);
}

void NoteResending(Host& host, const Object& object, uint32_t size) {
  bool found = false;
  std::erase_if(host.exchange.dropped, [&](Ref<OpenHop> ref) {
    OpenHop* hop = host.hops.Find(ref);
    if (hop == nullptr) return true;
    if (found || hop->request_size != size || hop->server != object.info.local ||
        hop->client.address != object.info.remote.address)
      return false;
    hop->flags |= kHopSetUp;
    return found = true;
  });
}

void TakeState(Host& host, Thread& thread, Object& object, const Event& event) {
  host.exchange.has_states = true;
  Socket& socket = SocketOf(object);
  const auto state = static_cast<SocketState>(event.flags);
  if (PeerHasLeft(socket)) TakeReceipt(host, object, event);
  switch (state) {
    case SocketState::kListening:
    case SocketState::kNotListening:
    case SocketState::kConnected:
    case SocketState::kAbandoned:
    case SocketState::kDelivered:
    case SocketState::kAllReset:
      return;
    case SocketState::kRefused:
      NoteLostServer(host, object);
      return Refuse(host, socket, Reason::kNone);
    case SocketState::kUnanswered:
      return Refuse(host, socket, Reason::kNoAnswer);
    case SocketState::kPeerReset:
    case SocketState::kTimedOut:
      socket.settled = true;
      [[fallthrough]];
    case SocketState::kPeerClosed:
      return NotePeer(host, socket, Phase::kPeerLeft);
    case SocketState::kShutDown:
    case SocketState::kClosed:
    case SocketState::kClosedAfter:
      socket.settled = true;
      if (event.syscall != 0) thread.syscall = event.syscall;
      return Leave(host, thread.id != 0 ? &thread : nullptr, object, event);
    case SocketState::kAwaited:
    case SocketState::kUnread:
    case SocketState::kAnswered:
      return TakeSurvey(host, object, event);
  }
}

void ReadEnd(Host& host, Object& object, const Event& event) {
  Socket& socket = SocketOf(object);
  // A signal interrupted it. The kernel's own codes for a restart come after all others.
  constexpr int kFirstRestartCode = 512;
  if (event.value == -EINTR || event.value <= -kFirstRestartCode) return ReadNothing(host, socket);
  if (event.flags & kEndsReply) socket.reply.delimited = true;
  NotePeer(host, socket, Phase::kEndRead);
  if (!object.info.accepted) ReadServersEnd(host, socket, event.value);
}

void CloseDescriptor(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = SocketOf(object);
  if (!object.info.accepted) {
    object.closed = true;
    return CloseOutbound(host, thread, object);
  }
  if (!HasStates(host, object)) return GuessAtClose(host, thread, object, event);
  const OpenHop* hop = host.hops.Find(socket.hop);
  const bool own = (hop != nullptr ? hop->process : object.user) == thread.info.process;
  if (!socket.settled) {
    if (own) socket.passing.since = host.now;
  } else if ((own || socket.passing.since != 0) && !std::exchange(object.closed, true)) {
    StopReplying(host, &thread, object, PeerHasLeft(socket) ? Closer::kClient : Closer::kServer);
    DropUnread(host, thread, object);
  }
}

}  // namespace stitch::slice
