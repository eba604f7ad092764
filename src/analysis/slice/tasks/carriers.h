// Keeps each task's timeline, from the steps of its scheduler and the events of its carriers.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// What markers.cc does with an event, given its checksum.
using EventRule = void (*)(Host&, Thread&, const Event&, uint64_t);

// Applies an event of a thread that has turned to a task: to the task, if it is the task's doing.
void ApplyOnCarrier(Host& host, Thread& carrier, const Event& event, uint64_t checksum,
                    EventRule rule);

// The task that the thread is running, or else the thread.
Id TaskOrThread(Host& host, Id id);

// `event` is a Type::kTask.
void TakeStep(Host& host, Thread& carrier, const Event& event);

// The kernel's thread that ran a task as it ended its longest hold of a lock in that time. If it
// had none, the last that ran it.
uint32_t TidDuring(const Thread& thread, Interval time);

}  // namespace stitch::slice
