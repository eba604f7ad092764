// What a probe can see of the process.
#pragma once

#include "trace/collector/bpf/machine.h"

static __always_inline u64 user_word(u64 address) {
  u64 word = 0;
  bpf_probe_read_user(&word, sizeof(word), (void*)address);
  return word;
}

// The registers at a probe, named for the arguments that C and Go pass in them. RETURN_ADDRESS
// holds at the start of a function, and has_not_returned takes that and the stack pointer then.
#ifdef __aarch64__

struct c_registers {
  union {
    u64 first, result;
  };
  u64 second, third, fourth, fifth, others[25], lr, sp;
};
struct go_registers {
  u64 first, second, third, fourth, fifth, sixth, seventh, others[21];
  u64 goroutine, fp, lr, sp, ip, flags;
};
#define RETURN_ADDRESS(regs) ((regs)->lr)

static __always_inline bool was_lower_or_same(u64 flags) {
  const u64 carry = 1 << 29, zero = 1 << 30;
  return (flags & (carry | zero)) != carry;
}

static __always_inline u64 first_spilled_by_go(const struct go_registers* regs) {
  return user_word(user_word(regs->fp) + 16);
}

// Every function that calls another keeps a frame pointer.
static __always_inline bool has_not_returned(const struct pt_regs* regs, u64 sp, u64 returns_to) {
  u64 frame = regs->fp, outermost = 0;
#pragma nounroll
  for (int depth = 0; depth < 24 && frame != 0 && frame < sp; depth++)
    frame = user_word(outermost = frame);
  return (user_word(outermost + 8) ^ returns_to) << 16 == 0;  // Less any signature.
}

#else

struct c_registers {
  u64 others[9], fifth, result, fourth, third, second, first, more[4], sp;
};
struct go_registers {
  u64 r15, goroutine, r13, r12, fp, second, r11, r10, seventh, sixth, first, third, dx, fifth;
  u64 fourth, number, ip, cs, flags, sp;
};
#define RETURN_ADDRESS(regs) user_word((regs)->sp)

static __always_inline bool was_lower_or_same(u64 flags) {
  const u64 carry = 1, zero = 1 << 6;
  return flags & (carry | zero);
}

static __always_inline u64 first_spilled_by_go(const struct go_registers* regs) {
  return user_word(regs->fp + 16);
}

static __always_inline bool has_not_returned(const struct pt_regs* regs, u64 sp, u64 returns_to) {
  return user_word(sp) == returns_to;
}

#endif
