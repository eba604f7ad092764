// What tasks.h keeps for each thread.
#pragma once

#include "trace/collector/bpf/kernel.h"

struct task_state {
  bool known;    // It runs tasks of CPython.
  bool awaits;   // They are asyncio's, whose own reads and replies tell nothing.
  bool carries;  // It runs virtual threads of a JVM.
  u8 asked;      // How often it has been looked at in vain.
  u8 skips;      // Transfers until it may be again.
};
