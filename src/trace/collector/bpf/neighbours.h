// What kept a traced thread from its CPU, where no event of its own tells. Switches between
// untraced tasks are no events, so each CPU sums their turns. See kCpuWait in trace/event/event.h.
#pragma once

#include "threads.h"

enum { LEAST_RIVAL_NS = 1000 * 1000 };
// Sums are halved at this total, so a neighbour that has left is soon forgotten. While a thread
// that they preempted may be waiting, all of that time counts.
enum { RECENT_NS = 32 * 1000 * 1000, LONGEST_WAIT_NS = 2000 * 1000 * 1000 };
enum { UNTRACED_UNIT_BITS = 16 };  // See kUntracedUnit.

// The scheduler has just read its own clock, and noted it in any task but the idle one.
static __always_inline u64 scheduler_time(struct task_struct* from, struct task_struct* to) {
  return from->pid ? from->se.exec_start : to->se.exec_start;
}

// Untraced tasks take the CPU from the thread with this id, or with 0 from nobody.
static __always_inline void begin_turns(struct cpu_state* cpu, u32 traced, bool preempted,
                                        u64 now) {
  cpu->counted = cpu->untraced_since = now;
  cpu->last_traced = traced;
  cpu->rival_count = cpu->all_turns = 0;
  cpu->most_turns = traced && preempted ? LONGEST_WAIT_NS : RECENT_NS;
}

// `task` had the CPU since the last call.
__noinline int count_turn(struct cpu_state* cpu, u64 task, u64 born, u64 now) {
  if (!cpu) return 0;
  u64 time = now > cpu->counted ? now - cpu->counted : 0;
  cpu->counted = now;
  if (cpu->all_turns > cpu->most_turns) {
    u64 halvings = cpu->all_turns > 8 * RECENT_NS ? 4 : 1;
    for (u32 at = 0; at < MOST_RIVALS; at++) cpu->rivals[at].time >>= halvings;
    cpu->all_turns >>= halvings;
    cpu->most_turns = RECENT_NS;
  }
  cpu->all_turns += time;
  struct neighbour_time* least = cpu->rivals;
  for (u32 at = 0; at < MOST_RIVALS; at++) {
    struct neighbour_time* rival = &cpu->rivals[at];
    if (at == cpu->rival_count) {
      cpu->rival_count++;
      *rival = (struct neighbour_time){task, born, time};
      return 0;
    }
    if (rival->task == task && rival->born == born) {
      rival->time += time;
      return 0;
    }
    if (rival->time < least->time) least = rival;
  }
  if (time > least->time) *least = (struct neighbour_time){task, born, time};
  return 0;
}

static __always_inline bool is_alive(const struct neighbour_time* rival) {
  return READ(task_struct, rival->task, start_time) == rival->born &&
         READ(task_struct, rival->task, thread_pid);
}

// One rival's part of the time, if it is worth an event. Returns that time.
__noinline u64 tell_of_rival(const struct cpu_state* cpu, u32 at, u32 busiest) {
  if (!cpu || at >= MOST_RIVALS) return 0;
  const struct neighbour_time* rival = &cpu->rivals[at];
  if (rival->time < LEAST_RIVAL_NS || !is_alive(rival)) return 0;
  struct event_record event = {.object = busiest, .type = EV_CPU_WAIT};
  event.position = neighbour_id(rival->task);
  event.value = rival->time >> UNTRACED_UNIT_BITS;
  emit(&event, true);
  return rival->time;
}

// The untraced `last` hands the CPU to a traced thread. Returns the id of the neighbour that had
// most of it, and tells of them all if that was not nearly all.
__noinline u32 tell_of_neighbours(const struct cpu_state* cpu, u64 last) {
  if (!cpu) return 0;
  const struct neighbour_time* most = cpu->rivals;
  for (u32 at = 1; at < MOST_RIVALS && at < cpu->rival_count; at++) {
    if (cpu->rivals[at].time > most->time) most = &cpu->rivals[at];
  }
  u64 rest = cpu->all_turns - most->time;
  bool alive = most->task == last || is_alive(most);
  u32 busiest = neighbour_id(alive ? most->task : last);
  if (!alive) rest = cpu->all_turns;
  if (!busiest || rest < LEAST_RIVAL_NS || rest < cpu->all_turns / 16) return busiest;
  rest = cpu->all_turns;
  for (u32 at = 0; at < MOST_RIVALS && at < cpu->rival_count; at++)
    rest -= tell_of_rival(cpu, at, busiest);
  struct event_record others = {.object = busiest, .type = EV_CPU_WAIT};
  others.value = rest >> UNTRACED_UNIT_BITS;
  if (others.value > 0) emit(&others, true);
  return busiest;
}

// If another traced thread had the CPU before the neighbours did, the switch says which and when.
static __always_inline void add_last_traced(const struct cpu_state* cpu,
                                            struct event_record* switch_in) {
  u64 units = (cpu->counted - cpu->untraced_since) >> UNTRACED_UNIT_BITS;
  if (!cpu->last_traced || cpu->last_traced == switch_in->thread || units >= 1 << 30) return;
  switch_in->position = cpu->last_traced;
  switch_in->value = units;
}

// Before Linux 6.18 a quota stops a whole queue, and those that wait in it have no switch to show
// that. The queue has a clock of such time, which is 0 on later kernels.
static __always_inline u64 throttled_time(struct task_struct* task) {
  if (bpf_core_field_exists(task->throttled) ||
      !bpf_core_field_exists(struct cfs_rq, throttled_clock_pelt_time))
    return 0;
  return task->se.cfs_rq->throttled_clock_pelt_time;
}

static __always_inline u64 task_queue(struct task_struct* task) {
  return bpf_core_field_exists(task->se.cfs_rq) ? address_of(task->se.cfs_rq) : 0;
}

// The thread begins to wait in a queue that is not throttled.
static __always_inline void note_queued(struct task_struct* task, struct thread* thread) {
  if (bpf_core_field_exists(task->throttled)) return;
  thread->queue = task_queue(task);
  thread->throttled_before = throttled_time(task);
}

// It is about to get a CPU. A thread that has moved to another's queue was not throttled for long.
static __always_inline void tell_of_throttling(struct task_struct* task, struct thread* thread) {
  if (bpf_core_field_exists(task->throttled)) return;
  u64 units = (throttled_time(task) - thread->throttled_before) >> UNTRACED_UNIT_BITS;
  bool same = thread->queue == task_queue(task);
  thread->queue = 0;
  if (likely(!same || units == 0 || units >= 1 << 30)) return;
  struct event_record event = {
      .object = thread->id, .value = units, .type = EV_CPU_WAIT, .flags = OFF_THROTTLED};
  emit(&event, define_thread(task, thread));
}
