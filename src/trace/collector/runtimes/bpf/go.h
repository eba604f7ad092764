// Probes in Go's scheduler and libraries. They only read, and report steps of event/task.h.
#pragma once

#include "go_records.h"
#include "registers.h"
#include "trace/collector/bpf/threads.h"

struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __uint(max_entries, 1 << 10);
  __type(key, u32);
  __type(value, struct go_process);
} go_processes SEC(".maps");

// By goroutine and process: where it last began to wait for a lock.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 14);
  __type(key, struct object_key);
  __type(value, u64);
} go_lock_waits SEC(".maps");

static __always_inline u32 handle_of(u64 address) { return address >> 3; }

// Most probes sit on the jump that ends a function's check of its stack, where the arguments are
// still in their registers. If it is taken, the stack grows and the function begins again.
static __always_inline bool will_restart(const struct go_registers* regs) {
  return was_lower_or_same(regs->flags);
}

struct go_hit {
  struct task_struct* task;
  struct thread* thread;
  struct go_process* process;
  struct go_site* site;
};

static __always_inline void emit_step(const struct go_hit* hit, struct event_record* event,
                                      bool defined) {
  event->thread = hit->thread->id;
  event->type = EV_TASK;
  emit(event, define_thread(hit->task, hit->thread) && defined);
}

// Returns whether the process is traced, and has all its probes.
static __always_inline bool find_hit(struct go_registers* regs, struct go_hit* hit) {
  hit->task = bpf_get_current_task_btf();
  hit->thread = find_thread(hit->task);
  if (!hit->thread) return false;
  u32 process = hit->thread->process;
  hit->process = bpf_map_lookup_elem(&go_processes, &process);
  if (!hit->process) return false;
  hit->site = &hit->process->sites[bpf_get_attach_cookie(regs) & (GO_SITES - 1)];
  return true;
}

// runtime.execute(gp)
static __always_inline void at_go_execute(const struct go_registers* regs,
                                          const struct go_hit* hit) {
  if (bpf_get_prandom_u32() % GO_SWITCHES_PER_COUNT == 0)
    __sync_fetch_and_add(&hit->process->switches, 1);
  struct event_record event = {.flags = STEP_RUN, .position = handle_of(regs->first)};
  event.value = user_word(regs->first + hit->process->goid);
  emit_step(hit, &event, true);
}

// Follows frame pointers from `frame`. Returns a hash of what it found.
static __always_inline u64 walk_frames(struct go_stack_record* stack, u32 from, u64 frame,
                                       u64 bias) {
  u64 hash = 0;
  for (u32 depth = from; depth < GO_STACK_FRAMES && frame != 0; depth++) {
    u64 link[2] = {};
    if (bpf_probe_read_user(link, sizeof(link), (void*)frame) != 0) break;
    stack->returns[depth] = link[1] - bias;
    hash = spread(hash ^ link[1]) + (hash >> 32);
    frame = link[0];
  }
  return hash;
}

static __always_inline bool send_go_stack(const struct go_stack_record* stack) {
  struct go_stack_record* record = reserve(RECORD_GO_STACK, sizeof(*record));
  if (!record) return false;
  *record = *stack;
  submit(record);
  return true;
}

// The id of the stack, or 0.
__noinline u32 define_go_stack(u32 process, u64 frame, u64 bias) {
  struct go_stack_record stack = {.process = process};
  // No futex has an odd address.
  struct object* object =
      get_object(walk_frames(&stack, 0, frame, bias) | 1, process, 1, KIND_OTHER);
  if (!object) return 0;
  stack.id = object->id;
  if (object->epoch != epoch && !send_go_stack(&stack)) return 0;
  object->epoch = epoch;
  return stack.id;
}

// Whether the parked goroutine waits for a lock. It may have got the last one without parking, so
// its stack must still lead through the function that was probed then.
static __always_inline bool waits_for_lock(const struct go_hit* hit, u64 goroutine) {
  enum { LONGEST_WRAPPER = 128 };
  struct object_key key = {goroutine, hit->thread->process};
  u64* began = bpf_map_lookup_elem(&go_lock_waits, &key);
  if (likely(!began)) return false;
  u64 in_semaphore = user_word(user_word(goroutine + hit->process->saved_bp));
  if (user_word(in_semaphore + 8) - *began < LONGEST_WRAPPER) return true;
  bpf_map_delete_elem(&go_lock_waits, &key);
  return false;
}

// runtime.runqput(pp, gp, next), by which a goroutine is both started and woken. Without `next`, it
// only moves between queues. This runs on the thread's own stack, for the goroutine `curg` if any.
static __always_inline void at_go_queue(const struct go_registers* regs, const struct go_hit* hit) {
  if ((u8)regs->third == 0) return;
  const struct go_process* go = hit->process;
  u64 goroutine = regs->second;
  u64 current = user_word(user_word(regs->goroutine + go->m) + go->curg);
  struct event_record event = {.position = handle_of(goroutine)};
  if (user_word(goroutine + go->saved_pc) == user_word(goroutine + go->start_pc)) {
    event.flags = current ? STEP_START : STEP_SPAWN;
    event.value = user_word(goroutine + go->goid);
  } else if (current && waits_for_lock(hit, goroutine)) {
    event.flags = STEP_UNLOCK;
    goroutine = current;
  } else {
    event.flags = current ? STEP_READY : STEP_TIMER;
    event.value = user_word(goroutine + go->stack_top) - user_word(goroutine + go->saved_sp);
  }
  // Most wakes end short waits, so only a sample of them says where the goroutine waited.
  enum { WAKES_PER_STACK = 8 };
  if (event.flags == STEP_UNLOCK || event.flags == STEP_TIMER ||
      (event.flags == STEP_READY && bpf_get_prandom_u32() % WAKES_PER_STACK == 0)) {
    event.object = define_go_stack(hit->thread->process, user_word(goroutine + go->saved_bp),
                                   regs->ip - hit->site->address);
  }
  emit_step(hit, &event, true);
}

__noinline int name_go_lock(u32 lock, u32 process, u64 caller, u64 frame, u64 bias) {
  struct go_stack_record stack = {lock, process, true, {caller}};
  walk_frames(&stack, 1, frame, bias);
  return send_go_stack(&stack);
}

// sync.runtime_SemacquireMutex(addr) and its like, which only a contended lock gets to.
static __always_inline void at_go_lock_wait(const struct go_registers* regs,
                                            const struct go_hit* hit) {
  u32 process = hit->thread->process;
  struct object_key key = {regs->goroutine, process};
  u64 site = regs->ip, bias = site - hit->site->address;
  bpf_map_update_elem(&go_lock_waits, &key, &site, BPF_ANY);
  struct object* lock = get_object(regs->first, process, 1, KIND_FUTEX);
  if (!lock) return;
  if (lock->epoch != epoch) {
    name_go_lock(lock->id, process, RETURN_ADDRESS(regs) - bias, regs->fp, bias);
    lock->key = regs->first;
    struct object_record* record = start_definition(lock);
    if (record) {
      record->process = process;
      finish_definition(lock, record);
    }
  }
  struct event_record event = {.flags = STEP_LOCK_WAIT, .object = lock->id};
  emit_step(hit, &event, lock->epoch == epoch);
}

// runtime.stopTheWorld, which the garbage collector does not go through. Its caller is the
// runtime's too, so the stack may begin at the one after.
static __always_inline void at_go_stop(const struct go_registers* regs, const struct go_hit* hit) {
  struct event_record event = {.flags = STEP_PAUSE};
  event.object = define_go_stack(hit->thread->process, regs->fp, regs->ip - hit->site->address);
  if (event.object) emit_step(hit, &event, true);
}

static __always_inline u64 follow_path(const struct go_path* path, const u64 arguments[8]) {
  u64 value = arguments[path->argument & 7];
#pragma unroll
  for (int step = 0; step < GO_PATH_STEPS; step++) {
    if (step < path->steps) value = user_word(value + path->offsets[step]);
  }
  return value;
}

// A library's function, whose site says what to report.
static __always_inline void at_go_step(const struct go_registers* regs, const struct go_hit* hit) {
  u64 arguments[8] = {0,           regs->first, regs->second, regs->third, regs->fourth,
                      regs->fifth, regs->sixth, regs->seventh};
  struct event_record event = {.flags = hit->site->step};
  event.position = handle_of(follow_path(&hit->site->handle, arguments));
  event.value = follow_path(&hit->site->value, arguments);
  emit_step(hit, &event, true);
}
