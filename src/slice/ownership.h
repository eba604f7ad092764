// Decides which request a thread is working for. Going forward it guesses: an output is for the
// oldest input that the thread has not acted on. A reply names its request, so going backward from
// it the guess is confirmed or mended.
#pragma once

#include "slice/host.h"

namespace stitch::slice {

// The thread has taken in something that may lead to an output for `job`.
void AddInput(Host& host, Thread& thread, Job& job);

// The job of the input that the thread's next output answers, or the one that it is in the middle
// of. Null if there is neither. `sure` says that there was no other candidate.
struct Choice {
  Job* job = nullptr;
  bool sure = false;
};
Choice ChooseJob(Host& host, Thread& thread);

// The job that a call which the thread now begins is part of. Null if it can be for no request.
Job* JobForCall(Host& host, Thread& thread);

// The thread is about to write to `hop`'s client. Gives the hop the work that led here.
void ClaimForReply(Host& host, Thread& thread, OpenHop& hop);

// The hop has a reply, or will get none.
void StopServing(Host& host, OpenHop& hop);

}  // namespace stitch::slice
