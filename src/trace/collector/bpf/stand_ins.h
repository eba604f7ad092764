// The kernel skips a program that is already running on the CPU: one that an interrupt has broken
// into, or from Linux 7.0 one that was preempted. A copy on the same tracepoint runs next, and does
// what the first one missed. These marks tell it whether there is anything to do.
#pragma once

#include "sockets.h"

s32 tasks_held;  // Off their CPU, perhaps in our program at an exit.
u64 held_since;  // When the first was, since user space cleared this.

// A task cannot migrate while it runs a program. `running` counts the one that asks.
static __always_inline bool is_held_at_exit(struct task_struct* task, u32 running) {
  if (!bpf_core_field_exists(task->migration_disabled) ||
      likely(task->migration_disabled <= running))
    return false;
  const struct pt_regs* regs = (struct pt_regs*)bpf_task_pt_regs(task);
  return !(task->flags & PF_KTHREAD) && (long)regs->number >= 0 && !is_in_call(regs, true);
}

// This dates the skips, which the kernel does not.
static __always_inline void note_held_programs(struct task_struct* from, struct task_struct* to) {
  if (unlikely(tasks_held > 0) && is_held_at_exit(to, 0)) __sync_fetch_and_add(&tasks_held, -1);
  if (!is_held_at_exit(from, 1)) return;
  __sync_fetch_and_add(&tasks_held, 1);
  __sync_val_compare_and_swap(&held_since, 0, bpf_ktime_get_ns());
  tell_news();
}

enum { TURN_BITS = 16 };

// The programs at a call's exit, in the order in which they run.
enum { TURN_FIRST, TURN_SECOND, TURN_THIRD };

// For each task, traced or not, which of them ran last.
u32 turns[1 << TURN_BITS];

static __always_inline u32* turn_of(struct task_struct* task) {
  return &turns[hash_index(task->pid, TURN_BITS)];
}

static __always_inline void note_turn(struct task_struct* task, u32 turn) {
  if (unlikely(standing_in)) *turn_of(task) = task->pid << 2 | turn;
}

// If the last to run was no earlier in the order, that was at another exit. If another task's mark
// is in its place, the event stays lost and counted, and is never doubled.
static __always_inline bool take_missed_turn(struct task_struct* task, u32 turn) {
  u32 last = *turn_of(task);
  note_turn(task, turn);
  if (likely(last >> 2 != task->pid || (last & 3) < turn)) return false;
  struct cpu_state* state = this_cpu();
  if (!state) return false;
  __sync_fetch_and_add(&state->rescued_calls, 1);
  return true;
}

// Both programs of one visit to a tracepoint get their arguments at the same place on the stack,
// and whatever comes between them has another.
static __always_inline u64* visit_at(struct cpu_state* state, u64* arguments) {
  return &state->visits[hash_index(address_of(arguments), VISIT_BITS)];
}

// The mark stays behind if the stand-in is skipped, so it must not fit the socket's next packet.
static __always_inline u64 arrival_mark(u64 sk) {
  return sk + (READ(sock, sk, sk_protocol) == IPPROTO_TCP ? READ(tcp_sock, sk, rcv_nxt) : 0);
}

static __always_inline void note_visit(u64* arguments, u64 sk) {
  struct cpu_state* state = this_cpu();
  if (state) *visit_at(state, arguments) = arrival_mark(sk);
}

static __always_inline bool take_missed_visit(u64* arguments, u64 sk) {
  struct cpu_state* state = this_cpu();
  if (!state) return false;
  u64* visit = visit_at(state, arguments);
  if (likely(*visit == arrival_mark(sk))) {
    *visit = 0;
    return false;
  }
  __sync_fetch_and_add(&state->rescued_arrivals, 1);
  return true;
}
