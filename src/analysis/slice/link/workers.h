// What ../queues tells this folder of the threads that run jobs. No request was read for a job, and
// no reply will name it.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The thread takes the hop in hand, as if it had just read its request.
void BeginRunning(Host& host, Thread& thread, OpenHop& hop, Rule by);
// What the thread does next is probably for the hop, which another has in hand.
void Enlist(Host& host, Thread& thread, OpenHop& hop);
// The hop's work is done, and the thread did the last of it: `just_now`, or some time ago.
void FinishRunning(Host& host, Thread& thread, OpenHop& hop, bool just_now);
// Nothing that the thread has taken in so far leads to its next calls.
void LetGoOfWork(Host& host, Thread& thread);

// Whether it has a job from a queue in hand, and nothing else. No model is asked about its calls.
bool RunsOneJob(const Host& host, const Thread& thread);
// For the thread's next call. Null unless that is so.
Job* JobOfRunner(Host& host, Thread& thread);

Id TaskOfHandle(Host& host, Id process, uint32_t handle);
inline bool HearsOtherProcesses(const Thread& thread) { return thread.link.piped; }

}  // namespace stitch::slice
