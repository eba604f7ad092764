// Samples of stacks: on a timer for threads that run, and after sleeps for those that do not.
#pragma once

#include "trace/collector/bpf/stack_copies.h"
#include "trace/collector/bpf/threads.h"
#include "trace/collector/languages/python/bpf/frames.h"
#include "trace/collector/languages/scripts/bpf/frames.h"
#include "trace/collector/links/bpf/nginx.h"
#include "trace/collector/stacks/bpf/records.h"

// A thread's sleeps are sampled once for each such stretch of them.
enum { SLEEP_PER_SAMPLE_NS = 5 * 1000 * 1000, STACK_CHUNK_BYTES = 1024 };
// Every call waits for its peer, so only slow ones are sampled.
enum { SLOW_PEER_NS = 30 * 1000 * 1000 };
enum { SYS_POLL = 7, SYS_PPOLL = 271 };  // As in event/syscall.h.

// User space tops these up at each poll.
s32 sleep_allowances[SLEEP_KINDS] __attribute__((aligned(64)));

// Samples never take room that definitions may need.
static __always_inline struct sample_record* begin_sample(struct task_struct* task,
                                                          const struct thread* thread, u64 size) {
  if (bpf_ringbuf_query(&definitions, BPF_RB_AVAIL_DATA) >
      bpf_ringbuf_query(&definitions, BPF_RB_RING_SIZE) / 4)
    return 0;
  struct sample_record* record = reserve(RECORD_SAMPLE, size);
  if (!record) return 0;
  record->time = bpf_ktime_get_ns();
  record->slept = 0;
  record->started = BPF_CORE_READ(task, group_leader, start_time);
  // A process must still be there when its first samples are read.
  if (record->time - record->started < 2 * JUST_STARTED_NS) tell_news();
  record->thread = thread->id;
  record->process = thread->process;
  record->pid = thread->pid;
  record->kernel_bytes = 0;
  return record;
}

// The first thread's stack begins below its arguments, and another's below its thread-local data.
// A coroutine's begins we know not where, so its copy just goes on.
static __always_inline void copy_outer_stack(struct task_struct* task, u64 sp,
                                             struct outer_stack* copy) {
  u64 base = task->pid == task->tgid ? BPF_CORE_READ(task, mm, start_stack) : thread_pointer();
  u64 address = sp + SAMPLED_STACK_BYTES;
  if (base > address + OUTER_STACK_BYTES && base - sp < DEEPEST_STACK)
    address = (base - OUTER_STACK_BYTES) & ~7ULL;
  copy->address = address;
  copy->bytes = copy_stack(copy->stack, address, OUTER_STACK_BYTES, STACK_CHUNK_BYTES);
}

// User space lists a process here, at its id modulo the size.
u32 deep_processes[DEEP_PROCESSES];

enum { WHOLE_SAMPLE_BYTES = sizeof(struct sample_record) + sizeof(struct user_stack) };

// A sample of the current task with its own stack, yet to be submitted.
static __always_inline struct sample_record* whole_sample(struct task_struct* task,
                                                          const struct thread* thread) {
  struct pt_regs* regs = (struct pt_regs*)bpf_task_pt_regs(task);
  struct sample_record* record;
  if (deep_processes[thread->process % DEEP_PROCESSES] == thread->process) {
    record = begin_sample(task, thread, WHOLE_SAMPLE_BYTES + sizeof(struct outer_stack));
    if (!record) return 0;
    copy_outer_stack(task, regs->sp, (void*)record + WHOLE_SAMPLE_BYTES);
  } else if (!(record = begin_sample(task, thread, WHOLE_SAMPLE_BYTES))) {
    return 0;
  }
  struct user_stack* copy = (struct user_stack*)(record + 1);
  copy->ip = regs->ip;
  copy->sp = regs->sp;
  copy->bp = if_allowed(regs->fp);
  copy->lr = if_allowed(link_register(regs));
  copy->bytes = copy_stack(copy->stack, copy->sp, SAMPLED_STACK_BYTES, STACK_CHUNK_BYTES);
  note_python_frames(thread, &copy->trail);
  note_script_frames(thread, &copy->trail);
  return record;
}

SEC("perf_event")
int on_sample_timer(void* context) {
  struct task_struct* task = bpf_get_current_task_btf();
  const struct thread* thread = find_thread(task);
  struct sample_record* record = thread ? whole_sample(task, thread) : 0;
  if (!record) return 0;
  long bytes = bpf_get_stack(context, record->kernel, sizeof(record->kernel), 0);
  if (bytes > 0) record->kernel_bytes = bytes;
  submit(record);
  return 0;
}

static __always_inline void note_sleep(struct thread* thread, u32 state, u64 now) {
  bool in_kernel = state & TASK_UNINTERRUPTIBLE;
  // Clients with a timeout wait in `poll`. In other polls a thread waits for work, and where it
  // stands tells nothing.
  bool on_peer = thread->op == OP_POLL ? thread->syscall == SYS_POLL || thread->syscall == SYS_PPOLL
                                       : thread->op == OP_READ && thread->target.kind <= KIND_UNIX;
  bool listens = on_peer
                     ? is_accepted_tcp(&thread->target)
                     : thread->op == OP_POLL || thread->op == OP_ACCEPT || thread->op == OP_URING;
  if (!in_kernel && listens) return;
  thread->sleep_looks = 0;
  thread->sleep_kind = in_kernel                     ? SLEEP_IN_KERNEL
                       : on_peer                     ? SLEEP_ON_PEER
                       : thread->op == OP_FUTEX_WAIT ? (thread->futex_sleep ?: SLEEP_ON_FUTEX)
                                                     : SLEEP_OTHER;
  thread->asleep_since = now;
}

// When a sleep was last sampled, by a hash of its process and caller.
enum { CALLER_BITS = 10, KEPT_FOR_RARE_CALLERS = 15, RARE_CALLER_NS = 200 * 1000 * 1000 };
u64 callers_sampled[1 << CALLER_BITS];

// A stack tells a lock from a condition, so idle workers must not use the whole allowance up.
static __always_inline bool may_sample_futex(const struct thread* thread, u64 now) {
  u64* last = &callers_sampled[hash_index(thread->futex_caller + thread->process, CALLER_BITS)];
  if (sleep_allowances[SLEEP_ON_FUTEX] <= KEPT_FOR_RARE_CALLERS && now - *last < RARE_CALLER_NS)
    return false;
  *last = now;
  return true;
}

// The task is about to run again, so its kernel stack is still as it slept. Its own memory can be
// read only once it runs.
static __always_inline void note_end_of_sleep(struct task_struct* task, struct thread* thread,
                                              u64 now) {
  u64 since = thread->asleep_since;
  if (likely(!since)) return;
  thread->asleep_since = 0;
  u32 kind = thread->sleep_kind;
  if (kind == SLEEP_ON_PEER && now - since < SLOW_PEER_NS) return;
  // A pool's idle workers sleep on futexes all day, so of those only long sleeps count.
  u64 slept = now - since + (kind == SLEEP_ON_FUTEX ? 0 : thread->unsampled_sleep);
  if (kind != SLEEP_ON_FUTEX) thread->unsampled_sleep = slept < SLEEP_PER_SAMPLE_NS ? slept : 0;
  if (slept < SLEEP_PER_SAMPLE_NS || kind >= SLEEP_KINDS || sleep_allowances[kind] <= 0) return;
  if (kind == SLEEP_ON_FUTEX && !may_sample_futex(thread, now)) return;
  __sync_fetch_and_add(&sleep_allowances[kind], -1);
  // A page fault ends in no system call's exit.
  if ((long)((struct pt_regs*)bpf_task_pt_regs(task))->number >= 0) thread->sampled_sleep = since;
  if (kind != SLEEP_IN_KERNEL) return;
  struct sample_record* record = begin_sample(task, thread, sizeof(*record));
  if (!record) return;
  record->slept = since;
  long bytes = bpf_get_task_stack(task, record->kernel, sizeof(record->kernel), 0);
  if (bytes > 0) record->kernel_bytes = bytes;
  submit(record);
}

// At the exit of a call that had a sampled sleep.
__noinline int sample_sleeper(struct thread* thread) {
  if (!thread) return 0;
  struct task_struct* task = bpf_get_current_task_btf();
  u64 since = thread->sampled_sleep;
  thread->sampled_sleep = 0;
  struct sample_record* record = whole_sample(task, thread);
  if (!record) return 0;
  record->slept = since;
  submit(record);
  return 0;
}

// How many of each kind the present look may still report.
static volatile s32 sleeper_room[SLEEP_KINDS];

// A wait with no timeout may never end. It is sampled after 1 s, 2 s, 4 s and so on.
static long look_at_sleeper(u32 index, const u64* now) {
  index = (index + hash_index(*now, SEAT_BITS)) % (1 << SEAT_BITS);
  struct seat* seat = bpf_map_lookup_elem(&seats, &index);
  if (!seat || !seat->task || !seat->thread.id) return 0;
  struct thread* thread = &seat->thread;
  u64 since = thread->asleep_since, kind = thread->sleep_kind;
  if (!since || since + (JUST_STARTED_NS << (thread->sleep_looks & 31)) > *now) return 0;
  if (kind != SLEEP_ON_LOCK && (thread->op == OP_SLEEP || (thread->flags & FLAG_TIMED))) return 0;
  barrier_var(kind);
  if (kind >= SLEEP_KINDS || sleeper_room[kind]-- <= 0) return 0;
  struct pt_regs regs = {};
  bpf_probe_read_kernel(&regs, sizeof(regs), (void*)thread->registers);
  struct sleeper_record* record = reserve(RECORD_SLEEPER, sizeof(*record));
  if (!record) return 1;
  thread->sleep_looks++;
  record->sample.time = *now;
  record->sample.slept = since;
  record->sample.thread = thread->id;
  record->sample.process = thread->process;
  record->sample.pid = thread->pid;
  record->ip = regs.ip;
  record->sp = regs.sp;
  record->bp = regs.fp;
  record->lr = link_register(&regs);
  record->thread_pointer = thread_pointer_of(seat->task);
  submit(record);
  return 0;
}

// User space runs this each second.
SEC("raw_tp")
int look_at_sleepers(void* context) {
  for (int kind = 0; kind < SLEEP_KINDS; kind++)
    sleeper_room[kind] = kind == SLEEP_ON_LOCK ? 32 : 8;
  u64 now = bpf_ktime_get_ns();
  bpf_loop(1 << SEAT_BITS, look_at_sleeper, &now, 0);
  return 0;
}

// User space runs this to name a function of the kernel, which spares it a table of them all.
char kernel_name[KERNEL_NAME_BYTES];

SEC("raw_tp")
int name_kernel_function(u64* arguments) {
  static const char format[] = "%ps";
  u64 address = arguments[0];
  bpf_snprintf(kernel_name, sizeof(kernel_name), format, &address, sizeof(address));
  return 0;
}
