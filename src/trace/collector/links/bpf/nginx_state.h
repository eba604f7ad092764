// What nginx.h keeps for each thread.
#pragma once

#include "trace/collector/bpf/kernel.h"

struct nginx_state {
  u32 dialed;      // The descriptor that its last call connected, plus 1.
  u32 stream;      // Of the request that was last found.
  u8 misses;       // Looks in a row that found no connection of nginx's, and those skipped since.
  u8 stream_word;  // Where in a request the pointer to its stream was last found.
};
