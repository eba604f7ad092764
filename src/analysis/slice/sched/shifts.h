// When forked processes that accept connections, as a server's workers do, began and ceased to.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

void BeginShift(Host& host, const Thread& parent, const Thread& child);
void EndShift(Host& host, const Thread& ended);

void NoteFirstAccept(Host& host, Thread& thread);
inline void NoteAccept(Host& host, Thread& thread) {
  if (!thread.sched.accepts) [[unlikely]]
    NoteFirstAccept(host, thread);
}

}  // namespace stitch::slice
