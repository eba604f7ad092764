// What a probe can see of the process.
#pragma once

#include "trace/collector/bpf/kernel.h"

// The registers at a probe, as x86-64 Linux has always laid them out.
struct registers {
  u64 r15, r14, r13, r12, bp, bx, r11, r10, r9, r8, ax, cx, dx, si, di, orig_ax, ip, cs, flags, sp;
};

static __always_inline u64 user_word(u64 address) {
  u64 word = 0;
  bpf_probe_read_user(&word, sizeof(word), (void*)address);
  return word;
}
