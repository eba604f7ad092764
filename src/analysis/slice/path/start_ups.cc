// The part of the path in which a request waited for a worker process that was not ready yet.
#include <algorithm>

#include "analysis/slice/path/path.h"

namespace stitch::slice {
namespace {

constexpr int kMostShifts = 16;

}  // namespace

// Adds so much of the wait as came before the worker's first accept, and returns when that was.
// Until the worker before it served its last request, the wait was an ordinary one for that worker.
Nanos PathFinder::AddStartUps(const Thread& worker, Interval wait) {
  if (host_.sched.last_ready <= wait.begin) return wait.begin;
  const Process* process = host_.processes.Find(worker.info.process);
  if (process == nullptr || process->shift.ready - wait.begin < kLongWait) return wait.begin;
  const Nanos ready = std::min(process->shift.ready, wait.end);
  Nanos end = ready;
  for (int shifts = 0; end > wait.begin && shifts < kMostShifts; ++shifts) {
    const Thread* first = host_.threads.Find(process->shift.first_thread);
    if (first == nullptr) break;
    thread_ = first->id;
    const Nanos began = std::clamp(process->shift.ready, wait.begin, end);
    AddQueued(first->sched.timeline, began, end);
    process = host_.processes.Find(process->shift.relieved);
    end = process != nullptr ? std::clamp(process->path.served, wait.begin, began) : wait.begin;
    first->sched.timeline.Survey(end, began, [&](Nanos from, Nanos to, const Activity& doing) {
      const Kind kind = KindOf(doing.state);
      AddDetail(from, to,
                {.owner = {.actor = thread_,
                           .holder = kind != Kind::kUnknown ? thread_ : 0,
                           .kind = Kind::kQueue,
                           .doing = kind},
                 .reason = Reason::kNewWorker});
    });
  }
  thread_ = worker.id;
  Add(wait.begin, end, {.actor = thread_, .kind = Kind::kQueue});
  return ready;
}

}  // namespace stitch::slice
