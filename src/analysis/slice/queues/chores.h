// Opens and ends the hops of jobs. Which thread runs which message is for the other files.
#pragma once

#include "analysis/slice/queues/depot.h"

namespace stitch::slice {

// A job that has ended is kept for so long, in case its message proves to have been handed on.
inline constexpr Nanos kHandOverTime = 50 * kMillisecond;
// A thread that has rested for so long is done, though it does not wait where it did.
inline constexpr Nanos kRestElsewhere = 2 * kSecond;
inline constexpr Nanos kShortestWork = 2 * kMillisecond;
inline constexpr int kSurelyHandsOver = 4;

Worker& WorkerOf(Host& host, const Thread& thread);
// Null unless its hop is still open to changes.
Chore* FindChore(Host& host, Id chore);
// The job that the thread has in hand.
Chore* ChoreOf(Host& host, Id thread);
inline OpenHop& HopOf(const Host& host, const Chore& chore) { return *host.hops.Find(chore.hop); }

bool HasCallOut(const Host& host, const Chore& chore);
// Whether the job has called any server but its broker.
bool HasWorked(const Host& host, const Chore& chore);
// Or has had time for work of its own. A sign of its end that comes sooner is none.
inline bool MayBeDone(const Host& host, const Chore& chore) {
  return host.now - HopOf(host, chore).start >= kShortestWork || HasWorked(host, chore);
}

Chore& BeginJob(Host& host, Thread& runner, Id fetcher, const Taken& message, Nanos start);
// The fetcher has left the job to that thread.
void PassOn(Host& host, Chore& chore, const Heir& heir);
// Its work ended at `end`: by the runner's step in hand if that is `just_now`.
void EndJob(Host& host, Chore& chore, Nanos end, bool just_now);
// The thread has had nothing to do since `since`. So it or its like have run all that was left for
// them before, with nothing to mark where each began.
void EndAtRest(Host& host, Chore& chore, Nanos since);
// The message was run together with that job, which has ended. Nothing tells their work apart.
void AddSibling(Host& host, Chore& lead, const Taken& message);
// It was no job, since its thread only held the message.
void Retract(Host& host, Chore& chore);
// Its hop will not change any more.
void CloseJob(Host& host, Chore& chore);
void TellStart(Host& host, Chore& chore);

// Leaves it for another thread. Past a limit the oldest are given up.
void SetAside(Host& host, const Thread& fetcher, const Taken& message);

}  // namespace stitch::slice
