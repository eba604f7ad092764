// All that differs between x86-64 and arm64 in the kernel's programs. See
// journal/collector/arm64.md.
#pragma once

#include <asm/unistd.h>

#include "kernel.h"

// pt_regs has a thread's saved registers, named for what they hold in a system call. Linux has
// always laid them out so. An interrupt or a fault leaves a negative `number`.
#ifdef __aarch64__

struct pt_regs {
  u64 result, second, third, fourth, fifth, sixth, others[23], fp, lr, sp, ip, flags, first;
  s32 number;
};

// The result takes the first argument's place, and may equal it. So the registers cannot tell a
// call from the way back, and only a hook at the next entry can.
#define NEEDS_ENTRY_HOOK 1
#define RENUMBERS_CALLS 1

static __always_inline bool is_in_call(const struct pt_regs* regs, bool returned) {
  return regs->number >= 0 && regs->result == regs->first && !returned;
}

static __always_inline u64 link_register(const struct pt_regs* regs) { return regs->lr; }

static __always_inline bool is_32_bit(struct task_struct* task) {
  const u64 tif_32bit = 1 << 22;
  return task->thread_info.flags & tif_32bit;
}

// What pthread_self gives. Here no register has that, but glibc tells the kernel of a field in it.
enum { ROBUST_HEAD = 0xe0 };
static __always_inline u64 thread_pointer(void) {
  return address_of(((struct task_struct*)bpf_get_current_task_btf())->robust_list) - ROBUST_HEAD;
}
static __always_inline u64 thread_pointer_of(u64 task) {
  return READ_ADDRESS(task_struct, task, robust_list) - ROBUST_HEAD;
}

// Another CPU sees the loads and stores before this one before those after it. BPF has no fence,
// but an exchange is defined to be one, wherever its word is.
static __always_inline void keep_order(void) {
  volatile u64 word = 0;
  barrier();
  __sync_lock_test_and_set(&word, 0);
  barrier();
}

#else

struct pt_regs {
  u64 others[4], fp, bx, r11, fourth, sixth, fifth, result, cx, third, second, first, number;
  u64 ip, cs, flags, sp;
};

#define NEEDS_ENTRY_HOOK 0
#define RENUMBERS_CALLS 0

// The kernel puts -ENOSYS where the result will go.
static __always_inline bool is_in_call(const struct pt_regs* regs, bool returned) {
  const long no_result_yet = -38;
  return (long)regs->number >= 0 && (long)regs->result == no_result_yet;
}

static __always_inline u64 link_register(const struct pt_regs* regs) { return 0; }

static __always_inline bool is_32_bit(struct task_struct* task) {
  const u32 ts_compat = 2;
  return task->thread_info.status & ts_compat;
}

static __always_inline u64 thread_pointer(void) {
  return ((struct task_struct*)bpf_get_current_task_btf())->thread.fsbase;
}
static __always_inline u64 thread_pointer_of(u64 task) {
  return READ(task_struct, task, thread.fsbase);
}

// The processor keeps loads in order, and stores too.
static __always_inline void keep_order(void) { barrier(); }

#endif

// 1 past the last. An array would take stack, and the verifier would follow each branch.
static __always_inline u64 argument(struct pt_regs* regs, u32 index) {
  u64 chosen = 1 << (index & 7);
  barrier_var(chosen);
  return (regs->first & -(chosen & 1)) | (regs->second & -(chosen >> 1 & 1)) |
         (regs->third & -(chosen >> 2 & 1)) | (regs->fourth & -(chosen >> 3 & 1)) |
         (regs->fifth & -(chosen >> 4 & 1)) | (regs->sixth & -(chosen >> 5 & 1)) |
         ((chosen >> 6 | chosen >> 7) & 1);
}
