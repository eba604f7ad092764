// A lane holds all fields but the time and thread of some of a batch's events.
#pragma once

#include <span>

#include "base/wire.h"
#include "event/batch.h"

namespace stitch::body {

struct Row {
  uint32_t event;   // An index in the batch's events,
  uint32_t thread;  // and one in its table of threads.
  QuietRun run;     // Before it.
};

// `starts` has, for each thread, the number of rows of all earlier threads.
void EncodeLane(const Event* events, std::span<const Row> rows, std::span<const uint32_t> starts,
                WireWriter& out);

}  // namespace stitch::body
