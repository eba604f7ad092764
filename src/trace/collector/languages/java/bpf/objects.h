// A JVM's threads and objects, as the current thread sees them.
#pragma once

#include "trace/collector/languages/bpf/runtimes.h"

// ZGC puts colours in its pointers. One of a bad colour may lead to where the object used to be.
__noinline u64 java_pointer(const struct java_plan* plan, u64 slot) {
  u64 word = runtime_word(slot);
  if (!plan || !plan->bad_colours) return word;
  if (word & runtime_word(plan->bad_colours)) return 0;
  return plan->colour_bits ? word >> (runtime_word(plan->colour_bits) & 63) : word;
}

// The object that a field of the JVM's own refers to.
static __always_inline u64 java_handle(const struct java_plan* plan, u64 field) {
  u64 slot = runtime_word(field);
  return slot ? java_pointer(plan, slot) : 0;
}

// The object that a field of another refers to.
static __always_inline u64 java_field(const struct java_plan* plan, u64 object, u16 offset) {
  if (!object) return 0;
  if (!plan->narrow) return java_pointer(plan, object + offset);
  u32 narrow = 0;
  bpf_probe_read_user(&narrow, sizeof(narrow), (void*)(object + offset));
  return narrow ? plan->heap_base + ((u64)narrow << (plan->heap_shift & 63)) : 0;
}

static __always_inline u64 java_class(const struct java_plan* plan, u64 object) {
  enum { CLASS = 8, CLASS_IN_MARK_SHIFT = 42 };
  u64 word = runtime_word(object + (plan->class_form == JAVA_CLASS_IN_MARK ? 0 : CLASS));
  if (plan->class_form == JAVA_CLASS_WIDE) return word;
  u64 narrow = plan->class_form == JAVA_CLASS_IN_MARK ? word >> CLASS_IN_MARK_SHIFT : (u32)word;
  return plan->class_base + (narrow << (plan->class_shift & 63));
}

// The JVM's own threads, such as its collector's, have a shorter thing there.
static __always_inline u64 java_thread(const struct java_plan* plan) {
  return runtime_word(thread_pointer() + plan->own_thread);
}

// Its java.lang.Thread, or 0 if it has none that leads back to it.
static __always_inline u64 java_carrier(const struct java_plan* plan, u64 thread) {
  u64 object = thread ? java_handle(plan, thread + plan->carrier) : 0;
  return object && runtime_word(object + plan->native_thread) == thread ? object : 0;
}

// Java's id for the virtual thread that the current one carries, or 0.
__noinline u64 running_virtual_thread(const struct thread* thread) {
  const struct runtime_plan* found = thread ? plan_of(thread, PLAN_JAVA) : 0;
  if (!found) return 0;
  const struct java_plan* plan = &found->java;
  u64 self = java_thread(plan);
  u64 carrier = java_carrier(plan, self);
  u64 object = carrier ? java_handle(plan, self + plan->object) : 0;
  return object && object != carrier ? runtime_word(object + plan->thread_id) : 0;
}
