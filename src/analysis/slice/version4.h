// Opens a checkpoint of version 4, which release 0.1.0 wrote.
#pragma once

#include <deque>
#include <string>

#include "analysis/graph/host_window.h"
#include "analysis/slice/host.h"
#include "trace/event/window.h"

namespace stitch::slice {

// What that checkpoint holds beside the host.
struct Version4Rest {
  Window next_window = 0;
  std::deque<HostWindowWriter> writers;
  std::string host_name;
  Nanos clock_offset = 0;
  std::array<uint64_t, 2> unused{};
  Window first = 0;
  std::array<uint64_t, 6> lost{};
  Nanos next_tick = 0;
  bool ended = false;
};

// Fills an empty host with every event that was not yet booked, and with the open requests, their
// calls and their threads' histories, and with what was learnt of locks, threads and processes.
// No link made before is proven.
Version4Rest ReadVersion4(WireReader& in, Host& host);

}  // namespace stitch::slice
