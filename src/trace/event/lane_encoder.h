// A lane holds all fields but the time and thread of some of a batch's events.
#pragma once

#include <span>

#include "base/core/wire.h"
#include "trace/event/batch.h"

namespace stitch::body {

// An event's type, op, flags and system call as one number, in one load. Bits 48 and up are 0.
inline uint64_t KindOf(const Event& event) {
  static_assert(offsetof(Event, type) + 8 == sizeof(Event) &&
                offsetof(Event, op) == offsetof(Event, type) + 1 &&
                offsetof(Event, syscall) == offsetof(Event, type) + 4);
  uint64_t bytes = 0;
  std::memcpy(&bytes, reinterpret_cast<const char*>(&event) + offsetof(Event, type), sizeof bytes);
  return bytes & 0xffff'00ff'ffff;
}

struct Row {
  uint32_t event;   // An index in the batch's events,
  uint32_t thread;  // and one in its table of threads.
  QuietRun run;     // Before it.
};

// `starts` has, for each thread, the number of rows of all earlier threads.
void EncodeLane(const Event* events, std::span<const Row> rows, std::span<const uint32_t> starts,
                WireWriter& out);

}  // namespace stitch::body
