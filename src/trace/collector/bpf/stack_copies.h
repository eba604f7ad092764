// Copies of a thread's stack. Programs keep messages there, so under `kernel_only` a copy has only
// the words that unwinding needs: addresses of code, and of the stack itself.
#pragma once

#include "output.h"

enum { STACK_PIECE_WORDS = 16, STACK_PIECE_BYTES = 8 * STACK_PIECE_WORDS };
enum { DEEPEST_STACK = 64 << 20 };

struct address_filter {
  u64 code, code_bytes;  // The program's.
  u64 libraries_end;
  u64 sp;
};

static __always_inline struct address_filter filter_of_current(void) {
  struct task_struct* task = bpf_get_current_task_btf();
  struct mm_struct* memory = task->mm;
  return (struct address_filter){memory->start_code, memory->end_code - memory->start_code,
                                 memory->mmap_base, ((struct pt_regs*)bpf_task_pt_regs(task))->sp};
}

// `word` if it is such an address, and otherwise 0.
__noinline u64 only_address(const struct address_filter* filter, u64 word) {
  const u64 libraries_bytes = 1ULL << 38;
  if (!filter) return 0;
  bool is_address = word - filter->code < filter->code_bytes ||
                    filter->libraries_end - word < libraries_bytes ||
                    word - filter->sp < DEEPEST_STACK;
  return is_address ? word : 0;
}

// For a register that mostly has an address, but in which code may keep anything.
static __always_inline u64 if_allowed(u64 word) {
  if (!kernel_only || !word) return word;
  struct address_filter filter = filter_of_current();
  return only_address(&filter, word);
}

struct stack_piece {
  u64 words[STACK_PIECE_WORDS];
};

// Returns whether it could be read. The other words never reach `to`, which user space can see.
__noinline int copy_addresses(struct stack_piece* to, u64 from) {
  if (!to) return false;
  struct address_filter filter = filter_of_current();
  for (u32 at = 0; at < STACK_PIECE_WORDS; at += 4) {
    u64 words[4];
    if (bpf_probe_read_user(words, sizeof(words), (void*)(from + 8 * at)) != 0) return false;
    for (u32 word = 0; word < 4; word++) to->words[at + word] = only_address(&filter, words[word]);
  }
  return true;
}

// Returns how many bytes could be read: a shallow stack ends early. Both sizes are constants.
static __always_inline u64 copy_stack(u8* to, u64 from, u32 size, u32 chunk) {
  u64 bytes = 0;
  if (kernel_only) {
#pragma nounroll
    while (bytes < size && copy_addresses((void*)(to + bytes), from + bytes))
      bytes += STACK_PIECE_BYTES;
    return bytes;
  }
#pragma unroll
  for (u32 at = 0; at < size; at += chunk) {
    if (bpf_probe_read_user(to + at, chunk, (void*)(from + at)) != 0) break;
    bytes = at + chunk;
  }
  return bytes;
}
