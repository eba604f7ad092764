// Applies the events of trace/event/queue.h.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

void TakeQueueStep(Host& host, Thread& thread, const Event& event);
void TakeMessage(Host& host, Thread& thread, const Event& event);

}  // namespace stitch::slice
