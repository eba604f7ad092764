// The work that a thread is in the middle of. jobs.h gives it to a job.
#pragma once

#include "analysis/slice/work/work.h"

namespace stitch::slice {

struct OpenSlice {
  Tally events;
  Tally before_call;  // `events` on entry to the last system call other than Op::kOther.
  Ref<Job> job;
  Nanos marked = 0;       // Its start.
  bool attached = false;  // It began with an input, so it is `job`'s whatever follows.
  Nanos resumed = 0;      // When the thread last went back to work, if it has looked for any.
  Tally idle_events;      // Those before `resumed`.
};

}  // namespace stitch::slice
