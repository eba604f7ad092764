// The plans that user space has made for the processes' runtimes.
#pragma once

#include "trace/collector/bpf/threads.h"
#include "trace/collector/languages/bpf/plans.h"

// By process.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 13);
  __type(key, u32);
  __type(value, struct runtime_plan);
} runtime_plans SEC(".maps");

u32 planned_kinds;  // A bit for each kind that any process has had.

static __always_inline const struct runtime_plan* plan_of(const struct thread* thread, u32 kind) {
  if (!(planned_kinds >> kind & 1)) return 0;
  u32 process = thread->process;
  const struct runtime_plan* plan = bpf_map_lookup_elem(&runtime_plans, &process);
  return plan && plan->kind == kind ? plan : 0;
}

// Of the current process, or 0.
static __always_inline u64 runtime_word(u64 address) {
  u64 word = 0;
  bpf_probe_read_user(&word, sizeof(word), (void*)address);
  return word;
}
