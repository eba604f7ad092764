// What the collector's frames tell of a connection. While it takes turns, they only correct the
// rules of inbound.h and outbound.h. Once exchanges overlap, messages.h takes over.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

void TakeFrame(Host& host, Thread& thread, Object& object, const Event& frame);
void TakeNote(Host& host, const Object& object, const Event& note);
void DefineTrace(Host& host, const ObjectInfo& info);

// Whether the write that the thread is entering is known to hold only set-up, pings or the like.
bool WritesControl(const Host& host, const Thread& thread);

}  // namespace stitch::slice
