// Steps through the frames of PHP and Ruby. The kernel side does so for a thread that runs, and
// user space for one that sleeps. Each first defines `walked_memory`, and `word_in` to read that.
#pragma once

#include "trace/collector/languages/bpf/plans.h"

// What is the same in all known releases.
enum { PHP_FRAME_FUNCTION = 24, PHP_FRAME_CALLER = 48 };
enum { PHP_FUNCTION_NAME = 8, PHP_FUNCTION_CLASS = 16, PHP_CLASS_NAME = 8 };
enum { PHP_TEXT_HASH = 8, PHP_TEXT_LENGTH = 16, PHP_TEXT = 24 };
enum { PHP_BUILT_IN = 1, PHP_CLOSURE_BIT = 32 + 22 };  // In a function's first word.
enum { RUBY_STACK_WORDS = 8, RUBY_TOP_FRAME = 16, RUBY_FRAME_CODE = 16, RUBY_CODE_BODY = 16 };
enum { RUBY_BODY_FILE = 64, RUBY_BODY_METHOD = 72 };
enum { RUBY_SORT_BITS = 0xf01f, RUBY_IS_CODE = 0x701a };  // In an object's first word.

// A closure and a file's own code may be freed before they are named, so a trail has the name of
// their file instead, with this bit.
enum { PHP_IS_FILE = 1 };

#define WALK static inline __attribute__((always_inline))

// As it stands in a trail. Without a cache of compiled code, each request uses the memory anew.
WALK __u64 php_place(walked_memory memory, __u64 address) {
  if (address & PHP_IS_FILE)
    return checked_frame(address, word_in(memory, address - PHP_IS_FILE + PHP_TEXT_HASH), 0);
  return checked_frame(
      address, word_in(memory, address + PHP_FUNCTION_CLASS),
      word_in(memory, word_in(memory, address + PHP_FUNCTION_NAME) + PHP_TEXT_HASH));
}

WALK __u64 ruby_place(walked_memory memory, __u64 body) {
  return checked_frame(body, word_in(memory, body + RUBY_BODY_FILE),
                       word_in(memory, body + RUBY_BODY_METHOD));
}

// The next two give 0 for a frame that runs no code of the language's.
WALK __u64 php_frame(walked_memory memory, const struct script_plan* plan, __u64 frame) {
  __u64 function = word_in(memory, frame + PHP_FRAME_FUNCTION), sort = word_in(memory, function);
  if (sort == 0) return 0;
  if (!(sort >> PHP_CLOSURE_BIT & 1) && word_in(memory, function + PHP_FUNCTION_NAME) != 0)
    return php_place(memory, function);
  if ((__u8)sort == PHP_BUILT_IN) return 0;
  return php_place(memory, word_in(memory, function + plan->php_file) | PHP_IS_FILE);
}

WALK __u64 ruby_frame(walked_memory memory, __u64 frame) {
  __u64 code = word_in(memory, frame + RUBY_FRAME_CODE);
  if (code == 0 || (word_in(memory, code) & RUBY_SORT_BITS) != RUBY_IS_CODE) return 0;
  return ruby_place(memory, word_in(memory, code + RUBY_CODE_BODY));
}

// Ruby's frames lie side by side, from `top` to `end`.
struct script_frames {
  __u64 top, end;
};

// Ruby exports no way to a thread's frames. One of its thread-local words points to a context: a
// stack, its size, and a frame that lies a whole number of frames from that stack's end.
enum { RUBY_SLOTS = 1024, RUBY_LEAST_WORDS = 1 << 10, RUBY_MOST_WORDS = 1 << 28 };
WALK struct script_frames ruby_frames(walked_memory memory, const struct script_plan* plan,
                                      __u64 thread, __u32 slot) {
#ifdef __aarch64__
  __u64 context = word_in(memory, thread + 8 * (__u64)slot);
#else
  __u64 context = word_in(memory, thread - 8 * (__u64)slot);
#endif
  struct script_frames none = {0, 0};
  __u64 words = context == 0 ? 0 : word_in(memory, context + RUBY_STACK_WORDS);
  if (words < RUBY_LEAST_WORDS || words > RUBY_MOST_WORDS) return none;
  __u64 stack = word_in(memory, context);
  struct script_frames found = {word_in(memory, context + RUBY_TOP_FRAME), stack + 8 * words};
  if (found.top <= stack || found.top >= found.end) return none;
  return (found.end - found.top) % plan->ruby_frame_bytes == 0 ? found : none;
}

// What a trail has for the top frame, which is then taken off.
WALK __u64 take_script_frame(walked_memory memory, const struct script_plan* plan,
                             struct script_frames* frames) {
  __u64 frame = frames->top;
  if (plan->php_top != 0) {
    frames->top = word_in(memory, frame + PHP_FRAME_CALLER);
    return php_frame(memory, plan, frame);
  }
  frames->top = frame + plan->ruby_frame_bytes < frames->end ? frame + plan->ruby_frame_bytes : 0;
  return ruby_frame(memory, frame);
}

#undef WALK
