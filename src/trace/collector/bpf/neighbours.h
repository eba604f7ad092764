// Which untraced task has had most of a CPU lately. Switches between untraced tasks are no events,
// and the last of them is often a kernel worker that had itself been kept waiting.
#pragma once

#include "threads.h"

// No lead outlasts this much of others' time, so a neighbour that has left is soon forgotten.
enum { LONGEST_LEAD_NS = 16 * 1000 * 1000, BRIEF_TURN_NS = 250 * 1000 };
enum { LEAST_RIVAL_NS = 1000 * 1000 };
enum { UNTRACED_UNIT_BITS = 16 };  // See kUntracedUnit.

// The scheduler has just read its own clock, and noted it in any task but the idle one.
static __always_inline u64 scheduler_time(struct task_struct* from, struct task_struct* to) {
  return from->pid ? from->se.exec_start : to->se.exec_start;
}

// Untraced tasks take the CPU from the thread with this id, or with 0 from nobody.
static __always_inline void begin_vote(struct cpu_state* cpu, u32 traced, u64 now) {
  cpu->leader = cpu->lead = cpu->leader_turn = 0;
  cpu->voted = cpu->untraced_since = now;
  cpu->last_traced = traced;
  cpu->rivals[0].time = cpu->rivals[1].time = 0;
}

static __always_inline void count_turn(struct cpu_state* cpu, u64 task, u64 born, u64 time) {
  struct neighbour_time* first = &cpu->rivals[0];
  struct neighbour_time* second = &cpu->rivals[1];
  struct neighbour_time* least = first->time <= second->time ? first : second;
  if (task == first->task && born == first->born) {
    first->time += time;
  } else if (task == second->task && born == second->born) {
    second->time += time;
  } else if (time > least->time) {
    *least = (struct neighbour_time){task, born, time};
  }
}

// A majority vote over the time since then: the leader's time adds to its lead, and all other time
// takes from it. `task` had the CPU since the last call.
static __always_inline void vote(struct cpu_state* cpu, u64 task, u64 now) {
  u64 time = now > cpu->voted ? now - cpu->voted : 0;
  cpu->voted = now;
  u64 born = READ(task_struct, task, start_time);
  count_turn(cpu, task, born, time);
  if (task == cpu->leader && born == cpu->leader_born) {
    cpu->lead += time;
    cpu->leader_turn = time;
  } else if (time < cpu->lead) {
    cpu->lead -= time;
  } else if (time < cpu->leader_turn / 8 && time < BRIEF_TURN_NS) {
    // Neighbours that take equal turns leave no lead, which does not make a brief task the busiest.
    cpu->lead = 0;
  } else {
    cpu->leader = task;
    cpu->leader_turn = time;
    cpu->leader_born = born;
    cpu->lead = time - cpu->lead;
  }
  if (cpu->lead > LONGEST_LEAD_NS) cpu->lead = LONGEST_LEAD_NS;
}

static __always_inline bool is_alive(u64 task, u64 born) {
  return READ(task_struct, task, start_time) == born && READ(task_struct, task, thread_pid);
}

// The id of the task to name when the untraced `last` hands the CPU to a traced thread.
static __always_inline u32 busiest_neighbour(const struct cpu_state* cpu, u64 last) {
  return neighbour_id(is_alive(cpu->leader, cpu->leader_born) ? cpu->leader : last);
}

// The thread gets back the CPU that it left `units` ago. If two neighbours have shared it since,
// the switch tells of them as if each had had one turn.
static __always_inline void add_rivals(const struct cpu_state* cpu, u64 units,
                                       struct event_record* switch_in) {
  const struct neighbour_time* first = &cpu->rivals[0];
  const struct neighbour_time* second = &cpu->rivals[1];
  u64 both = first->time + second->time;
  u64 least = first->time < second->time ? first->time : second->time;
  if (least < LEAST_RIVAL_NS || least < both / 8 || !is_alive(first->task, first->born) ||
      !is_alive(second->task, second->born))
    return;
  switch_in->position = neighbour_id(first->task);
  switch_in->object = neighbour_id(second->task);
  switch_in->value = units * (second->time >> UNTRACED_UNIT_BITS) / (both >> UNTRACED_UNIT_BITS);
}

// If another traced thread had the CPU before the neighbours did, the switch says which and when.
static __always_inline void add_last_traced(const struct cpu_state* cpu,
                                            struct event_record* switch_in) {
  if (!cpu->last_traced) return;
  u64 units = (cpu->voted - cpu->untraced_since) >> UNTRACED_UNIT_BITS;
  if (units >= 1 << 30) return;
  if (cpu->last_traced == switch_in->thread) return add_rivals(cpu, units, switch_in);
  switch_in->position = cpu->last_traced;
  switch_in->value = units;
}
