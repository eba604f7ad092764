// Where a process has many requests in hand and nothing says which one a call is for, one wrong
// guess makes the next ones wrong too. So the guesses stand only until the next tick. Then all the
// calls of the requests in hand are assigned anew, together, as is most likely for that process.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Each of these notes a step of the thread's, if its process is such a one.
void StampRequest(Host& host, Thread& thread, Process& process, OpenHop& hop);
void StampCall(Host& host, Thread& thread, Object& connection, OpenCall& call);
void StampAnswer(Host& host, Thread& thread, Process& process, OpenCall& call);
void StampReply(Host& host, Thread& thread, OpenHop& hop);

// The thread has found a connection empty. A pool checks one so as it lends it and takes it back,
// and that ties the thread to the next call on it, or to the last.
void NoteCheck(Host& host, Thread& thread, Id connection);

// The first thread has roused the second.
inline void PassOn(Thread& from, Thread& to) {
  to.link.prompts.inherited = to.link.prompts.in_hand = from.link.prompts.in_hand;
  from.link.prompts.turn = 0;
}
inline void StampWake(const Host& host, Thread& waker, Thread& thread) {
  PassOn(waker, thread);
  thread.link.prompts.prodded = host.now;
}

// The process reads or writes a connection on which exchanges overlap, or is as hard to follow.
void NoteOverlap(Host& host, const Thread& thread);

// Settles the hops that ended a while ago, or with `all` every one. A hop is filed only after that.
void Reassign(Host& host, bool all);

}  // namespace stitch::slice
