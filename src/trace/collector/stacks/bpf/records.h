// What the kernel side sends of a thread's stacks. None of it leaves the host.
#pragma once

#include <linux/types.h>

enum { KERNEL_FRAMES = 24, SAMPLED_STACK_BYTES = 8192, KERNEL_NAME_BYTES = 64 };

struct sample_record {
  __u64 time;
  __u64 slept;    // When the sleep began, or 0 on a CPU.
  __u64 started;  // When the process did.
  __u32 thread;
  __u32 process;
  __u32 pid;
  __u32 kernel_bytes;
  __u64 kernel[KERNEL_FRAMES];
};

// The frames of a runtime that keeps them off the stack, innermost first.
enum { TRAIL_FRAMES = 96 };
struct trail {
  __u64 count;
  __u64 frames[TRAIL_FRAMES];
};

// Follows a sample_record, unless that was taken where the thread's memory is out of reach.
struct user_stack {
  __u64 ip;
  __u64 sp;
  __u64 bp;
  __u64 lr;
  __u64 bytes;
  __u8 stack[SAMPLED_STACK_BYTES];
  struct trail trail;
};

// Follows a user_stack in the processes whose stacks have lately been too deep for that. It has the
// stack's outermost frames.
enum { OUTER_STACK_BYTES = 24576, DEEP_PROCESSES = 64 };
struct outer_stack {
  __u64 address;
  __u64 bytes;
  __u8 stack[OUTER_STACK_BYTES];
};

// A thread that is still asleep. User space reads its stack.
struct sleeper_record {
  struct sample_record sample;
  __u64 ip;
  __u64 sp;
  __u64 bp;
  __u64 lr;
  __u64 thread_pointer;
};

// Each kind of sleep has an allowance of its own, so that idle threads cannot crowd out a disk.
enum { SLEEP_IN_KERNEL, SLEEP_ON_FUTEX, SLEEP_OTHER, SLEEP_ON_LOCK, SLEEP_ON_PEER, SLEEP_KINDS };
