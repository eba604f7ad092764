// The client's end of a connection: each turn from writing to reading and back is a call.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Opens a call that the first write continues.
void Connect(Host& host, Thread& thread, Object& object);

// A call is noted on entry, since another thread may read the answer before the write returns.
void EnterCall(Host& host, Thread& thread, Object& object);
void ExitCall(Host& host, Object& object, const Event& event);

void ReadAnswer(Host& host, Thread& thread, Object& object, const Event& event);
void CloseOutbound(Host& host, Thread& thread, Object& object);

}  // namespace stitch::slice
