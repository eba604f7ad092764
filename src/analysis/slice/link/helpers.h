// Threads that make calls for a request that another thread is serving, as an executor's do. They
// write no reply, so only wakes, order and the process's habits say whom they work for.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Whether a request's thread has lately given this one work, which a background thread never gets.
bool TakesTasks(const Host& host, const Thread& thread);

// The job for a call that a thread which takes tasks now begins, if a request is owed one.
Job* JobForHelper(Host& host, Thread& thread, const Endpoint& server);

// Whether the task began before the owner's request, or has the size of another's and not of its.
bool CannotBeFor(Host& host, Job& task, Job& owner);

// The helper's `task` has woken the thread that works on `owner`, and so is part of that.
void ConfirmTask(Host& host, Job& task, Job& owner);

// A client's own loop wakes the threads that wait for its answers, in the order in which it read
// those. Returns whether this wake was such a one.
bool DeliverAnswer(Host& host, Thread& loop, const Thread& waiter);

// A task may be several calls. Those that the helper has made since it last returned one, and since
// the owner's thread began to wait, are the owner's too.
void ConfirmEarlierTasks(Host& host, Thread& helper, Job& owner, Nanos asleep_since);

// The hop is being answered, so a task that is still under way, or of the wrong size, was probably
// another request's.
void SettleHelpers(Host& host, OpenHop& hop);

}  // namespace stitch::slice
