// Python's frames are not on the machine's stack, and are gone before user space could read them.
#pragma once

#include "trace/collector/languages/bpf/runtimes.h"
#include "trace/collector/stacks/bpf/records.h"

struct python_search {
  u64 state, wanted;
  u16 next, pointer;
};

static long next_python_thread(u32 index, struct python_search* search) {
  if (!search->state || runtime_word(search->state + search->pointer) == search->wanted) return 1;
  search->state = runtime_word(search->state + search->next);
  return 0;
}

static __always_inline u64 top_python_frame(const struct python_plan* plan, u64 state) {
  if (!state || runtime_word(state + plan->thread_pointer) != thread_pointer()) return 0;
  return runtime_word((plan->c_frame ? runtime_word(state + plan->c_frame) : state) + plan->frame);
}

// The state that was last found for a thread, at its id modulo the size.
enum { PYTHON_THREADS = 1024 };
u64 python_states[PYTHON_THREADS];

static __always_inline u64 running_python_frame(const struct python_plan* plan, u32 thread) {
  u64* known = &python_states[thread % PYTHON_THREADS];
  u64 frame = top_python_frame(plan, *known);
  if (frame) return frame;
  struct python_search search = {
      runtime_word(runtime_word(plan->interpreters) + plan->first_thread), thread_pointer(),
      plan->next_thread, plan->thread_pointer};
  bpf_loop(PYTHON_THREADS, next_python_thread, &search, 0);
  *known = search.state;
  return top_python_frame(plan, search.state);
}

// 0 for the frames that only mark a call from C.
__noinline u64 describe_python_frame(const struct python_plan* plan, u64 frame) {
  enum { TYPE = 8 };
  if (!plan) return 0;
  u64 code = runtime_word(frame + plan->code) & ~7ULL;
  if (runtime_word(code + TYPE) != plan->code_type) return 0;
  return checked_frame(code, runtime_word(code + plan->file), runtime_word(code + plan->name));
}

__noinline int note_python_frames(const struct thread* thread, struct trail* trail) {
  if (!thread || !trail) return 0;
  trail->count = 0;
  const struct runtime_plan* plan = plan_of(thread, PLAN_PYTHON);
  if (!plan) return 0;
  u64 frame = running_python_frame(&plan->python, thread->id);
#pragma nounroll
  for (u32 at = 0; at < TRAIL_FRAMES && frame; at++) {
    trail->frames[at] = describe_python_frame(&plan->python, frame);
    trail->count++;
    frame = runtime_word(frame + plan->python.caller);
  }
  u32 collecting = runtime_word(runtime_word(plan->python.interpreters) + plan->python.collecting);
  u64 end = trail->count;
  barrier_var(end);
  if (collecting != 1 || end >= TRAIL_FRAMES) return 0;
  trail->frames[end] = PYTHON_COLLECTS;
  trail->count += end != 0;
  return 0;
}
