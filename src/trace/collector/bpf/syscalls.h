// System calls. Mostly only their exit has a hook. The arguments are still in the saved registers.
#pragma once

#include "arrivals.h"
#include "datagrams.h"
#include "futexes.h"
#include "positions.h"
#include "trace/collector/delays/bpf/deadlines.h"
#include "trace/collector/delays/bpf/delays.h"
#include "trace/collector/framing/bpf/excerpts.h"
#include "trace/collector/languages/java/bpf/locks.h"
#include "trace/collector/links/bpf/tasks.h"
#include "trace/collector/runtimes/bpf/openssl.h"

enum { LOCK_SH = 1, LOCK_UN = 8, F_RDLCK = 0, F_UNLCK = 2, SEEK_SET = 0 };
enum { F_SETLK = 6, F_SETLKW = 7, F_OFD_SETLK = 37, F_OFD_SETLKW = 38 };
enum { SHUT_RD };

// As in event/syscall.h.
enum { SYS_SIGRETURN = 15, SYS_RESTART = 219, SYS_IO_URING_ENTER = 426 };

// The layout of struct flock.
struct user_flock {
  short type;
  short whence;
  u64 start;
  u64 bytes;
};

// A 32-bit program's calls have other numbers, and are all reported as plain.
static __always_inline struct syscall_rule rule_for(struct task_struct* task, u64 number) {
  if (number >= SYSCALL_SLOTS || is_32_bit(task)) return (struct syscall_rule){};
  barrier_var(number);
  const volatile struct syscall_rule* rule = &rules[number & (SYSCALL_SLOTS - 1)];
  return (struct syscall_rule){rule->op, rule->shape, rule->argument, rule->watched, rule->buffers};
}

static __always_inline u32 use_of(u8 op) {
  if (op == OP_READ) return USE_IN;
  if (op == OP_WRITE) return USE_OUT;
  return op == OP_CONNECT ? USE_CONNECTING : USE_PLAIN;
}

// The event is about the socket, if one side is a socket, and otherwise about the side written.
// Returns that side's descriptor.
static __always_inline u32 begin_transfer(struct thread* thread, u32 from, u32 to) {
  bool reads = socket_of(file_of(from)) != 0;
  thread->op = reads ? OP_READ : OP_WRITE;
  open_target(&thread->target, reads ? from : to, reads ? USE_IN : USE_OUT);
  open_target(&thread->other, reads ? to : from, reads ? USE_OUT : USE_IN);
  return reads ? from : to;
}

static __always_inline void begin_record_lock(struct thread* thread, struct pt_regs* regs,
                                              struct call_notes* notes) {
  u32 command = regs->second;
  if (command != F_SETLK && command != F_SETLKW && command != F_OFD_SETLK &&
      command != F_OFD_SETLKW)
    return;
  struct user_flock lock = {};
  bpf_probe_read_user(&lock, sizeof(lock), (void*)regs->third);
  thread->op = lock.type == F_UNLCK ? OP_FILE_UNLOCK : OP_FILE_LOCK;
  notes->entry_position = lock.start;
  if (lock.type == F_RDLCK) thread->flags = FLAG_SHARED;
  if (lock.whence == SEEK_SET && !(lock.start >> 32 | lock.bytes >> 31)) {
    thread->flags |= FLAG_RANGED;
    notes->entry_value = lock.bytes;
  }
  open_target(&thread->target, regs->first, USE_LOCKED);
}

// In milliseconds. The microseconds of `select` are read as nanoseconds, which errs on the low
// side.
static __always_inline u32 timeout_at(u64 address) {
  u64 time[2] = {};
  bpf_probe_read_user(time, sizeof(time), (void*)address);
  return time[0] >> 20 ? 1 << 30 : time[0] * 1000 + time[1] / 1000000;
}

static __always_inline u32 highest_bit(u32 bits) {
  for (int shift = 1; shift < 32; shift *= 2) bits |= bits >> shift;
  return bits - (bits >> 1);
}

static __always_inline void begin_poll(struct thread* thread, struct pt_regs* regs,
                                       struct syscall_rule rule, struct call_notes* notes) {
  u64 timeout = argument(regs, rule.argument);
  bool millis = rule.shape == SHAPE_POLL_MILLIS;
  if (millis ? (s32)timeout < 0 : timeout == 0) return;
  thread->flags = FLAG_TIMED;
  if ((u32)argument(regs, rule.watched) == 0) {
    thread->op = OP_SLEEP;
  } else {
    // A loop's timeout differs at every turn. Rounded, it costs next to nothing in a batch.
    thread->timeout = millis ? timeout : timeout_at(timeout);
    notes->entry_value = highest_bit(thread->timeout);
  }
}

// Tells a call from the thread's one before, unless the two mean the same to us.
static __always_inline u64 signature_of(struct pt_regs* regs) {
  return spread(regs->number) + regs->first;
}

// Whether the kernel has skipped an exit. An exec and the return from a signal
// handler replace the registers.
static __always_inline bool is_another_call(const struct thread* thread, struct pt_regs* regs) {
  return unlikely(thread->signature != signature_of(regs)) && (long)regs->number >= 0 &&
         regs->number != __NR_execve && regs->number != __NR_execveat;
}

static __always_inline u64 event_number(struct pt_regs* regs) {
  u64 number = regs->number;
  if (!RENUMBERS_CALLS || number >= SYSCALL_SLOTS) return number;
  barrier_var(number);
  return event_numbers[number & (SYSCALL_SLOTS - 1)];
}

// Notes the call in `thread`, without a look at its arguments.
static __always_inline struct syscall_rule name_call(struct task_struct* task,
                                                     struct thread* thread, struct pt_regs* regs) {
  u64 number = event_number(regs);
  // After a stop or a freeze, a timed wait goes on under another number, with the same arguments.
  if (number == SYS_RESTART && thread->syscall) number = thread->syscall;
  if (unlikely((long)number < 0)) number = SYS_SIGRETURN;  // It replaces its own number.
  struct syscall_rule rule = rule_for(task, number);
  thread->syscall = number;
  thread->shape = rule.shape;
  thread->buffers = rule.buffers;
  thread->op = rule.op;
  thread->flags = 0;
  thread->target = (struct target){};
  thread->other.id = 0;
  return rule;
}

// Notes the call in `thread`, and fills in the entry's value and position.
static __always_inline void begin_call(struct task_struct* task, struct thread* thread,
                                       struct pt_regs* regs, bool late, struct call_notes* notes) {
  struct syscall_rule rule = name_call(task, thread, regs);
  thread->target.late = thread->other.late = late;
  u32 fd = regs->first;
  switch (rule.shape) {
    case SHAPE_RECEIVE:
    case SHAPE_MESSAGES:
      if (rule.op == OP_READ && (argument(regs, rule.argument) & MSG_NOT_CONSUMING))
        thread->op = OP_PEEK;
      __attribute__((fallthrough));
    case SHAPE_FD:
      open_target_quickly(&thread->target, regs->first, use_of(thread->op));
      break;
    case SHAPE_SPLICE:
      fd = begin_transfer(thread, regs->first, regs->third);
      break;
    case SHAPE_TEE:
      fd = regs->second;
      open_target(&thread->target, fd, USE_OUT);
      break;
    case SHAPE_EITHER_WAY:
      if (!(READ(file, file_of(regs->first), f_mode) & FMODE_WRITE)) thread->op = OP_READ;
      open_target(&thread->target, regs->first, use_of(thread->op));
      break;
    case SHAPE_SENDFILE:
      fd = begin_transfer(thread, regs->second, regs->first);
      break;
    case SHAPE_LISTEN:
      if (rule.op == OP_ACCEPT) add_listener(socket_of(file_of(regs->first)));
      break;
    case SHAPE_SHUTDOWN:
      if (!kernel_only && (u32)regs->second != SHUT_RD) open_target(&thread->target, fd, USE_PLAIN);
      break;
    case SHAPE_URING:
      if (uring_in_use) break;
      uring_in_use = true;
      tell_news();
      break;
    case SHAPE_FUTEX:
    case SHAPE_FUTEX_WORD:
    case SHAPE_FUTEX_VECTOR:
      begin_futex(thread, regs, notes);
      break;
    case SHAPE_FLOCK:
      thread->op = regs->second & LOCK_UN ? OP_FILE_UNLOCK : OP_FILE_LOCK;
      thread->flags = FLAG_RANGED | (regs->second & LOCK_SH ? FLAG_SHARED : 0);
      open_target(&thread->target, regs->first, USE_LOCKED);
      break;
    case SHAPE_FCNTL:
      begin_record_lock(thread, regs, notes);
      break;
    case SHAPE_POLL_MILLIS:
    case SHAPE_POLL_POINTER:
      begin_poll(thread, regs, rule, notes);
      break;
  }
  if (thread->target.moves || thread->target.datagram || thread->op == OP_CONNECT)
    notes->entry_value = fd + 1;
}

struct message_sum {
  u64 messages;
  u32 bytes;
};

static long add_message(u32 index, struct message_sum* sum) {
  u32 length = 0;
  bpf_probe_read_user(&length, sizeof(length),
                      (void*)(sum->messages + index * MESSAGE_BYTES + MESSAGE_LENGTH_AT));
  sum->bytes += length;
  return 0;
}

__noinline u32 message_bytes(u64 messages, u32 count) {
  struct message_sum sum = {messages};
  bpf_loop(count, add_message, &sum, 0);
  return sum.bytes;
}

// Both ends get their key and exact counts now, while both are surely open and empty.
static __always_inline void note_pair(struct thread* thread, u64 descriptors) {
  u32 fds[2];
  if (bpf_probe_read_user(fds, sizeof(fds), (void*)descriptors) != 0) return;
  open_target(&thread->other, fds[0], USE_PAIRED);
  open_target(&thread->other, fds[1], USE_PAIRED);
  thread->other.id = 0;
}

// Takes note of what a successful call made. Returns the result to report.
static __always_inline long finish_call(struct thread* thread, struct pt_regs* regs, long result) {
  switch (thread->shape) {
    case SHAPE_MESSAGES:
      return message_bytes(regs->second, result);
    case SHAPE_LISTEN:
      if (thread->op == OP_ACCEPT) {
        open_target(&thread->target, result, USE_ACCEPTED);
        if (thread->target.id)
          note_arrival_in_accept(thread->target.address, thread->target.defined);
      } else {
        add_listener(socket_of(file_of(regs->first)));
      }
      break;
    case SHAPE_PAIR:
      note_pair(thread, argument(regs, rules[thread->syscall & (SYSCALL_SLOTS - 1)].argument));
      break;
    case SHAPE_NEW_FD:
      forget_object(file_of(result));
      break;
  }
  return thread->op == OP_OTHER ? 0 : result;
}

// A write's entry must come before whatever its bytes caused. TCP has noted when it sent them.
static __always_inline void date_entry(const struct target* target, struct event_record* event,
                                       struct call_notes* notes) {
  if (!target->moves || target->direction != OUT) return;
  u64 sk = target->address;
  if (target->kind != KIND_TCP) {
    event->marks |= MARK_EARLY;
  } else if (READ(tcp_sock, sk, snd_nxt) == target->start + target->base) {
    event->marks |= MARK_BEGAN;
    notes->began = READ(tcp_sock, sk, tcp_wstamp_ns);
  }
}

static __always_inline void describe_call(const struct thread* thread, struct event_record* event,
                                          const struct call_notes* notes) {
  event->thread = thread->id;
  event->object = thread->target.id;
  event->op = thread->op;
  event->flags |= thread->flags;
  event->syscall = thread->syscall;
  if (notes && (notes->began | notes->entry_value | notes->entry_position | notes->excerpt))
    event->marks |= MARK_NOTES;
}

static __always_inline void emit_call(struct thread* thread, struct event_record* event,
                                      const struct call_notes* notes, bool defined) {
  describe_call(thread, event, notes);
  emit_with(event, notes, defined);
}

// Whether the current thread is in a call whose entry has not been reported. It must be now.
static __always_inline bool claim_entry(struct thread* thread, struct pt_regs* regs) {
  if (!is_in_call(regs, thread->returned) || (thread->in_call && !is_another_call(thread, regs)))
    return false;
  if (unlikely(thread->in_call)) abandon_call(thread);
  thread->in_call = true;
  thread->signature = signature_of(regs);
  return true;
}

// Apart, since Linux 6.1 has no stack left for it in the function below.
static __noinline void emit_entry(struct thread* thread, struct event_record* event,
                                  const struct call_notes* notes, bool defined) {
  emit_call(thread, event, notes, defined);
}

__noinline int report_entry(struct thread* thread, u32 defined, u32 prompt) {
  struct task_struct* task = bpf_get_current_task_btf();
  struct pt_regs* regs = (struct pt_regs*)bpf_task_pt_regs(task);
  if (!thread || !claim_entry(thread, regs)) return 0;
  struct call_notes notes = {};
  begin_call(task, thread, regs, false, &notes);
  if (thread->op == OP_CLOSE) thread->target.id = 0;
  struct event_record event = {
      .type = EV_ENTER, .value = notes.entry_value, .position = notes.entry_position};
  if (thread->op == OP_FUTEX_WAIT) note_java_wait(thread, &event);
  if (thread->op == OP_FUTEX_WAIT && thread->last_virtual.object) tell_of_park(thread);
  if (thread->op == OP_POLL) note_deadline(thread);
  if (unlikely(prompt)) {
    thread->target.prompt = true;
    if (thread->target.moves) event.flags = FLAG_PROMPT;
  } else {
    date_entry(&thread->target, &event, &notes);
  }
  emit_entry(thread, &event, &notes, defined && (thread->target.id == 0 || thread->target.defined));
  return 0;
}

// Before the current thread leaves its CPU or wakes another. The definition needs much stack, and
// so is made outside that function.
static __always_inline void enter_call(struct task_struct* task, struct thread* thread) {
  report_entry(thread, define_thread(task, thread), false);
}

// At the very start of a call that may move the bytes of a pipe or Unix socket. It then counts as
// in progress for all of its time: see calls/overlaps.h.
static __always_inline void enter_counted_call(struct task_struct* task, struct thread* thread,
                                               struct pt_regs* regs) {
  struct syscall_rule rule = rule_for(task, event_number(regs));
  if (rule.op != OP_READ && rule.op != OP_WRITE) return;
  if (rule.shape == SHAPE_SPLICE || is_pipe_or_unix(file_of(regs->first)))
    report_entry(thread, define_thread(task, thread), true);
}

// As enter_call, for a call whose arguments do not matter.
static __always_inline void enter_plain_call(struct task_struct* task, struct thread* thread) {
  struct pt_regs* regs = (struct pt_regs*)bpf_task_pt_regs(task);
  if (!claim_entry(thread, regs)) return;
  name_call(task, thread, regs);
  struct event_record event = {.type = EV_ENTER};
  emit_call(thread, &event, 0, define_thread(task, thread));
}

static __always_inline void note_input(struct thread* thread, u8 op, const struct target* target,
                                       u32 bytes) {
  if (op != OP_READ || !bytes || !target->id) return;
  if (target->kind > KIND_UNIX &&
      (target->within != 0 || target->kind == KIND_EVENTFD || !target->datagram))
    return;
  thread->has_input = true;
  struct object* process = find_process(bpf_get_current_task());
  if (process) process->has_input = true;
}

static __always_inline void exit_call(struct task_struct* task, struct thread* thread,
                                      struct pt_regs* regs, long result) {
  struct event_record event = {.type = EV_EXIT};
  struct call_notes notes = {};
  bool defined = define_thread(task, thread);
  if (thread->in_call && is_another_call(thread, regs)) abandon_call(thread);
  if (!thread->in_call) {
    event.marks = MARK_WITH_ENTRY;
    begin_call(task, thread, regs, true, &notes);
    date_entry(&thread->target, &event, &notes);
  } else if (thread->op == OP_CLOSE) {
    open_target(&thread->target, regs->first, USE_PLAIN);
  }
  thread->in_call = false;
  if (NEEDS_ENTRY_HOOK) thread->returned = true;
  bool failed = result < 0 && result > -4096;
  event.value = failed ? result : finish_call(thread, regs, result);
  u32 bytes = failed ? 0 : event.value;
  if (unlikely(!thread->has_input)) note_input(thread, thread->op, &thread->target, bytes);
  if (unlikely(thread->other.id)) {
    close_by_table(&thread->other, bytes, &event);
    event.position = event.flags = 0;
  }
  if (thread->op == OP_CLOSE) {
    event.position = regs->first + 1;
  } else if (thread->op == OP_POLL) {
    if (result == 0 && !(event.marks & MARK_WITH_ENTRY)) event.position = deadline_age(thread);
  } else if (thread->target.id) {
    defined &= close_target(&thread->target, bytes, &event);
  }
  if (unlikely(thread->target.datagram) && thread->target.id && bytes) {
    if (thread->syscall == SYS_SENDTO && regs->fifth) note_addressee(&thread->target, regs->fifth);
    excerpt_datagram(thread, &event, &notes);
  }
  if (unlikely(thread->target.kind == KIND_PIPE)) excerpt_pipe(thread, regs, &event, &notes);
  struct pending_excerpt pending = excerpt_exit(thread, regs, &event, &notes);
  describe_call(thread, &event, &notes);
  struct open_record open = begin_record(&event, &notes, defined);
  if (pending.bytes) finish_excerpt(thread, pending, notes.excerpt, &event);
  if (likely(open.record)) {
    open.record->marks = event.marks;
    publish(open);
  } else {
    emit_slowly(&event, &notes, defined);
  }
  if (!failed && defined && thread->target.id && thread->target.kind == KIND_TCP)
    note_delays(thread->target.address, thread->target.id, thread->op, regs->first);
  if (unlikely(thread->in_tls_library)) tie_tls_session(thread);
  note_whom_it_serves(thread, regs->first, bytes);
  note_whose_task_it_is(thread, regs->first, bytes);
}

// io_uring moves a socket's bytes with no call of their own, so a call is made up for them.
static __always_inline void note_uring_transfer(u64 sk, int result, u8 op) {
  struct task_struct* task = bpf_get_current_task_btf();
  struct pt_regs* regs = (struct pt_regs*)bpf_task_pt_regs(task);
  struct thread* thread = result < 0 ? 0 : current_thread(task);
  // The exit of an ordinary call will report the bytes.
  if (!thread || (is_in_call(regs, thread->returned) && regs->number != SYS_IO_URING_ENTER)) return;
  enter_plain_call(task, thread);
  struct target target = {.late = true};
  open_file(&target, READ_ADDRESS(socket, READ(sock, sk, sk_socket), file), use_of(op));
  if (!target.id) return;
  note_input(thread, op, &target, result);
  struct event_record event = {.thread = thread->id,
                               .object = target.id,
                               .value = result,
                               .type = EV_EXIT,
                               .op = op,
                               .marks = MARK_WITH_ENTRY,
                               .syscall = SYS_IO_URING_ENTER};
  bool defined = define_thread(task, thread) && target.defined;
  close_by_table(&target, result, &event);
  if (target.moves && result > 0) event.flags |= FLAG_UNSURE;
  emit(&event, defined);
}
