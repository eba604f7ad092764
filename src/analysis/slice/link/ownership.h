// Guesses which request a thread's output is for: that of the oldest input that it has not acted
// on, or on a loop the likeliest. Unless that is proven, reassign.h has the last word.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The job of the input that the thread's next output answers, or the one that it is in the middle
// of. Null if there is neither.
struct Choice {
  Job* job = nullptr;
  Edge edge;
  bool timer = false;  // The output looks like a timer's, so the last job is no candidate either.
};
Choice ChooseJob(Host& host, Thread& thread);

// A call that is beginning.
struct Outgoing {
  Object& connection;
  uint32_t stream = 0;
  uint32_t size = 0;  // 0 if it is not known.
  bool framed =
      false;  // A frame tells of it. Otherwise the thread is entering a write or has connected.
};

// The job that a call which the thread now begins is part of. Null if it can be for no request.
Job* JobForCall(Host& host, Thread& thread, const Outgoing& outgoing);

}  // namespace stitch::slice
