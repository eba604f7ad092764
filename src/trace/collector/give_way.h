#pragma once

#include "trace/event/event.h"

namespace stitch {

// Asks for a long time slice for the calling thread and those that it starts. From Linux 6.12, a
// thread with a shorter one then takes the CPU as it wakes, and does not wait for a batch to be
// encoded. Unlike a lower priority, this keeps our share of a saturated CPU.
void GiveWay(Nanos slice);

// Keeps the calling thread to a two-hundredth of a core, after a first burst.
class SmallShare {
 public:
  explicit SmallShare(Nanos burst) : burst_(burst) {}

  // How long it should now rest, for the work that it has done.
  Nanos Rest();

 private:
  Nanos burst_;
  Nanos worked_ = 0;
  Nanos paid_at_ = 0;  // When the work so far is paid for.
};

}  // namespace stitch
