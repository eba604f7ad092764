#pragma once

#include <filesystem>

namespace stitch {

// The cores that this process may keep busy at present, given its affinity and the quotas of its
// cgroup and of those above. Tests give another `root` of the file system.
double AllowedCores(const std::filesystem::path& root = "/");

// Of the cores in this process's affinity, in seconds since the machine started.
struct CoreTimes {
  double idle = 0;
  double programs = 0;  // Which leaves out interrupts, and what a hypervisor takes.
};
CoreTimes ReadCoreTimes(const std::filesystem::path& root = "/");

// The CPU time that the process could have had between two readings, of which it has `used` some.
double TimeWithinReach(const CoreTimes& before, const CoreTimes& after, double used);

}  // namespace stitch
