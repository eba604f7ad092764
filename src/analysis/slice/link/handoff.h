// Work that passes between the threads and processes of one host: by a pipe, a wake or a fork.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The object, which has just been defined, is one end of a socket pair.
void FindPeer(Host& host, Object& end);

// A write is noted on entry, since its reader may return before the writer does.
void EnterChannelWrite(Host& host, Thread& thread, Object& channel);
void ExitChannelWrite(Thread& thread, Object& channel, const Event& event);
void ExitChannelRead(Host& host, Thread& thread, Object& channel, const Event& event);

// Takes finished work that was posted to the thread, which may act on it before it reads of it.
void CheckInbox(Host& host, Thread& thread);

// The thread is about to sleep on a futex that is no lock.
void NoteSleeper(Host& host, Thread& thread, Sleepers& sleepers);
// `waker` ended the thread's wait on a futex that is no lock.
void HandOffByWake(Host& host, Thread& waker, Thread& thread);

void Fork(Host& host, Thread& parent, Thread& child);

// The holder of a file's lock has woken its waiter. So it was in the way, and no helper.
void NoteLetThrough(Host& host, Thread& holder, const Thread& waiter);

}  // namespace stitch::slice
