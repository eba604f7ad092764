#pragma once

#include "trace/collector/bpf/kernel.h"
#include "trace/collector/framing/bpf/frame_walk.h"

enum { SPANS_AT_ONCE = 3 };

struct user_span {
  u64 address;
  u64 bytes;
};

// A transfer that is being copied. It is kept with its thread, since on Linux 6.1 it does not fit
// on the stack.
struct copying {
  struct user_span spans[SPANS_AT_ONCE];  // The first has the byte at `offset`.
  u64 vector;                             // Of the spans after those.
  u32 vector_left;
  u32 offset;
  u32 bytes;
  u32 allowance;  // A walk may go past it.
  u32 head_left;  // Inside a request's head: how much longer that may be.
  u32 written;
  u32 last;  // The place of the last excerpt, if `copied`.
  struct frame_walk walk;
  bool walking;
  bool skipped;
  bool copied;
  bool long_tail;
  bool of_requests;
};
