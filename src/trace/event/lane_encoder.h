// A lane holds all fields but the time and thread of some of a batch's events.
#pragma once

#include <span>

#include "base/core/wire.h"
#include "trace/event/body_format.h"

namespace stitch::body {

struct Row {
  uint32_t event;   // An index in the batch's events,
  uint32_t thread;  // and one in its table of threads.
  QuietRun run;     // Before it.
  uint32_t companions = 0;
};

// `starts` has, for each thread, the number of rows of all earlier threads. `companions` is the
// table that the rows refer to, from its second entry on.
void EncodeLane(const Event* events, std::span<const Row> rows, std::span<const uint32_t> starts,
                std::span<const Companions> companions, WireWriter& out);

}  // namespace stitch::body
