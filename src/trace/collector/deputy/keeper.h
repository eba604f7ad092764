// The deputies that place and hold the probes of one file each. This code runs with the collector's
// rights. They remove a process's probes when it ends, and all when the file is written, whatever
// the collector is doing. See journal/collector/rewritten-files.md.
#pragma once

#include <cstdint>

namespace stitch::deputy {

// The text of Order::kPlace begins with this. The answer has a line, and the probes stay until that
// is closed.
struct Placement {
  uint32_t process = 0;
  uint32_t thread = 0;  // If not 0, each probe is a perf event that is tied to this one.
};

// Returns once its line is closed and the probes are gone.
void BeKeeper();

}  // namespace stitch::deputy
