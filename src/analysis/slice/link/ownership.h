// Guesses which request a thread's output is for: that of the oldest input that it has not acted
// on. The reply confirms or mends the guess later (claim.h).
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The job of the input that the thread's next output answers, or the one that it is in the middle
// of. Null if there is neither.
struct Choice {
  Job* job = nullptr;
  Edge edge;
  bool alone = false;  // No other input was waiting to be acted on.
  bool timer = false;  // The output looks like a timer's, so the last job is no candidate either.
};
Choice ChooseJob(Host& host, Thread& thread);

// The job that a call which the thread now begins is part of. Null if it can be for no request.
Job* JobForCall(Host& host, Thread& thread);

}  // namespace stitch::slice
