// Settings from user space, and the rings that lead back to it.
#pragma once

#include "kernel.h"
#include "records.h"

const volatile struct syscall_rule rules[SYSCALL_SLOTS];
const volatile u32 pid_namespace;  // The collector's: its inode number.
const volatile u32 own_pid;

// Read by every event, so kept off the cache line of `last_id`.
struct scope scope __attribute__((aligned(64)));
u32 epoch;  // Never 0.
u64 last_id __attribute__((aligned(64)));
s32 site_allowance;  // For this epoch.

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __type(key, u32);
  __array(
      values, struct {
        __uint(type, BPF_MAP_TYPE_RINGBUF);
        __uint(max_entries, 4096);
      });
} rings SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __type(key, u32);
  __type(value, struct cpu_loss);
} losses SEC(".maps");

// User space ends the stream long before this wraps.
static __always_inline u32 new_id(void) { return __sync_fetch_and_add(&last_id, 1) + 1; }

static __noinline void count_loss(bool ring_full) {
  u32 cpu = bpf_get_smp_processor_id();
  struct cpu_loss* loss = bpf_map_lookup_elem(&losses, &cpu);
  if (!loss) return;
  __sync_fetch_and_add(ring_full ? &loss->ring_full : &loss->table_full, 1);
  __sync_val_compare_and_swap(&loss->since, 0, bpf_ktime_get_ns());
}

static __always_inline void* reserve(u64 size) {
  u32 cpu = bpf_get_smp_processor_id();
  void* ring = bpf_map_lookup_elem(&rings, &cpu);
  return ring ? bpf_ringbuf_reserve(ring, size, 0) : 0;
}

// User space polls, which spares the application an interrupt.
static __always_inline void submit(void* record) { bpf_ringbuf_submit(record, BPF_RB_NO_WAKEUP); }

// An event whose ids could not be `defined` is lost like one that found no room itself.
static __always_inline void emit(const struct event_record* event, bool defined) {
  struct event_record* record = defined ? reserve(sizeof(*record)) : 0;
  if (!record) {
    count_loss(true);
    return;
  }
  *record = *event;
  // Stamped after the reservation: a reader that finds a ring empty at some time then knows that
  // nothing earlier can come.
  record->time = bpf_ktime_get_ns();
  submit(record);
}
