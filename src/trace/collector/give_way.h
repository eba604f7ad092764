#pragma once

#include "trace/event/event.h"

namespace stitch {

// Asks for a long time slice for the calling thread and those that it starts. From Linux 6.12, a
// thread with a shorter one then takes the CPU as it wakes, and does not wait for a batch to be
// encoded. Unlike a lower priority, this keeps our share of a saturated CPU.
void GiveWay(Nanos slice);

}  // namespace stitch
