// The kernel side of the collector. Every program only observes.
#include "arrivals.h"
#include "neighbours.h"
#include "signals.h"
#include "stand_ins.h"
#include "stops.h"
#include "successors.h"
#include "syscalls.h"
#include "trace/collector/delays/bpf/disks.h"
#include "trace/collector/delays/bpf/survey.h"
#include "trace/collector/runtimes/bpf/census.h"
#include "trace/collector/runtimes/bpf/go_probe.h"
#include "trace/collector/stacks/bpf/samples.h"

// The kernel offers its tracing helpers only to programs under a GPL-compatible licence.
char LICENSE[] SEC("license") = "Dual BSD/GPL";

static __always_inline int at_exit(u64* arguments, u32 turn) {
  struct task_struct* task = bpf_get_current_task_btf();
  if (turn != TURN_FIRST && !take_missed_turn(task, turn)) return 0;
  if (turn == TURN_FIRST) note_turn(task, turn);
  struct thread* thread = current_thread(task);
  if (!thread) return 0;
  exit_call(task, thread, (struct pt_regs*)arguments[0], arguments[1]);
  if (unlikely(thread->sampled_sleep)) sample_sleeper(thread);
  return 0;
}

#if NEEDS_ENTRY_HOOK
SEC("tp_btf/sys_enter")
int on_sys_enter(u64* arguments) {
  struct thread* thread = find_thread(bpf_get_current_task_btf());
  if (thread) thread->returned = false;
  return 0;
}
#endif

// This would slow every call, and is attached only while threads race on a pipe or Unix socket.
SEC("tp_btf/sys_enter")
int before_transfer(u64* arguments) {
  struct task_struct* task = bpf_get_current_task_btf();
  struct thread* thread = find_thread(task);
  if (thread) enter_counted_call(task, thread, (struct pt_regs*)arguments[0]);
  return 0;
}

SEC("tp_btf/sys_exit")
int on_sys_exit(u64* arguments) { return at_exit(arguments, TURN_FIRST); }

// These would slow every call, and are loaded only once the kernel has skipped that one.
SEC("?tp_btf/sys_exit")
int second_exit(u64* arguments) { return at_exit(arguments, TURN_SECOND); }

SEC("?tp_btf/sys_exit")
int third_exit(u64* arguments) { return at_exit(arguments, TURN_THIRD); }

static __always_inline u8 off_reason(struct task_struct* task, const struct thread* thread,
                                     bool preempted, u32 state) {
  if (preempted || state == 0) return is_throttled(task) ? OFF_THROTTLED : OFF_PREEMPTED;
  if (thread->in_call && thread->op == OP_URING) return OFF_SLEEPING;
  if (BPF_CORE_READ_BITFIELD(task, in_iowait)) return OFF_DISK;
  // A wait for the file system's journal or an inode's lock is not marked as I/O.
  bool on_file = thread->in_call &&
                 (thread->op == OP_SYNC || (thread->target.id && thread->target.kind == KIND_FILE));
  return on_file && (state & TASK_UNINTERRUPTIBLE) ? OFF_DISK : OFF_SLEEPING;
}

SEC("tp_btf/sched_switch")
int on_sched_switch(u64* arguments) {
  struct task_struct* from = (void*)arguments[1];
  struct task_struct* to = (void*)arguments[2];
  u32 state = arguments[3];
  struct thread* leaving = from->pid ? find_thread(from) : 0;
  struct thread* coming = to->pid ? find_thread(to) : 0;
  struct cpu_state* cpu = this_cpu();
  if (!cpu) return 0;
  note_held_programs(from, to);
  u64 neighbour = from->pid && !leaving ? address_of(from) : 0;
  if (neighbour) {
    count_turn(cpu, neighbour, from->start_time, scheduler_time(from, to));
  } else if (to->pid && !coming) {
    begin_turns(cpu, leaving ? leaving->id : 0, (u8)arguments[0] || state == 0,
                scheduler_time(from, to));
  }
  if (neighbour && (state & TASK_UNINTERRUPTIBLE) && BPF_CORE_READ_BITFIELD(from, in_iowait))
    note_disk_user(0);
  if (leaving) enter_call(from, leaving);
  if (leaving && (state & TASK_DEAD)) {
    // For calls/, `value` says that no thread of the process is left.
    struct event_record event = {.thread = leaving->id, .type = EV_END};
    event.value = from->signal->live.counter == 0;
    event.position = from->exit_code;
    emit(&event, define_thread(from, leaving));
  } else if (leaving) {
    struct event_record event = {.thread = leaving->id, .type = EV_SWITCH_OUT};
    event.flags = off_reason(from, leaving, (u8)arguments[0], state);
    u8 stop = event.flags == OFF_SLEEPING || event.flags == OFF_DISK ? stop_reason(from, state) : 0;
    if (unlikely(stop)) {
      event.flags = OFF_THROTTLED;
      event.value = leaving->stop_reason = stop;
    }
    if (event.flags == OFF_DISK) note_disk_user(leaving);
    if (event.flags == OFF_PREEMPTED) note_queued(from, leaving);
    if (event.flags == OFF_PREEMPTED && to->pid) event.object = party_id(to, coming);
    if (event.flags == OFF_SLEEPING && (state & TASK_UNINTERRUPTIBLE)) event.value = 1;
    u64 now = emit(&event, define_thread(from, leaving));
    if (event.flags == OFF_SLEEPING || event.flags == OFF_DISK) note_sleep(leaving, state, now);
    if (unlikely(stop)) leaving->stopped_since = now;
  }
  if (coming) {
    tell_of_throttling(to, coming);
    if (unlikely(coming->awaited_disk)) tell_of_disk_user(coming);
    struct event_record event = {.thread = coming->id, .type = EV_SWITCH_IN};
    if (leaving) event.object = party_id(from, leaving);
    if (neighbour) {
      event.object = tell_of_neighbours(cpu, neighbour);
      add_last_traced(cpu, &event);
    }
    u64 now = emit(&event, define_thread(to, coming));
    note_end_of_sleep(to, coming, now);
    if (unlikely(coming->stop_reason)) note_end_of_stop(coming, now);
  }
  if (state & TASK_DEAD) leave_seat(from);
  return 0;
}

// Whether the current task is itself at work here, and is not just where an interrupt landed.
// Interrupts and soft interrupts that break into the kernel run on a stack of their own, and the
// tracepoint's arguments lie on whichever stack is in use. One that breaks into user code runs on
// the task's stack, but leaves no system call number in the saved registers.
static __always_inline bool is_own_doing(struct task_struct* task, void* arguments) {
  if (task->flags & PF_KTHREAD) return false;
  struct pt_regs* regs = (struct pt_regs*)bpf_task_pt_regs(task);
  u64 here = address_of(arguments);
  if (here < address_of(task->stack) || here > address_of(regs)) return false;
  return (long)regs->number >= 0 || (task->flags & PF_EXITING);
}

SEC("tp_btf/sched_waking")
int on_sched_waking(u64* arguments) {
  struct task_struct* task = (void*)arguments[0];
  struct thread* woken = find_thread(task);
  if (!woken) return 0;
  note_thaw(task, woken);
  struct event_record event = {.object = woken->id, .type = EV_WAKE};
  struct task_struct* waker = bpf_get_current_task_btf();
  bool named = is_own_doing(waker, arguments);
  struct thread* waking = named ? find_thread(waker) : 0;
  if (waking) enter_call(waker, waking);
  if (named) event.thread = party_id(waker, waking);
  emit(&event, define_thread(task, woken) && (event.thread || !named));
  return 0;
}

// Before Linux 6.18 a quota stops a whole queue, and a thread that is woken into one does not run
// and so has no switch to show it. This runs once it is queued.
SEC("tp_btf/sched_wakeup")
int on_sched_wakeup(u64* arguments) {
  struct task_struct* task = (void*)arguments[0];
  bool throttled = is_throttled(task);
  if ((!throttled && !throttled_time(task)) || task->on_cpu || task->prio < MAX_RT_PRIO) return 0;
  struct thread* thread = find_thread(task);
  if (!thread) return 0;
  if (!throttled) {
    note_queued(task, thread);
    return 0;
  }
  struct event_record event = {.thread = thread->id, .type = EV_SWITCH_OUT, .flags = OFF_THROTTLED};
  emit(&event, define_thread(task, thread));
  return 0;
}

// If the table has lost the process, it may have had.
static __always_inline bool process_has_input(struct task_struct* task) {
  const struct object* process = find_process(address_of(task));
  return !process || process->has_input;
}

SEC("tp_btf/sched_process_fork")
int on_fork(u64* arguments) {
  struct task_struct* parent_task = (void*)arguments[0];
  struct task_struct* child_task = (void*)arguments[1];
  note_turn(child_task, TURN_THIRD);
  struct thread* parent = find_thread(parent_task);
  if (!parent) {
    // The child starts with its parent's name.
    const struct object* named = renamed_neighbour(address_of(parent_task));
    u32 renamed = named ? named->renamed : 0;
    struct object* heir = renamed ? neighbour_entry(address_of(child_task)) : 0;
    if (heir) heir->renamed = renamed;
    return 0;
  }
  enter_plain_call(parent_task, parent);
  struct thread* child =
      add_thread(child_task, child_task->tgid == parent_task->tgid ? parent->process : 0);
  if (!child) return 0;
  // It may have been started in another cgroup.
  child->stamp = parent->stamp;
  __builtin_memcpy(child->kept_name, parent->kept_name, sizeof(child->kept_name));
  child->named_after_input = parent->named_after_input;
  struct event_record event = {.thread = parent->id, .object = child->id, .type = EV_FORK};
  emit(&event, define_thread(parent_task, parent) && define_thread(child_task, child));
  return 0;
}

SEC("tp_btf/sched_process_exec")
int on_exec(u64* arguments) {
  struct task_struct* task = (void*)arguments[0];
  struct thread* thread = find_thread(task);
  *outsider_stamp(task) = 0;  // The new program may be in scope.
  if (!thread) return 0;
  if (is_left_out(address_of(task))) {
    release_thread(task, thread);
    return 0;
  }
  thread->process = process_id(address_of(task));
  thread->kept_name[0] = thread->has_input = thread->was_named = thread->named_after_input = 0;
  thread->tasks.awaits = thread->tasks.described = 0;
  thread->epoch = 0;
  emit_for(task, thread, EV_EXEC);
  tell_news();
  return 0;
}

// The task still has its old name. Once a process has had input, only a new thread gets a name.
SEC("tp_btf/task_rename")
int on_rename(u64* arguments) {
  struct task_struct* task = (void*)arguments[0];
  struct thread* thread = find_thread(task);
  bool young = bpf_ktime_get_ns() - task->start_time < JUST_STARTED_NS;
  if (!thread) {
    struct object* neighbour = !young && task->mm ? neighbour_entry(address_of(task))
                                                  : renamed_neighbour(address_of(task));
    if (neighbour) neighbour->renamed = !young;
    return 0;
  }
  bool had_input = process_has_input(task);
  bool is_new = !thread->was_named && young;
  thread->was_named = true;
  if (!thread->has_input && (is_new || !had_input)) {
    thread->kept_name[0] = 0;
    thread->named_after_input = had_input;
  } else if (!thread->kept_name[0]) {
    BPF_CORE_READ_STR_INTO(&thread->kept_name, task, comm);
  }
  thread->epoch = 0;
  return 0;
}

SEC("tp_btf/sk_data_ready")
int on_data_ready(u64* arguments) {
  u64 sk = address_of((void*)arguments[0]);
  if (arrivals_doubled) note_visit(arguments, sk);
  note_arrival(sk);
  return 0;
}

// The one above is skipped when a packet interrupts a write to a Unix socket.
SEC("tp_btf/sk_data_ready")
int after_data_ready(u64* arguments) {
  u64 sk = address_of((void*)arguments[0]);
  if (arrivals_doubled && take_missed_visit(arguments, sk)) note_arrival(sk);
  return 0;
}

// Stands in for sk_data_ready before Linux 6.3. It runs before the segment is queued.
SEC("tp_btf/tcp_probe")
int on_tcp_segment(u64* arguments) {
  u64 sk = address_of((void*)arguments[0]);
  if (is_foreign(sk)) return 0;
  struct sk_buff* segment = (void*)arguments[1];
  struct tcp_skb_cb* control = (void*)(address_of(segment) + OFFSET(sk_buff, cb));
  u32 first = BPF_CORE_READ(control, seq);
  u32 end = BPF_CORE_READ(control, end_seq);
  if (BPF_CORE_READ(control, tcp_flags) & TCP_FIN) end--;
  if (first != end && first == READ(tcp_sock, sk, rcv_nxt)) note_tcp_arrival(sk, end, false);
  return 0;
}

// These two would slow every read and write, and are attached only once io_uring is in use.
SEC("tp_btf/sock_send_length")
int on_send(u64* arguments) {
  note_uring_transfer(address_of((void*)arguments[0]), arguments[1], OP_WRITE);
  return 0;
}

SEC("tp_btf/sock_recv_length")
int on_receive(u64* arguments) {
  note_uring_transfer(address_of((void*)arguments[0]), arguments[1],
                      arguments[2] & MSG_NOT_CONSUMING ? OP_PEEK : OP_READ);
  return 0;
}

// User space runs this: the inode of its PID namespace at a level, or 0 below its own. No system
// call tells of those above.
SEC("raw_tp")
int pid_namespace_at(u64* arguments) {
  u64 pid = (u64)BPF_CORE_READ((struct task_struct*)bpf_get_current_task(), thread_pid);
  u64 level = arguments[0];
  if (level > BPF_CORE_READ((struct pid*)pid, level)) return 0;
  struct upid* number =
      (void*)(pid + OFFSET(pid, numbers) + level * bpf_core_type_size(struct upid));
  return BPF_CORE_READ(number, ns, ns.inum);
}
