// Since when a loop's polls have been set to end at one time. A timer that was set before a call's
// answer came cannot have waited for that answer.
#pragma once

#include "trace/collector/bpf/threads.h"

static __always_inline u32 millis_now(void) { return bpf_ktime_get_ns() / 1000000; }

static __always_inline bool only_glances(const struct thread* thread) {
  return (thread->flags & FLAG_TIMED) && thread->timeout == 0;
}

// The thread goes to sleep in a poll.
__noinline int note_deadline(struct thread* thread) {
  enum { ROUNDING = 2 };  // A loop counts whole milliseconds, from the start of its turn.
  if (!thread || only_glances(thread)) return 0;
  u32 now = millis_now(), deadline = thread->flags & FLAG_TIMED ? now + thread->timeout : 0;
  if (deadline - thread->deadline + ROUNDING <= 2 * ROUNDING) return 0;
  thread->deadline = deadline;
  thread->deadline_since = now;
  return 0;
}

// That poll has timed out. In milliseconds.
__noinline u32 deadline_age(struct thread* thread) {
  if (!thread || !thread->deadline || only_glances(thread)) return 0;
  thread->deadline = 0;
  return millis_now() - thread->deadline_since;
}
