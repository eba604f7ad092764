// Settings from user space, and the rings that lead back to it.
#pragma once

#include "machine.h"
#include "records.h"

const volatile struct syscall_rule rules[SYSCALL_SLOTS];
const volatile __u16 event_numbers[SYSCALL_SLOTS];  // By the machine's own numbers of calls.
const volatile u32 page_shift;
const volatile u32 pid_namespace;  // The collector's: its inode number.
const volatile u32 own_pid;
const volatile u32 kernel_only;  // Read no byte of a message, and place no uprobe.
const volatile u32 name_routes;
const volatile u32 rings;
const volatile u32 ring_bits;  // A CPU's ring has 2 to this power slots.

// Read by every event, so kept off the cache line of `last_id`.
struct scope scope __attribute__((aligned(64)));  // Set once, with its kind last.
u32 self_test_tid;
u32 epoch;             // Never 0.
u32 uring_in_use;      // By a traced thread, ever.
u32 standing_in;       // The stand-ins for system calls are attached.
u32 unseen_calls;      // Counts the times that whole calls may have gone unseen.
u32 cessions;          // Counts the times that a process was left to another collector.
u32 unsent_epoch;      // The last in which a write left bytes unsent; 0 if none has lately.
u32 arrivals_doubled;  // The stand-in for arrivals is attached.
u64 last_id __attribute__((aligned(64)));
s32 site_allowance;  // For this epoch.

// User space sets the sizes of these three.
struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
} definitions SEC(".maps");

// A ring for each CPU, one after the other. Unlike a BPF ring buffer it takes no lock and no
// helper call, and nothing waits for a record's cache line to arrive.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __type(key, u32);
  __type(value, union ring_slot);
} events SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __type(key, u32);
  __type(value, struct cpu_state);
} cpus SEC(".maps");

// User space ends the stream long before this wraps.
static __always_inline u32 new_id(void) { return __sync_fetch_and_add(&last_id, 1) + 1; }

static __always_inline struct cpu_state* this_cpu(void) {
  u32 cpu = bpf_get_smp_processor_id();
  return bpf_map_lookup_elem(&cpus, &cpu);
}

// CPUs that come online after the collector's start share the rings of others.
static __always_inline u32 this_ring(void) {
  u32 cpu = bpf_get_smp_processor_id();
  return likely(cpu < rings) ? cpu : cpu % rings;
}

static __noinline void count_losses(bool ring_full, u64 events) {
  struct cpu_state* state = this_cpu();
  if (!state) return;
  __sync_fetch_and_add(ring_full ? &state->ring_full : &state->table_full, events);
  __sync_val_compare_and_swap(&state->lost_since, 0, bpf_ktime_get_ns());
}

static __always_inline void count_loss(bool ring_full) { count_losses(ring_full, 1); }

static __always_inline void* reserve(u64 kind, u64 size) {
  u64* start = bpf_ringbuf_reserve(&definitions, sizeof(kind) + size, 0);
  if (!start) return 0;
  *start = kind;
  return start + 1;
}

// User space polls, which spares the application an interrupt.
static __always_inline void submit(void* record) {
  bpf_ringbuf_submit((u64*)record - 1, BPF_RB_NO_WAKEUP);
}

// Other programs can fill the ring between the test for room and the taking of it, if this one is
// interrupted or preempted there.
static __always_inline bool take_slots(struct cpu_state* state, u32 slots, u32 count,
                                       u64* position) {
#pragma unroll
  for (int tries = 0; tries < 3; tries++) {
    u64 head = *position = *(volatile u64*)&state->head;
    if (unlikely(head + count - *(volatile u64*)&state->tail > slots)) continue;
    if (likely(__sync_val_compare_and_swap(&state->head, head, head + count) == head)) return true;
  }
  return false;
}

// An event's place in a ring, which readers cannot pass until it is published.
struct open_record {
  struct event_record* record;  // Null if the event is lost.
  u64 time;
  u16 lap;
};

// An event whose ids could not be `defined` is lost like one that found no room itself.
static __always_inline struct open_record begin_record(const struct event_record* event,
                                                       const struct call_notes* notes,
                                                       bool defined) {
  u32 cpu = this_ring();
  u32 bits = ring_bits;
  u32 slots = 1 << bits;
  struct cpu_state* state = bpf_map_lookup_elem(&cpus, &cpu);
  u32 count = notes && (event->marks & MARK_NOTES) ? 2 : 1;
  u64 position;
  if (unlikely(!state || !defined || !take_slots(state, slots, count, &position))) {
    count_losses(true, event->marks & MARK_WITH_ENTRY ? 2 : 1);
    return (struct open_record){};
  }
  u32 index = cpu << bits | (position & (slots - 1));
  struct event_record* record = bpf_map_lookup_elem(&events, &index);
  if (!record) return (struct open_record){};
  if (count == 2) {
    index = cpu << bits | ((position + 1) & (slots - 1));
    struct call_notes* next = bpf_map_lookup_elem(&events, &index);
    if (next) *next = *notes;
  }
  // Stamped after the slot is taken: a reader that finds a ring empty at some time then knows that
  // nothing earlier can come.
  u64 now = record->time = bpf_ktime_get_ns();
  record->thread = event->thread;
  record->object = event->object;
  record->position = event->position;
  record->value = event->value;
  record->type = event->type;
  record->op = event->op;
  record->flags = event->flags;
  record->marks = event->marks;
  record->syscall = event->syscall;
  return (struct open_record){record, now, (position >> bits) + 1};
}

// Returns the event's time, or 0 if it is lost.
static __always_inline u64 publish(struct open_record open) {
  if (!open.record) return 0;
  keep_order();
  open.record->lap = open.lap;
  return open.time;
}

static __always_inline u64 emit(const struct event_record* event, bool defined) {
  return publish(begin_record(event, 0, defined));
}
