// Where threads may not count their faults, only the kernel can hold the overflow file's pages to a
// limit. It does if the process has a cgroup to itself, as systemd's Delegate= gives it.
#pragma once

#include <cstdint>

namespace stitch {

// Moves the process into a cgroup below its own, with that limit. There it is slowed, and never
// killed. False if its cgroup is not its user's or has other processes.
bool LimitOwnCgroup(uint64_t bytes);

}  // namespace stitch
