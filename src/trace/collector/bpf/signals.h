// Who else got a signal that the collector got. Nothing in a signal says that it went to a whole
// group, and one that the command has had must not be passed on to it.
#pragma once

#include "threads.h"

struct signal_history signalled_collector[SIGNAL_SLOTS];
struct signal_history signalled_command[SIGNAL_SLOTS];  // By anyone but the collector.

u8 was_traced[SIGNAL_SLOTS];  // The sender of the last of those.

// The kernel holds a lock of the target's.
static __always_inline void note_signal(struct signal_history* history, u64 count, u32 sender) {
  history->times[count % SIGNAL_TIMES] = bpf_ktime_get_ns();
  history->senders[count % SIGNAL_TIMES] = sender;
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
  u32 sender = bpf_get_current_pid_tgid() >> 32;
  struct signal_history* ours = &signalled_collector[signal];
  struct signal_history* commands = &signalled_command[signal];
  if (target == own_pid) note_signal(ours, ours->count, sender);
  if (target != scope.pid || process_number(bpf_get_current_task()) == deputy_pid) return 0;
  // Workers that signal their master all the time take turns in one place, so that they push out
  // nothing that the collector got too.
  u64 last = commands->count - 1;
  bool shared = false;
  for (int i = 0; i < SIGNAL_TIMES; i++)
    shared |= ours->senders[i] == commands->senders[last % SIGNAL_TIMES];
  bool replaces = commands->count != 0 && !shared && was_traced[signal];
  was_traced[signal] = find_thread(bpf_get_current_task_btf()) != 0;
  note_signal(commands, replaces ? last : last + 1, sender);
  return 0;
}
