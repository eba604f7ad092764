// Each thread's list of what it has taken in and not yet acted on.
#pragma once

#include "analysis/slice/host.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {

// The thread has taken in something that may lead to an output for `job`.
void AddInput(Host& host, Thread& thread, Job& job);
// An input that was thought to have been acted on has not been. It counts as the oldest.
void RestoreInput(Host& host, Thread& thread, Job& job);

inline Job* JobOf(const Host& host, const Input& input) {
  const Job* job = host.jobs.Find(input.job);
  return job != nullptr && job->link.ticket == input.ticket ? LiveJob(host, input.job) : nullptr;
}

// The job of the thread's oldest input after `ticket` that passes `test`.
template <typename Test>
Job* FindInput(const Host& host, const Thread& thread, uint64_t ticket, Test test) {
  auto input = thread.link.inputs.end();
  while (input != thread.link.inputs.begin() && input[-1].ticket > ticket) --input;
  for (; input != thread.link.inputs.end(); ++input) {
    Job* job = JobOf(host, *input);
    if (job != nullptr && test(*job)) return job;
  }
  return nullptr;
}

// The loop's own work, as far as is known.
inline bool IsStray(const Job& job) { return !job.hop && !job.parent && job.link.finished == 0; }

// Work with no calls that a pool did for a loop, such as reading a file.
inline bool IsErrand(const Job& job) { return job.link.worker != 0 && job.calls.empty(); }
// The loop is acting for `job`. An errand that has come back since the job's last step was its.
void AdoptErrand(Host& host, Thread& thread, Job& job);

// The job that the thread last worked on, unless that is over or events were lost since.
inline Job* CurrentJob(const Host& host, const Thread& thread) {
  return thread.work.marked > host.last_gap ? LiveJob(host, thread.work.job) : nullptr;
}

}  // namespace stitch::slice
