// Settings from user space, and the rings that lead back to it.
#pragma once

#include "machine.h"
#include "records.h"

const volatile struct syscall_rule rules[SYSCALL_SLOTS];
const volatile __u16 event_numbers[SYSCALL_SLOTS];  // By the machine's own numbers of calls.
const volatile u32 page_shift;
const volatile u32 pid_namespace;  // The collector's: its inode number.
const volatile u32 own_pid;
const volatile u32 deputy_pid;   // The chief's, whose children are the other deputies.
const volatile u32 kernel_only;  // Read no byte of a message, and place no uprobe.
const volatile u32 name_routes;
const volatile u32 rings;
const volatile u32 ring_slots;  // A CPU's ring has room for so many,
const volatile u32 ring_bits;   // and memory of its own for 2 to this power.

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
u32 bell_armed;        // User space sleeps for long, and may be woken.
u32 has_news;          // Since its last poll.
u32 calm_slots;        // A ring that holds more wakes it. It is no more than its own memory.
u32 spills_made[2];    // By kind.
u64 last_id __attribute__((aligned(64)));
s32 site_allowance;  // For this epoch.

struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 4096);
} bell SEC(".maps");

// User space sets the sizes of these four.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __type(key, struct spill_key);
  __type(value, struct spill_block);
} spills SEC(".maps");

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

// Ends user space's long sleep. That costs an interrupt, at most once for each poll.
static __always_inline void ring_bell(void) {
  if (likely(!bell_armed)) return;
  bell_armed = false;
  bpf_ringbuf_output(&bell, &bell_armed, sizeof(bell_armed), BPF_RB_FORCE_WAKEUP);
}

// For what it should see to soon, and that will not ring the bell again.
static __always_inline void tell_news(void) {
  if (!has_news) has_news = true;
  ring_bell();
}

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

static __always_inline void note_losses(bool ring_full, u64 events) {
  struct cpu_state* state = this_cpu();
  if (!state) return;
  __sync_fetch_and_add(ring_full ? &state->ring_full : &state->table_full, events);
  __sync_val_compare_and_swap(&state->lost_since, 0, bpf_ktime_get_ns());
}

static __noinline void count_loss(bool ring_full) { note_losses(ring_full, 1); }

static __always_inline void* reserve(u64 kind, u64 size) {
  u64* start = bpf_ringbuf_reserve(&definitions, sizeof(kind) + size, 0);
  if (!start) return 0;
  *start = kind;
  if (bpf_ringbuf_query(&definitions, BPF_RB_AVAIL_DATA) > 4 * ring_slots) ring_bell();  // A 16th.
  return start + 1;
}

// No wake-up, which spares the application an interrupt.
static __always_inline void submit(void* record) {
  bpf_ringbuf_submit((u64*)record - 1, BPF_RB_NO_WAKEUP);
}

// Null if the kernel has no memory.
static __always_inline struct spill_block* spill_block_at(struct spill_key key) {
  static const struct spill_block blank;
  struct spill_block* block = bpf_map_lookup_elem(&spills, &key);
  if (block) return block;
  if (bpf_map_update_elem(&spills, &key, &blank, BPF_NOEXIST) == 0)
    __sync_fetch_and_add(&spills_made[key.kind & 1], 1);
  return bpf_map_lookup_elem(&spills, &key);
}

// Other programs can take slots between the test for room and this, if this one is interrupted or
// preempted there.
static __always_inline bool take_slots(struct cpu_state* state, u64 head, u32 count) {
  return __sync_val_compare_and_swap(&state->head, head, head + count) == head;
}

static __always_inline union ring_slot* own_slot(u32 ring, u64 position) {
  u32 index = ring << ring_bits | (position & ((1 << ring_bits) - 1));
  return bpf_map_lookup_elem(&events, &index);
}

// An event's place in a ring, which readers cannot pass until it is published.
struct open_record {
  struct event_record* record;
  u64 time;
  u16 lap;
};

static __always_inline struct open_record fill_record(struct event_record* record,
                                                      const struct event_record* event, u16 lap) {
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
  return (struct open_record){record, now, lap};
}

// Returns the event's time.
static __always_inline u64 publish(struct open_record open) {
  keep_order();
  open.record->lap = open.lap;
  return open.time;
}

// The usual way. If it gives no record, emit_slowly must follow.
static __always_inline struct open_record begin_record(const struct event_record* event,
                                                       const struct call_notes* notes,
                                                       bool defined) {
  const struct open_record none = {};
  u32 ring = this_ring();
  struct cpu_state* state = bpf_map_lookup_elem(&cpus, &ring);
  if (unlikely(!state || !defined)) return none;
  u32 count = notes && (event->marks & MARK_NOTES) ? 2 : 1;
  u64 head = *(volatile u64*)&state->head;
  u64 used = head + count - *(volatile u64*)&state->tail;
  if (unlikely(used > *(volatile u32*)&calm_slots || !take_slots(state, head, count))) return none;
  union ring_slot* slot = own_slot(ring, head);
  if (!slot) return none;
  if (count == 2) {
    union ring_slot* next = own_slot(ring, head + 1);
    if (next) next->notes = *notes;
  }
  return fill_record(&slot->event, event, (head >> ring_bits) + 1);
}

// The slot for a position that is past the ring's own memory. Its notes follow it.
static __always_inline union ring_slot* spilled_slot(u64 position) {
  struct spill_block* block =
      spill_block_at((struct spill_key){SPILLED_EVENTS, this_ring(), position / SPILL_SLOTS});
  barrier_var(position);
  u64 index = position % SPILL_SLOTS;
  barrier_var(index);
  if (!block || index >= SPILL_SLOTS) return 0;
  barrier_var(index);  // Or the compiler adds it before it is checked.
  return &block->slots[index];
}

static __always_inline struct cpu_state* this_rings_state(void) {
  u32 ring = this_ring();
  return bpf_map_lookup_elem(&cpus, &ring);
}

static __always_inline void ring_bell_if_filling(void) {
  const struct cpu_state* state = this_rings_state();
  if (!state || state->head + 2 - state->tail <= calm_slots) return;
  calm_slots = 1 << ring_bits;
  ring_bell();
}

#define IS_DEFINED (1ULL << 48)  // In `kind`.

// An event's fields come in registers, so that they take none of the caller's stack. This too has
// little to spare on Linux 6.1, and so looks things up again in place of keeping them.
__noinline u64 emit_fields(u64 ids, u64 numbers, u64 kind, const struct call_notes* notes) {
  ring_bell_if_filling();
#pragma nounroll
  for (int tries = 0; tries < 3; tries++) {
    barrier_var(kind);  // Or the compiler takes these apart before the loop, and keeps the parts.
    barrier_var(notes);
    volatile struct cpu_state* state = this_rings_state();
    if (!state || !(kind & IS_DEFINED)) break;
    u64 head = state->head;
    u64 used = head + (notes ? 2 : 1) - state->tail;
    if (used > ring_slots) continue;
    bool own = used <= 1 << ring_bits;
    union ring_slot* slot = own ? own_slot(this_ring(), head) : spilled_slot(head);
    state = this_rings_state();
    barrier_var(notes);
    if (!slot || !state || !take_slots((struct cpu_state*)state, head, notes ? 2 : 1)) continue;
    barrier_var(notes);
    barrier_var(head);
    struct event_record* record = &slot->event;
    *(u64*)&record->thread = ids;
    *(u64*)&record->position = numbers;
    *(u32*)&record->type = kind;
    record->syscall = kind >> 32;
    union ring_slot* next = own ? own_slot(this_ring(), head + 1) : slot + 1;
    if (notes && next) next->notes = *notes;
    record->time = bpf_ktime_get_ns();
    return publish((struct open_record){record, record->time, own ? (head >> ring_bits) + 1 : 1});
  }
  note_losses(true, kind >> 24 & MARK_WITH_ENTRY ? 2 : 1);
  return 0;
}

// Returns the event's time, or 0 if it is lost. One whose ids could not be `defined` is lost like
// one that found no room itself.
static __always_inline u64 emit_slowly(const struct event_record* event,
                                       const struct call_notes* notes, bool defined) {
  u32 kind = event->type | event->op << 8 | event->flags << 16 | (u32)event->marks << 24;
  return emit_fields(event->thread | (u64)event->object << 32,
                     event->position | (u64)event->value << 32,
                     kind | (u64)event->syscall << 32 | (defined ? IS_DEFINED : 0),
                     event->marks & MARK_NOTES ? notes : 0);
}

static __always_inline u64 emit_with(const struct event_record* event,
                                     const struct call_notes* notes, bool defined) {
  struct open_record open = begin_record(event, notes, defined);
  return likely(open.record) ? publish(open) : emit_slowly(event, notes, defined);
}

static __always_inline u64 emit(const struct event_record* event, bool defined) {
  return emit_with(event, 0, defined);
}
