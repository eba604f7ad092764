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

}  // namespace stitch::slice
