// Which requests a write answers, on a connection that carries several at once with no frames.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Whether the thread is a worker whose job has made calls.
bool HasCallsOfItsOwn(const Host& host, const Thread& thread);

// The thread is entering such a write. Takes the hops that need wait no longer off the list, and
// calls `done` for each.
void ClaimForUnframedWrite(Host& host, Thread& thread, std::vector<Ref<OpenHop>>& waiting,
                           void (*done)(Host&, OpenHop&));

}  // namespace stitch::slice
