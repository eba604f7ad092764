// The frames of PHP and Ruby are kept as Python's are.
#pragma once

#include "trace/collector/languages/bpf/runtimes.h"
#include "trace/collector/stacks/bpf/records.h"

typedef int walked_memory;
static __always_inline u64 word_in(walked_memory memory, u64 address) {
  return runtime_word(address);
}

#include "trace/collector/languages/scripts/bpf/walks.h"

struct script_walk {
  struct script_plan plan;
  struct script_frames frames;
};

static long try_ruby_slot(u32 slot, struct script_walk* walk) {
  walk->frames = ruby_frames(0, &walk->plan, thread_pointer(), slot);
  if (walk->frames.top) walk->plan.ruby_slot = slot;
  return walk->frames.top != 0;
}

__noinline u64 next_script_frame(struct script_walk* walk) {
  return walk ? take_script_frame(0, &walk->plan, &walk->frames) : 0;
}

__noinline int note_script_frames(const struct thread* thread, struct trail* trail) {
  if (!thread || !trail) return 0;
  struct runtime_plan* plan = (struct runtime_plan*)plan_of(thread, PLAN_SCRIPT);
  if (!plan) return 0;
  struct script_walk walk = {plan->script};
  if (walk.plan.php_top) {
    walk.frames.top = runtime_word(walk.plan.php_top);
  } else if (walk.plan.ruby_slot) {
    try_ruby_slot(walk.plan.ruby_slot, &walk);
  } else {
    bpf_loop(RUBY_SLOTS, try_ruby_slot, &walk, 0);
    plan->script.ruby_slot = walk.plan.ruby_slot;
  }
#pragma nounroll
  for (u32 at = 0; at < TRAIL_FRAMES && walk.frames.top; at++) {
    trail->frames[at] = next_script_frame(&walk);
    trail->count++;
  }
  return 0;
}
