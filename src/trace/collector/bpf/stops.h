// Threads that a freezer, a stop signal or a debugger holds. Like those that a quota throttles,
// they could run and are not let: see kSwitchOut in trace/event/event.h.
#pragma once

#include "threads.h"

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct task_struct___stops {
  unsigned __state;
  unsigned frozen : 1;
};
#pragma clang attribute pop

enum {
  TASK_INTERRUPTIBLE = 1,
  TASK_STOPPED_OR_TRACED = 0xc,
  TASK_FREEZABLE = 0x2000,
  TASK_FROZEN = 0x8000
};

// Why a task that leaves its CPU in this state is held, or 0 if it only sleeps. The freezer of
// cgroup v1 has a state of its own, and that of v2 a flag.
static __always_inline u8 stop_reason(struct task_struct* task, u32 state) {
  if (likely(!(state & (TASK_STOPPED_OR_TRACED | TASK_FREEZABLE | TASK_FROZEN)))) return 0;
  if (state & TASK_STOPPED_OR_TRACED) return REASON_STOPPED;
  if (state & TASK_FROZEN) return REASON_FROZEN;
  // A parent that waits for its vfork child has the flag too, but no signal can wake it.
  if (!(state & TASK_INTERRUPTIBLE)) return 0;
  struct task_struct___stops* flags = (void*)task;
  return bpf_core_field_exists(flags->frozen) && BPF_CORE_READ_BITFIELD(flags, frozen)
             ? REASON_FROZEN
             : 0;
}

// The freezer of cgroup v1 takes a thread in a futex wait or a timed sleep where it lies, with no
// switch. Only the wake of the thaw shows that, so when it began is not known.
static __always_inline void note_thaw(struct task_struct* task, struct thread* thread) {
  if (likely(!(((struct task_struct___stops*)task)->__state & TASK_FROZEN)) || thread->stop_reason)
    return;
  thread->stop_reason = REASON_OVERSLEPT;
  thread->stopped_since = bpf_ktime_get_ns();
}

// A sample of the whole stop, with no stack, carries its reason to the requests that it held up.
__noinline int note_end_of_stop(struct thread* thread, u64 now) {
  if (!thread) return 0;
  u64 micros = (now - thread->stopped_since) / 1000 + 1;
  struct event_record event = {.position = micros >> 32 ? ~0U : micros,
                               .value = thread->id,
                               .type = EV_SAMPLE,
                               .op = OP_SLEEP,
                               .flags = thread->stop_reason};
  thread->stop_reason = 0;
  if (now) emit(&event, true);
  return 0;
}
