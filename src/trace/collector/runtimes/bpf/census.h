// An idle process has no events, but must have its probes before its next connection comes.
#pragma once

#include "census_records.h"
#include "trace/collector/bpf/threads.h"

struct census {
  u64 first;
  u64 next;
};

__noinline int count_process(u64 task) {
  // Its first thread may have ended, so it may have no memory.
  if ((BPF_CORE_READ((struct task_struct*)task, flags) & PF_KTHREAD) || !in_scope(task) ||
      is_ceded(task))
    return 0;
  struct resident_record found = {process_id(task), process_number(task)};
  struct resident_record* record = reserve(RECORD_RESIDENT, sizeof(*record));
  if (!record) return 0;
  *record = found;
  submit(record);
  return 0;
}

static long count_next(u32 index, struct census* census) {
  struct task_struct* last = (void*)census->next;
  u64 link = (u64)BPF_CORE_READ(last, tasks.next);
  census->next = link - OFFSET(task_struct, tasks);
  if (link == 0 || census->next == census->first) return 1;
  count_process(census->next);
  return 0;
}

// User space runs this once the scope is set. The kernel's ring of processes is safe under RCU.
SEC("raw_tp")
int take_census(void* context) {
  enum { MOST_PROCESSES = 1 << 15 };
  u64 own = (u64)BPF_CORE_READ((struct task_struct*)bpf_get_current_task(), group_leader);
  struct census census = {own, own};
  bpf_loop(MOST_PROCESSES, count_next, &census, 0);
  return 0;
}
