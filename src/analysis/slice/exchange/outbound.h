// The client's end of a connection: each turn from writing to reading and back is a call.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Opens a call that the first write continues.
void Connect(Host& host, Thread& thread, Object& object, int32_t result);
// The connect has failed.
void Refuse(Host& host, Socket& socket, Reason reason);

// A call is noted on entry, since another thread may read the answer before the write returns.
void EnterCall(Host& host, Thread& thread, Object& object);
void ExitCall(Host& host, Thread& thread, Object& object, const Event& event);

// The last write, or the last read, held only set-up, a ping or a goodbye.
void CallWasControl(Host& host, Socket& socket, bool goodbye);
void AnswerWasControl(Host& host, Socket& socket, bool goodbye);
// A read has found nothing, or was interrupted.
void ReadNothing(Host& host, Socket& socket);
// A frame of an answer is about to be taken. A library of TLS may decrypt it only after the socket
// was found empty or closed.
void PutAnswerRight(Host& host, Thread& thread, Object& object, const Event& frame);

void ReadAnswer(Host& host, Thread& thread, Object& object, const Event& event);
// A read has found that the server has closed or reset the connection.
void ReadServersEnd(Host& host, Socket& socket, int32_t result);
void CloseOutbound(Host& host, Thread& thread, Object& object);
// The thread resets the call's stream at `time`. `head` is when its answer began, or 0.
void CancelCall(Host& host, Thread& thread, Object& object, OpenCall& open, Nanos time, Nanos head);

inline void NoteCloser(OpenCall& open, Closer closer) {
  if (open.closer == Closer::kNobody) open.closer = closer;
}

// Steps that calls told by frames take too.
OpenCall& BeginCall(Host& host, Thread& thread, Object& object, Job& job, Nanos start);
// The call's answer came at `time`, or its caller gave up. Of several that it may be for, the
// oldest is `first`.
void TakeAnswer(Host& host, Thread& thread, Object& object, OpenCall& call, Nanos time,
                bool first = true);

}  // namespace stitch::slice
