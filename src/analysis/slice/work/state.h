// The work that a thread is in the middle of. jobs.h gives it to a job.
#pragma once

#include <utility>

#include "analysis/slice/work/work.h"

namespace stitch::slice {

struct OpenSlice {
  // Others may read `job`, `marked`, `attached` and `resumed`.
  void Count(const Tally& more) { events += more; }
  void TakeEvents(OpenSlice& from) { events += std::exchange(from.events, {}); }
  void EnterCall() { before_call = events; }
  // What follows is for this job, or for none, unless an input says otherwise.
  void TurnTo(Ref<Job> next) { job = next; }
  void Suspend(Ref<Job> next) { job = next, attached = false; }
  void BeginAt(Nanos time) { marked = time; }

  Tally events;
  Tally before_call;  // `events` on entry to the last system call other than Op::kOther.
  Ref<Job> job;
  Nanos marked = 0;       // Its start.
  bool attached = false;  // It began with an input, so it is `job`'s whatever follows.
  Nanos resumed = 0;      // When the thread last went back to work, if it has looked for any.
  Tally idle_events;      // Those before `resumed`.
};

}  // namespace stitch::slice
