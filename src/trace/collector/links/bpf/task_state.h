// What tasks.h keeps for each thread.
#pragma once

#include "trace/collector/bpf/kernel.h"

// A copy of the object that a walk has come to, from a little before it. A read of user memory
// costs about the same for one word as for all of these.
enum { VIEW_BEFORE = 32, VIEW_WORDS = 20 };
struct object_view {
  u64 start;  // 0 if it could not be read.
  u64 words[VIEW_WORDS];
};

struct task_state {
  bool known;    // It runs tasks of CPython.
  bool awaits;   // They are asyncio's, whose own reads and replies tell nothing.
  bool carries;  // It runs virtual threads of a JVM.
  u8 asked;      // How often it has been looked at in vain.
  u8 skips;      // Transfers until it may be again.
};
