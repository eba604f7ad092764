// Calls whose request the collector has named, by the program's pointers or by what they repeat.
// No guess overrules that.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The job for a call that the thread is beginning, if an event just ahead names its request.
Job* JobForNamedCall(Host& host, Thread& thread, const Object& connection, bool framed);

// Takes a Type::kServes event.
void TakeServes(Host& host, Thread& thread, Object& connection, const Event& event);

// The hop has too many calls for the model. If the collector named nearly all of them, then the
// rest that went to the same server were a poller's.
void LeaveOutUnnamed(Host& host, OpenHop& hop);

}  // namespace stitch::slice
