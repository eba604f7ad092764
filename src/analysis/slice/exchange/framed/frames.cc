#include "analysis/slice/exchange/framed/frames.h"

#include <algorithm>

#include "analysis/slice/exchange/ends.h"
#include "analysis/slice/exchange/framed/exchanges.h"
#include "analysis/slice/exchange/framed/messages.h"
#include "analysis/slice/exchange/framed/replies.h"
#include "analysis/slice/exchange/guessed/handshake.h"
#include "analysis/slice/exchange/inbound.h"
#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/lookups.h"
#include "analysis/slice/exchange/outbound.h"
#include "analysis/slice/exchange/set_up.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/notes.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxTraces = 1 << 16;

// Whether a request that begins now shows that the connection does not take turns.
bool Overlaps(const Host& host, const Object& object) {
  const auto open = [&](const Exchange& exchange) {
    if (!object.info.accepted) return exchange.overtaken == 0;
    // A reply's frames are due until its write has returned.
    const OpenHop* hop = host.hops.Find(exchange.hop);
    return exchange.replying || (hop != nullptr && hop->serving);
  };
  return std::ranges::any_of(SocketOf(object).exchanges, open);
}

// Of the last read, which held no message. An alert may come alone, or in one packet with a GOAWAY.
bool EndsInAlert(const Socket& socket) {
  constexpr uint32_t kGoawayOverAlert = 17 - 2;
  uint32_t size = socket.read - socket.read_begin;
  if (socket.unframed.size() > 1)
    size = std::min(size, socket.read - socket.unframed.end()[-2].end);
  return MayBeTlsAlert(size) || (size % 2 == 1 && MayBeTlsAlert((size - kGoawayOverAlert) / 2));
}

// An alert of TLS says that a client of HTTP has left, though its FIN may never be read. A GOAWAY
// does not.
void TakeGoodbye(Host& host, Socket& socket, Framing framing) {
  if (framing != Framing::kHttp1 && framing != Framing::kHttp2) return;
  const bool alert = framing == Framing::kHttp1 || (socket.records && EndsInAlert(socket));
  socket.said_goodbye |= alert;
  NotePeer(host, socket, alert ? Phase::kAlerted : Phase::kGoingAway);
}

// An alert's frame follows its write. That of a GOAWAY, which is plaintext, comes before.
void TakeOwnGoodbye(const Thread& writer, Socket& socket, const Event& frame) {
  // A client on the same machine may have answered it before the write returns.
  const bool first = !PeerHasLeft(socket) || socket.left > writer.entered;
  if (socket.records && first && Ahead(socket.written, frame.position) > 0)
    socket.goodbye_end = socket.written;
}

void TakeControl(Host& host, Thread& thread, Object& object, const Event& frame) {
  if ((frame.flags & kFrameGoodbye) && object.info.accepted) {
    frame.op == Op::kRead
        ? TakeGoodbye(host, SocketOf(object), FrameDetail::Unpack(frame.syscall).framing)
        : TakeOwnGoodbye(thread, SocketOf(object), frame);
  }
  if (SocketOf(object).framer != Framer::kTurns) return;
  if ((frame.flags & kFrameGoodbye) && !std::exchange(SocketOf(object).guesses.notices, true))
    SocketOf(object).guesses.overlapped = 0;
  if (object.info.accepted) {
    if ((frame.flags & kFrameGoodbye) && frame.op == Op::kRead && SocketOf(object).records &&
        DoubtGoodbye(host, SocketOf(object)))
      return;
    frame.op == Op::kRead ? ReadWasControl(host, SocketOf(object))
                          : NoteAside(host, thread, object, frame);
  } else {
    const bool goodbye = frame.flags & kFrameGoodbye;
    SocketOf(object).glimpsed = frame.op == Op::kRead && !goodbye && SocketOf(object).records &&
                                FrameDetail::Unpack(frame.syscall).framing == Framing::kHttp1;
    frame.op == Op::kWrite ? CallWasControl(host, SocketOf(object), goodbye)
                           : AnswerWasControl(host, SocketOf(object), goodbye);
  }
}

// A server sends session tickets or HTTP/2's settings unasked, perhaps before its library has
// handed over what it has read. With no frames yet, that write has passed for a reply.
void UndoFirstTurn(Host& host, const Socket& socket) {
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr && !hop->serving && !hop->closed && hop->request < Request::kPartial &&
      hop->link.position < kLongestHandshake)
    hop->flags |= kHopSetUp;
}

// The transfer is of an exchange whose start the framer has not seen. A server that sheds load may
// well reply before it reads.
void TakeStray(Host& host, Thread& thread, Object& object, const Event& frame) {
  Socket& socket = SocketOf(object);
  const Code code = std::exchange(socket.code, 0);
  OpenHop* hop = host.hops.Find(socket.hop);
  if (frame.op == Op::kWrite && frame.position == 0 && !socket.has_read &&
      !socket.arrivals.empty() && socket.arrivals[0].time > host.last_gap) {
    hop = &OpenUnreadHop(host, thread, object, socket.arrivals[0].time);
    hop->request_size = socket.arrivals.back().end;
    NoteReplying(host, thread, *hop);
    socket.replied = socket.framed = hop->replied = host.now;
  } else if (hop != nullptr && !hop->closed) {
    hop->doubts.Add(Doubt::kFramesLost);
  }
  if (hop == nullptr || hop->closed || code == 0) return;
  hop->code = code;
  hop->status = NumberOf(code) >= 500 ? Status::kFailed : Status::kClientError;
}

// A reply that was under way will end at its last write, which may be only a pause.
void TakeLoss(Host& host, Thread& thread, Object& object, const Event& frame) {
  OpenHop* hop = host.hops.Find(SocketOf(object).hop);
  if (hop != nullptr && hop->streaming) hop->doubts.Add(Doubt::kFramesLost);
  // The write that follows is no part of a reply that has ended.
  if (hop != nullptr && !hop->serving && hop->request >= Request::kPartial &&
      frame.op == Op::kWrite && SocketOf(object).records && SocketOf(object).exchanges.empty() &&
      !IsHeldBack(host, *hop))
    CloseHop(host, *hop);
  DropExchanges(host, object);
  if (frame.op == Op::kRead && object.info.accepted) ReadWasLost(host, thread, object);
}

// With no frames, a framer may still tell how a turn has ended.
void TakeStatusOfTurn(Host& host, Object& object, const Event& frame) {
  Socket& socket = SocketOf(object);
  const std::pair told(FrameDetail::Unpack(frame.syscall).status, std::exchange(socket.code, 0));
  if (told.first == Status::kUnknown) return;
  if (OpenHop* hop = host.hops.Find(socket.hop)) std::tie(hop->status, hop->code) = told;
  OpenCall* open = LastCall(host, socket);
  if (open == nullptr) return;
  std::tie(open->call.status, open->call.code) = told;
  // A login was turned down, or an error came in place of a greeting.
  if (OnlySetsUp(*open) && told.first >= Status::kClientError)
    open->call.outcome = Outcome::kRefused;
}

// A request that asked for HTTP/2 is answered as its first stream.
void Upgrade(Host& host, Socket& socket) {
  if (socket.exchanges.size() != 1) return;
  Exchange& exchange = socket.exchanges.front();
  exchange.stream = 1;
  if (OpenHop* hop = host.hops.Find(exchange.hop)) hop->stream = exchange.stream;
}

}  // namespace

// TakeWholeTurn must do the same for the frames that it takes. messages_test.cc compares the two.
void TakeFrame(Host& host, Thread& thread, Object& object, const Event& frame) {
  Socket& socket = SocketOf(object);
  if (object.info.kind == ObjectKind::kOther) return TakeLookupFrame(host, thread, object, frame);
  if (!IsConnection(object.info)) return;
  if ((frame.flags & kFrameLost) && (frame.flags & kFrameReset))
    return TakeStray(host, thread, object, frame);
  const Framing framing = FrameDetail::Unpack(frame.syscall).framing;
  // No size is needed to tell a handshake now.
  socket.tls = frame.flags & kFrameInTls ? Tls::kYes : Tls::kNo;
  socket.records = frame.flags & kFrameInTls;
  if (framing != Framing::kUnknown) socket.protocol = {framing, socket.records};
  if (framing != Framing::kUnknown && frame.op == Op::kWrite && (frame.flags & kFrameInTls))
    socket.announced = !(frame.flags & (kFrameControl | kFrameLost));
  if (socket.framed != 0 && socket.framed <= host.last_gap) DropExchanges(host, object);
  if (frame.flags & kFrameLost) return TakeLoss(host, thread, object, frame);
  if (frame.position == 0) socket.idlings = kIdlingsToTrust;  // It is seen from its start.
  if (FamilyOf(socket.code) == CodeFamily::kTls) {
    const Code code = std::exchange(socket.code, 0);
    if (!object.info.accepted) return FailHandshake(host, socket, code);
    return TakeControl(host, thread, object, frame);
  }
  if (frame.flags & kFrameControl) TakeControl(host, thread, object, frame);
  if (framing == Framing::kUnknown) return TakeStatusOfTurn(host, object, frame);
  if (framing == Framing::kPush) {
    DropExchanges(host, object);
    socket.framer = Framer::kPush;
    return;
  }
  if (socket.framer == Framer::kPush) socket.framer = Framer::kTurns;
  socket.framed = host.now;
  socket.guesses.overlapped = 0;
  const bool request = (frame.op == Op::kRead) == object.info.accepted;
  if (socket.framer == Framer::kTurns && object.info.accepted && request && socket.records)
    UndoFirstTurn(host, socket);
  if (framing == Framing::kHttp2) {
    if (socket.framer == Framer::kTurns) Upgrade(host, socket);
    socket.framer = Framer::kStreams;
  } else if (socket.framer == Framer::kTurns && request && (frame.flags & kFrameBegins) &&
             Overlaps(host, object)) {
    socket.framer = Framer::kPipelined;
  }
  if (socket.idlings < kIdlingsToTrust && request && (frame.flags & kFrameBegins))
    socket.idlings += !Overlaps(host, object);
  if (ByMessage(socket)) {
    NoteOverlap(host, thread);
    if (request && !object.info.accepted)
      StretchLastCall(host, socket, frame.flags & kFrameControl ? socket.written : frame.position);
  }
  if (frame.flags & kFrameControl) return;
  // Two bytes of a body have the size of an alert.
  if (request && socket.phase < Phase::kPeerLeft) Resume(socket);
  if (object.info.accepted) {
    request ? ReadRequestFrame(host, thread, object, frame)
            : WriteReplyFrame(host, thread, object, frame);
  } else if (request) {
    WriteCallFrame(host, thread, object, frame);
  } else {
    PutAnswerRight(host, thread, object, frame);
    ReadAnswerFrame(host, thread, object, frame);
  }
}

void TakeNote(Host& host, Object& object, const Event& note) {
  Socket& socket = SocketOf(object);
  Object* named = host.objects.Find(note.position);
  if (named != nullptr && named->info.kind != ObjectKind::kEndpoint) return;
  if (named != nullptr) named->seen = host.now;
  if (!object.info.accepted) {
    Exchange* exchange = ExchangeOfRequest(socket, note);
    if (named == nullptr || (exchange == nullptr && note.value != 0)) return;
    if (exchange != nullptr) exchange->operation = named->id;
    OpenCall* call = exchange != nullptr ? host.calls.Find(exchange->call) : LastCall(host, socket);
    if (call != nullptr)
      std::tie(call->operation, call->protocol) = std::pair(named->id, socket.protocol);
    return;
  }
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop == nullptr || hop->stream != static_cast<uint32_t>(note.value)) return;
  if (named != nullptr) {
    hop->endpoint = named->id;
    hop->route = named->info.key;
    hop->protocol = socket.protocol;
    return;
  }
  const std::vector<NamedTrace>& traces = host.exchange.traces;
  const auto trace = std::ranges::lower_bound(traces, note.position, {}, &NamedTrace::id);
  if (trace == traces.end() || trace->id != note.position) {
    // Its endpoint was defined before this slicer began.
    if (host.blind) hop->doubts.Add(Doubt::kGap);
    return;
  }
  hop->trace = trace->trace;
  hop->parent_span = trace->parent_span;
  hop->sampled = trace->sampled;
  hop->asker = trace->asker;
}

void TakeCode(Object& object, const Event& code) { SocketOf(object).code = code.position; }

void DefineTrace(Host& host, const ObjectInfo& info) {
  std::vector<NamedTrace>& traces = host.exchange.traces;
  if (info.label.size() < sizeof(TraceId)) return;
  if (traces.size() == kMaxTraces) traces.erase(traces.begin(), traces.begin() + kMaxTraces / 2);
  auto place = std::ranges::lower_bound(traces, info.id, {}, &NamedTrace::id);
  if (place == traces.end() || place->id != info.id) place = traces.insert(place, {info.id});
  std::copy_n(info.label.begin(), sizeof(TraceId), place->trace.begin());
  place->parent_span = info.key;
  place->sampled = info.label.size() == sizeof(TraceId) || place->trace == TraceId{} ||
                   (info.label[sizeof(TraceId)] & 1) != 0;
  place->asker = info.label.substr(std::min(info.label.size(), kTraceBytes));
}

}  // namespace stitch::slice
