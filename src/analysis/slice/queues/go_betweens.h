// A task may stand between a fetcher and its workers, to pass messages on singly or in batches. It
// runs no job. So its messages wait with their fetcher's, until it wakes or starts another task.
#pragma once

#include "analysis/slice/queues/depot.h"

namespace stitch::slice {

// The fetcher whose messages the thread only passes on, if it does.
Worker* FetcherBehind(Host& host, const Thread& thread);

// `waker` has woken or started `woken`, which had rested since `slept`. Returns whether either is a
// go-between, other than one that takes a message from its fetcher.
bool NoteGoBetween(Host& host, const Thread& waker, Thread& woken, Nanos slept);
// The job's fetcher has given its message to a go-between.
void LeaveInBetween(Host& host, Chore& chore);
// Learns from a job whose calls went on after its runner had come to rest.
void NoteLateCalls(Host& host, const Chore& chore);
// At each tick. Gives what the thread has not passed on for long a job on itself.
void TendGoBetween(Host& host, Thread& thread);

}  // namespace stitch::slice
