// A virtual thread parks with no system call. So its carrier looks at the last one that it saw
// read, when it next sleeps or uses a socket for another.
#pragma once

#include "trace/collector/delays/bpf/delays.h"
#include "trace/collector/languages/java/bpf/locks.h"

// Of java.lang.VirtualThread's `state`.
enum { VIRTUAL_TIMED_PARKED = 7, VIRTUAL_BLOCKED = 13 };

__noinline int tell_of_park(struct thread* thread) {
  if (!thread) return 0;
  u64 object = thread->last_virtual.object;
  thread->last_virtual.object = 0;
  const struct runtime_plan* found = object ? plan_of(thread, PLAN_JAVA) : 0;
  if (!found) return 0;
  const struct java_plan* plan = &found->java;
  // A collection may have moved it.
  if (runtime_word(object + plan->thread_id) != thread->last_virtual.id) return 0;
  u32 state = plan->virtual_state ? runtime_word(object + plan->virtual_state) : 0;
  u64 blocker = java_field(plan, object, plan->blocker);
  int awaited = blocker ? awaited_by_class(plan, blocker) : 0;
  if (state == VIRTUAL_BLOCKED || (awaited & AWAITS_ANY) == AWAITS_LOCK) {
    u64 owner = awaited & 1 ? java_field(plan, blocker, plan->lock_owner) : 0;
    u64 native = owner ? runtime_word(owner + plan->native_thread) : 0;
    u32 tid = native ? runtime_word(runtime_word(native + plan->os_thread) + plan->tid) : 0;
    emit_delay(thread->last_virtual.client, DELAY_PARKED_AT_LOCK, tid, true);
  } else if (state == VIRTUAL_TIMED_PARKED && !blocker) {
    u64 micros = plan->virtual_timeout ? runtime_word(object + plan->virtual_timeout) / 1000 : 0;
    emit_delay(thread->last_virtual.client, DELAY_PARKED_FOR_TIME, micros >> 31 ? 0 : micros, true);
  }
  return 0;
}

// The virtual thread `id` has used a socket. `client` is its request's, if it has just read.
__noinline int watch_virtual_thread(struct thread* thread, u64 id, u32 client) {
  if (!thread) return 0;
  if (thread->last_virtual.id != id) tell_of_park(thread);
  thread->last_virtual.object = 0;
  const struct runtime_plan* found = client ? plan_of(thread, PLAN_JAVA) : 0;
  if (!found) return 0;
  const struct java_plan* plan = &found->java;
  thread->last_virtual.object = java_handle(plan, java_thread(plan) + plan->object);
  thread->last_virtual.id = id;
  thread->last_virtual.client = client;
  return 0;
}
