// Requests and replies as frames tell them. On a connection that is pipelined or has streams, each
// exchange is a hop or a call of its own, and reads and writes mean nothing by themselves.
#pragma once

#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/host.h"

namespace stitch::slice {

// The server's end.
void ReadRequestFrame(Host& host, Thread& thread, Object& object, const Event& frame);
void WriteReplyFrame(Host& host, Thread& thread, Object& object, const Event& frame);

// The client's end.
void WriteCallFrame(Host& host, Thread& thread, Object& object, const Event& frame);
void ReadAnswerFrame(Host& host, Thread& thread, Object& object, const Event& frame);

// Either end has read bytes whose frames follow.
void ReadMessages(const Thread& thread, Socket& socket, const Event& read);
// The client has written bytes, whose frames follow.
void WroteMessages(Host& host, Socket& socket);
// No later call begins before `end`. The bytes up to there are the last call's, so that a server
// which sees no frames still finds a caller for each byte.
void StretchLastCall(Host& host, Socket& socket, uint32_t end);

// Whether the frame is a whole message in the clear, on a connection that has long taken turns and
// goes on doing so. Most are, and TakeWholeTurn does for them what TakeFrame would, at half the
// cost.
inline bool IsWholeTurn(const Host& host, const Object& object, const Event& frame) {
  const Socket& socket = SocketOf(object);
  const Framing framing = FrameDetail::Unpack(frame.syscall).framing;
  const bool request = (frame.op == Op::kRead) == object.info.accepted;
  return frame.flags == (kFrameBegins | kFrameEnds) && frame.value == 0 && IsOrdered(framing) &&
         socket.framer == Framer::kTurns && socket.framed > host.last_gap &&
         socket.idlings == kIdlingsToTrust && (!request || socket.exchanges.empty()) &&
         IsConnection(object.info);
}
void TakeWholeTurn(Host& host, Thread& thread, Object& object, const Event& frame);

}  // namespace stitch::slice
