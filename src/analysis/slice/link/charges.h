// Which request each task works for. For tasks this stands in for all the other rules.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The first job of the task's request, while that is open.
inline Job* RequestOf(const Host& host, const Thread& task) {
  return host.jobs.Find(task.duty.charge.request);
}

inline bool HandlesRequest(const Host& host, const Thread& task) {
  const Job* request = RequestOf(host, task);
  return request != nullptr && host.hops.Find(request->hop)->handler == task.id;
}

// What a handle of event/task.h stands for. It is blank if it is new, or if what was known of it
// may have been overtaken unseen.
Handle& HandleOf(Host& host, Id process, uint32_t bits);

// The task has read some of the hop's request.
void TakeCharge(Host& host, Thread& task, OpenHop& hop);
// The task writes the hop's reply.
void NoteTaskReply(Host& host, Thread& task, const OpenHop& hop);
void Inherit(Host& host, const Thread& parent, Thread& child);
// `waker` is null for a timer. `depth` is how much stack `task` had in use.
void NoteWaker(Host& host, Thread* waker, Thread& task, uint32_t depth);
// `event` is a step of one of the libraries.
void TakeLibraryStep(Host& host, Thread& task, const Event& event);

// Whether the call was made for the request that the task works for.
bool SharesRequest(const Host& host, const Thread& task, const OpenCall& call);

// The job of a call that the task writes. `stream` is 0 unless it is known.
Job& JobForTask(Host& host, Thread& task, Object& socket, uint32_t stream);

// Before a hop of tasks is filed.
void CheckUnreturnedTurns(Host& host, OpenHop& hop);

}  // namespace stitch::slice
