// Who else got a signal that the collector got. Nothing in a signal says that it went to a whole
// group, and one that the command has had must not be passed on to it.
#pragma once

#include "threads.h"

struct signal_history signalled_collector[SIGNAL_SLOTS];
struct signal_history signalled_command[SIGNAL_SLOTS];  // By anyone but the collector.

// The kernel holds a lock of the target's.
static __always_inline void note_signal(struct signal_history* history) {
  u64 count = history->count;
  history->times[count % SIGNAL_TIMES] = bpf_ktime_get_ns();
  keep_order();
  history->count = count + 1;
}

SEC("?tp_btf/signal_generate")
int on_signal(u64* arguments) {
  enum { SIGCHLD = 17, SIGURG = 23, SIGPROF = 27 };  // These are frequent.
  u32 signal = arguments[0];
  if (signal >= SIGNAL_SLOTS || signal == SIGCHLD || signal == SIGURG || signal == SIGPROF)
    return 0;
  u32 target = process_number(address_of((void*)arguments[2]));
  barrier_var(signal);
  signal &= SIGNAL_SLOTS - 1;
  if (target == own_pid) note_signal(&signalled_collector[signal]);
  if (target == scope.pid && process_number(bpf_get_current_task()) != own_pid)
    note_signal(&signalled_command[signal]);
  return 0;
}
