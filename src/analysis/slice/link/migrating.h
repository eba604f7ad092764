// A process with a scheduler of its own, such as Go's, moves a request between threads with no
// event. Its threads then say little, so calls are dealt to requests by order and count, until
// reassign.h settles them. None of this is proven.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The thread has read the answer to a call, which another thread may have made.
void NoteAnswer(Host& host, Process& process, const Thread& thread, const OpenCall& call);

// A new job for the call that the thread now begins, or null if no request is open.
Job* DealCall(Host& host, Thread& thread, Process& process, uint32_t checked_for);

}  // namespace stitch::slice
