// What tasks.h keeps for each thread.
#pragma once

#include "task_records.h"
#include "trace/collector/bpf/kernel.h"

// A copy of a part of the object that a walk has come to. A read of user memory costs about the
// same for one word as for a cache line.
enum { VIEW_WORDS = 20 };
struct object_view {
  u64 start;
  u64 bytes;  // 0 if it could not be read.
  u64 words[VIEW_WORDS];
};

struct task_state {
  bool known;     // It runs tasks of CPython.
  bool awaits;    // They are asyncio's, whose own reads and replies tell nothing.
  bool carries;   // It runs virtual threads of a JVM.
  u8 asked;       // How often it has been looked at in vain.
  u8 skips;       // Transfers until it may be again.
  u32 described;  // The epoch for which the thread's `python` will do.
};
