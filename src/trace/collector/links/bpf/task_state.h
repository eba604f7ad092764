// What tasks.h keeps for each thread.
#pragma once

#include "trace/collector/bpf/kernel.h"

struct task_state {
  bool known;  // It runs tasks of CPython.
  u8 asked;    // How often user space has been asked about it.
  u8 skips;    // Writes until it may be again.
};
