// The kernel skips a program that is already running on the CPU: one that an interrupt has broken
// into, or from Linux 7.0 one that was preempted. A copy on the same tracepoint runs next, and does
// what the first one missed. These marks tell it whether there is anything to do.
#pragma once

#include "sockets.h"

enum { TURN_BITS = 16 };
enum { TURN_ENTER, TURN_EXIT };

// For each task, traced or not, which end of a system call was handled last.
u32 turns[1 << TURN_BITS];

static __always_inline u32* turn_of(struct task_struct* task) {
  return &turns[hash_index(task->pid, TURN_BITS)];
}

static __always_inline void note_turn(struct task_struct* task, u32 turn) {
  if (unlikely(standing_in)) *turn_of(task) = task->pid << 1 | turn;
}

// If another task's mark is in its place, the event stays lost and counted, and is never doubled.
static __always_inline bool take_missed_turn(struct task_struct* task, u32 turn) {
  if (likely(*turn_of(task) != (task->pid << 1 | !turn))) return false;
  struct cpu_state* state = this_cpu();
  if (!state) return false;
  __sync_fetch_and_add(&state->rescued_calls, 1);
  note_turn(task, turn);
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
