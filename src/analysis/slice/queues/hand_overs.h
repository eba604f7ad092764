// Follows a message from the thread that fetched it to the one that runs it, and finds where that
// one is done. A job begins on its fetcher, and moves only if the fetcher does no work for it.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

struct Taken;

// Each event of a host that has workers, once it has been applied.
void ObserveWorkers(Host& host, Thread& thread, const Event& event);

// The thread has gone back for more at `time`, so its own part in its job is over.
void MoveOn(Host& host, Thread& thread, Nanos time);
// The thread has ended a job, and begins the next that it is known to have.
void TurnToNext(Host& host, Thread& thread);
// The thread is writing the message to the pipe `message.socket`, up to the position `end`.
void LoadPipe(Host& host, Thread& thread, const Taken& message, uint32_t end);

// At each tick. Ends the jobs whose threads rest, and closes those that have ended.
void TendJobs(Host& host);
// Before all hops are filed.
void TellAllStarts(Host& host);
// Returns whether the hop is a job's, whose end is this folder's to find.
bool IsTended(Host& host, OpenHop& hop);

}  // namespace stitch::slice
