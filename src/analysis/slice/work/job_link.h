#pragma once

#include "analysis/slice/pool.h"
#include "trace/event/event.h"

namespace stitch::slice {

// What the rules of link/ have noted of a job.
struct JobLink {
  // Others may read `prompted`.
  bool confirmed = false;  // A reply followed from it.
  bool task = false;       // A helper did it.
  bool tied = false;       // And no count of calls may move it: see link/ties.h.
  bool prompted = false;   // Only a wake began it, and it has neither called nor been returned.
  uint64_t ticket = 0;     // Of its entry in a thread's list of inputs, or 0.
  uint32_t turn = 0;       // That thread's, when the entry was made.
  Nanos began = 0;         // When a worker took it, and when that handed it back, if it did.
  Nanos finished = 0;
  Nanos ready = 0;  // Its last step before that.
  Id worker = 0;    // Who did, until a loop goes on with it.

  Nanos roused = 0;  // As a pool's turn: when its worker's sleep ended.
};

}  // namespace stitch::slice
