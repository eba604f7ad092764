// Where a process's runtime keeps what the kernel side reads. Fields of 16 bits are offsets.
#pragma once

#include <linux/types.h>

struct python_plan {
  __u64 interpreters;  // Points to the first.
  __u64 code_type;
  __u16 first_thread;
  __u16 next_thread, thread_pointer;
  __u16 c_frame;  // Of what holds `frame`, or 0 if the thread's state does.
  __u16 frame;
  __u16 caller, code;
  __u16 file, name;
  __u16 collecting;  // In an interpreter.
};

enum { PYTHON_COLLECTS = 1 };  // Ends a trail during a garbage collection.

// A frame in a sample's trail is the address of its code, under a check of two words that that
// held.
enum { FRAME_CHECK_SHIFT = 48 };
static inline __u64 checked_frame(__u64 code, __u64 first, __u64 second) {
  return code | ((first + 3 * second) * 0x9E3779B97F4A7C15ULL) >> FRAME_CHECK_SHIFT
                                                                      << FRAME_CHECK_SHIFT;
}

// Of PHP or Ruby.
struct script_plan {
  __u64 php_top;   // Points to the top frame. 0 for Ruby.
  __u16 php_file;  // In a function.
  __u16 ruby_frame_bytes;
  __u32 ruby_slot;  // The kernel side finds it, and keeps it here.
};

enum { JAVA_CLASS_WIDE, JAVA_CLASS_NARROW, JAVA_CLASS_IN_MARK };

struct java_plan {
  __u64 threads;  // Points to the list of them.
  __u64 heap_base, class_base;
  __u64 bad_colours, colour_bits;  // Of ZGC: where it keeps each, or 0.
  __u8 narrow, heap_shift, class_form, class_shift;
  __u16 own_thread;  // From the thread pointer.
  __u16 list_length, list_items;
  // In a JavaThread. `object` is the virtual thread, if it carries one.
  __u16 carrier, object;
  __u16 awaited_monitor, awaited_notice, os_thread, stack_base, stack_size;
  __u16 owner_id, lock_stack;  // 0 in releases that have none.
  __u16 locks;                 // In that stack.
  __u16 tid, class_name, symbol_text;
  __u16 monitor_object, monitor_owner;
  // In Java's objects.
  __u16 thread_id, blocker, native_thread, lock_owner;
  __u16 virtual_state, virtual_timeout;  // 0 in releases that have none.
};

enum { PLAN_NONE, PLAN_PYTHON, PLAN_JAVA, PLAN_SCRIPT };

struct runtime_plan {
  __u64 kind;
  union {
    struct python_plan python;
    struct java_plan java;
    struct script_plan script;
  };
};
