// Each DNS query on a UDP socket is a call. It has no callee, since no position leads to one.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

void TakeLookupFrame(Host& host, Thread& thread, Object& object, const Event& frame);

// A read or write of the socket has found that nobody listens at its server's port.
void RefuseLookups(Host& host, Thread& thread, Object& object);
// It is closed.
void AbandonLookups(Host& host, Thread& thread, Object& object);

}  // namespace stitch::slice
