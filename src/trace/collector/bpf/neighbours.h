// Which untraced task has had most of a CPU lately. Switches between untraced tasks are no events,
// and the last of them is often a kernel worker that had itself been kept waiting.
#pragma once

#include "threads.h"

// No lead outlasts this much of others' time, so a neighbour that has left is soon forgotten.
enum { LONGEST_LEAD_NS = 16 * 1000 * 1000 };

// The scheduler has just read its own clock, and noted it in any task but the idle one.
static __always_inline u64 scheduler_time(struct task_struct* from, struct task_struct* to) {
  return from->pid ? from->se.exec_start : to->se.exec_start;
}

// A majority vote over the time since the CPU was idle: the leader's time adds to its lead, and all
// other time takes from it. `task` had the CPU since the last call; 0 stands for traced threads.
static __always_inline void vote(struct cpu_state* cpu, u64 task, u64 now) {
  u64 time = now > cpu->voted ? now - cpu->voted : 0;
  cpu->voted = now;
  u64 born = task ? READ(task_struct, task, start_time) : 0;
  if (task == cpu->leader && born == cpu->leader_born) {
    cpu->lead += time;
  } else if (time < cpu->lead) {
    cpu->lead -= time;
  } else {
    cpu->leader = task;
    cpu->leader_born = born;
    cpu->lead = time - cpu->lead;
  }
  if (!cpu->leader) cpu->lead = 0;
  if (cpu->lead > LONGEST_LEAD_NS) cpu->lead = LONGEST_LEAD_NS;
}

// The id of the task to name when the untraced `last` hands the CPU to a traced thread.
static __always_inline u32 busiest_neighbour(const struct cpu_state* cpu, u64 last) {
  u64 task = cpu->leader;
  bool alive = READ(task_struct, task, start_time) == cpu->leader_born &&
               READ(task_struct, task, thread_pid);
  return neighbour_id(alive ? task : last);
}
