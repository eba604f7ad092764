// Tells a lock from a pool by who wakes whom, where the futex's word says nothing.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// `waker` ends the thread's sleep on a futex that is no lock's word.
void NoteConvoy(Host& host, Thread& waker, Thread& thread);

}  // namespace stitch::slice
