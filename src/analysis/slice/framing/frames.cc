#include "analysis/slice/framing/frames.h"

#include <algorithm>

#include "analysis/slice/framing/exchanges.h"
#include "analysis/slice/framing/handshake.h"
#include "analysis/slice/framing/inbound.h"
#include "analysis/slice/framing/messages.h"
#include "analysis/slice/framing/outbound.h"
#include "analysis/slice/framing/replies.h"
#include "analysis/slice/framing/socket.h"
#include "analysis/slice/link/reassign.h"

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
  return std::ranges::any_of(object.socket.exchanges, open);
}

// An alert of TLS says that a client of HTTP has left, though its FIN may never be read. A GOAWAY
// does not.
void TakeGoodbye(const Host& host, Socket& socket, Framing framing) {
  if (framing != Framing::kHttp1 && framing != Framing::kHttp2) return;
  socket.goodbye = host.now;
  const bool alert = framing == Framing::kHttp1 ||
                     (socket.records && MayBeTlsAlert(socket.read - socket.read_begin));
  if (alert && socket.finished == 0) socket.finished = host.now;
}

void TakeControl(Host& host, Object& object, const Event& frame) {
  if ((frame.flags & kFrameGoodbye) && frame.op == Op::kRead && object.info.accepted)
    TakeGoodbye(host, object.socket, FrameDetail::Unpack(frame.syscall).framing);
  if (object.socket.framer != Framer::kTurns) return;
  if ((frame.flags & kFrameGoodbye) && !std::exchange(object.socket.notices, true))
    object.socket.overlapped = 0;
  if (object.info.accepted) {
    frame.op == Op::kRead ? ReadWasControl(host, object.socket) : NoteAside(host, object, frame);
  } else {
    frame.op == Op::kWrite ? CallWasControl(host, object.socket, frame.flags & kFrameGoodbye)
                           : AnswerWasControl(host, object.socket);
  }
}

// An HTTP/2 server sends its settings unasked, perhaps before its library has handed over the
// preface. With no frames yet, that write has passed for a reply to the read that brought it.
void UndoFirstTurn(Host& host, const Socket& socket) {
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr && !hop->serving && !hop->closed && hop->request < Request::kPartial &&
      hop->link.position < kLongestHandshake)
    hop->flags |= kHopSetUp;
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
  Socket& socket = object.socket;
  if (!IsConnection(object.info)) return;
  if ((frame.flags & kFrameLost) && (frame.flags & kFrameReset)) {
    OpenHop* hop = host.hops.Find(socket.hop);
    if (hop != nullptr && !hop->closed) hop->flags |= kHopUnsplit;
    return;
  }
  const Framing framing = FrameDetail::Unpack(frame.syscall).framing;
  // No size is needed to tell a handshake now.
  socket.tls = frame.flags & kFrameInTls ? Tls::kYes : Tls::kNo;
  socket.records = frame.flags & kFrameInTls;
  if (framing != Framing::kUnknown && frame.op == Op::kWrite && (frame.flags & kFrameInTls))
    socket.announced = !(frame.flags & (kFrameControl | kFrameLost));
  if (socket.framed != 0 && socket.framed <= host.last_gap) DropExchanges(host, object);
  if (frame.flags & kFrameLost) return DropExchanges(host, object);
  if (frame.position == 0) socket.idlings = kIdlingsToTrust;  // It is seen from its start.
  if (frame.flags & kFrameControl) TakeControl(host, object, frame);
  if (framing == Framing::kUnknown) return;
  if (framing == Framing::kPush) {
    DropExchanges(host, object);
    socket.framer = Framer::kPush;
    return;
  }
  if (socket.framer == Framer::kPush) socket.framer = Framer::kTurns;
  socket.framed = host.now;
  socket.overlapped = 0;
  const bool request = (frame.op == Op::kRead) == object.info.accepted;
  if (framing == Framing::kHttp2) {
    if (socket.framer == Framer::kTurns && object.info.accepted && request && socket.records)
      UndoFirstTurn(host, socket);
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
  if (request && socket.goodbye != 0) {
    // Its client goes on, so that was none. Two bytes of a body have the size of an alert.
    if (socket.finished == socket.goodbye) socket.finished = 0;
    socket.goodbye = 0;
  }
  if (object.info.accepted) {
    request ? ReadRequestFrame(host, thread, object, frame)
            : WriteReplyFrame(host, thread, object, frame);
  } else {
    request ? WriteCallFrame(host, thread, object, frame)
            : ReadAnswerFrame(host, thread, object, frame);
  }
}

void TakeNote(Host& host, const Object& object, const Event& note) {
  OpenHop* hop = host.hops.Find(object.socket.hop);
  if (hop == nullptr || hop->stream != static_cast<uint32_t>(note.value)) return;
  const auto trace = std::ranges::lower_bound(host.traces, note.position, {}, &NamedTrace::id);
  if (trace != host.traces.end() && trace->id == note.position) {
    hop->trace = trace->trace;
  } else if (Object* endpoint = host.objects.Find(note.position);
             endpoint != nullptr && endpoint->info.kind == ObjectKind::kEndpoint) {
    endpoint->seen = host.now;
    hop->endpoint = endpoint->id;
    hop->route = endpoint->info.key;
  }
}

void DefineTrace(Host& host, const ObjectInfo& info) {
  std::vector<NamedTrace>& traces = host.traces;
  if (info.label.size() < sizeof(TraceId)) return;
  if (traces.size() == kMaxTraces) traces.erase(traces.begin(), traces.begin() + kMaxTraces / 2);
  auto place = std::ranges::lower_bound(traces, info.id, {}, &NamedTrace::id);
  if (place == traces.end() || place->id != info.id) place = traces.insert(place, {info.id});
  std::copy_n(info.label.begin(), sizeof(TraceId), place->trace.begin());
}

}  // namespace stitch::slice
