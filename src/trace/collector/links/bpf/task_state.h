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

// On the stack, Linux 6.18 would try all of its values, and give up.
struct python_walk {
  u64 at;
  u64 fields;   // Those of the last task that was passed. After a dead end, its arguments.
  u64 task;     // That task.
  u64 witness;  // What may name it as the one that serves the connection.
  u32 dead_ends;
  bool awaited;   // It has passed a future.
  bool serves;    // The task serves the connection's present request.
  u32 client;     // Its descriptor plus 1,
  u32 client_id;  // or its id.
  // Objects that last as long as a connection: the farthest of the call's, and the nearest of the
  // client's.
  u64 lasting[2];
};

struct task_state {
  bool known;     // It runs tasks of CPython.
  bool awaits;    // They are asyncio's, whose own reads and replies tell nothing.
  bool carries;   // It runs virtual threads of a JVM.
  u8 asked;       // How often it has been looked at in vain.
  u8 skips;       // Transfers until it may be again.
  u32 described;  // The epoch for which the thread's `python` will do.
};
