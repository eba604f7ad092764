// What a Java thread is about to sleep for, and who owns it. Its futex is its own, and tells
// neither.
#pragma once

#include "trace/collector/languages/java/bpf/objects.h"
#include "trace/collector/stacks/bpf/records.h"

#define BEGINS_WITH(text, start) (bpf_strncmp(text, sizeof(start) - 1, start) == 0)

// By the class of the object that a thread has parked on. Only the low bit says that the object
// records its owner.
__noinline int awaited_by_class(const struct java_plan* plan, u64 blocker) {
  enum { PACKAGE = sizeof("java/util/concurrent") };
  char name[48] = {};
  if (!plan) return 0;
  u64 symbol = runtime_word(java_class(plan, blocker) + plan->class_name);
  bpf_probe_read_user(name, sizeof(name), (void*)(symbol + plan->symbol_text));
  if (!BEGINS_WITH(name, "java/util/concurrent/")) return 0;
  const char* rest = name + PACKAGE;
  if (BEGINS_WITH(rest, "locks/Reentrant")) return AWAITS_LOCK | 1;
  if (BEGINS_WITH(rest, "locks/StampedLock")) return AWAITS_LOCK;
  if (BEGINS_WITH(rest, "Semaphore") || BEGINS_WITH(rest, "SynchronousQueue")) return AWAITS_PLACE;
  return AWAITS_NEWS;
}

// The owner took the lock before it had a monitor, and has noted that only on its own stack of
// locks.
enum { ANONYMOUS_OWNER = 1, FIRST_OWNER = 3, LOCK_STACK_SLOTS = 8 };

// `owner` is the monitor's word for it: from JDK 24 an id, and before that the thread or a place in
// its stack.
__noinline int owns_monitor(const struct java_plan* plan, u64 thread, u64 owner, u64 object) {
  if (!plan || !thread) return false;
  if (owner == ANONYMOUS_OWNER) {
    u64 locks[LOCK_STACK_SLOTS] = {};
    u32 first = plan->lock_stack + plan->locks, top = runtime_word(thread + plan->lock_stack);
    if (top > first) bpf_probe_read_user(locks, sizeof(locks), (void*)(thread + first));
    for (u32 at = 0; at < LOCK_STACK_SLOTS; at++) {
      if (first + at * sizeof(*locks) < top && locks[at] == object) return true;
    }
    return false;
  }
  if (plan->owner_id) return runtime_word(thread + plan->owner_id) == owner;
  return thread == owner ||
         runtime_word(thread + plan->stack_base) - owner < runtime_word(thread + plan->stack_size);
}

struct owner_search {
  const struct java_plan* plan;
  u64 threads, owner, object, found;
};

static long try_java_thread(u32 index, struct owner_search* search) {
  u64 thread = runtime_word(search->threads + index * sizeof(thread));
  if (!owns_monitor(search->plan, thread, search->owner, search->object)) return 0;
  search->found = thread;
  return 1;
}

// The thread that was last found for an owner's word, by a hash of that.
enum { OWNER_BITS = 12, MOST_JAVA_THREADS = 2048 };
u64 monitor_owners[1 << OWNER_BITS];

__noinline u64 monitor_owner(const struct java_plan* plan, u64 monitor) {
  if (!plan) return 0;
  struct owner_search search = {plan, .owner = runtime_word(monitor + plan->monitor_owner)};
  if (search.owner == ANONYMOUS_OWNER && plan->lock_stack)
    search.object = java_handle(plan, monitor + plan->monitor_object);
  if (search.owner < FIRST_OWNER && !search.object) return 0;
  u64* known = &monitor_owners[hash_index(search.owner + plan->threads, OWNER_BITS)];
  u64 last = *(volatile u64*)known;
  if (owns_monitor(plan, last, search.owner, search.object)) return last;
  u64 list = runtime_word(plan->threads);
  u32 count = runtime_word(list + plan->list_length);
  search.threads = runtime_word(list + plan->list_items);
  bpf_loop(count < MOST_JAVA_THREADS ? count : MOST_JAVA_THREADS, try_java_thread, &search, 0);
  return *known = search.found;
}

// Adds to the entry of a futex wait.
__noinline int note_java_wait(struct thread* thread, struct event_record* entry) {
  if (!thread || !entry) return 0;
  thread->futex_sleep = 0;
  const struct runtime_plan* found = entry->position ? 0 : plan_of(thread, PLAN_JAVA);
  if (!found) return 0;
  const struct java_plan* plan = &found->java;
  u64 self = java_thread(plan), owner = 0;
  if (!java_carrier(plan, self)) return 0;
  u64 monitor = runtime_word(self + plan->awaited_monitor);
  if (monitor) {
    entry->flags |= AWAITS_LOCK;
    owner = monitor_owner(plan, monitor);
  } else if (runtime_word(self + plan->awaited_notice)) {
    entry->flags |= AWAITS_NEWS;
  } else {
    u64 blocker = java_field(plan, java_handle(plan, self + plan->object), plan->blocker);
    int awaited = blocker ? awaited_by_class(plan, blocker) : 0;
    if (!blocker) thread->futex_sleep = SLEEP_OTHER;
    entry->flags |= awaited & AWAITS_ANY;
    u64 object = awaited & 1 ? java_field(plan, blocker, plan->lock_owner) : 0;
    if (object) owner = runtime_word(object + plan->native_thread);
  }
  u8 kind = entry->flags & AWAITS_ANY;
  if (kind == AWAITS_LOCK || kind == AWAITS_PLACE) thread->futex_sleep = SLEEP_ON_LOCK;
  if (owner && owner != self)
    entry->position = runtime_word(runtime_word(owner + plan->os_thread) + plan->tid);
  return 0;
}
