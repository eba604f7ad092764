#include "base/system/cpu_quota.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/system/system.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

double QuotaOf(const fs::path& group, bool version1) {
  double quota = 0;
  double period = 0;
  if (!version1) {
    std::ifstream(group / "cpu.max") >> quota >> period;
  } else if (std::ifstream(group / "cpu.cfs_quota_us") >> quota && quota > 0) {
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  return period > 0 ? quota / period : INFINITY;
}

}  // namespace

double AllowedCores(const fs::path& root) {
  cpu_set_t allowed;
  double cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0
                     ? CPU_COUNT(&allowed)
                     : std::max<int>(std::thread::hardware_concurrency(), 1);
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    const bool version1 = controllers == "cpu" || controllers == "cpu,cpuacct";
    if (!version1 && !controllers.empty()) continue;
    fs::path group = root / "sys/fs/cgroup" / controllers;
    for (const fs::path& name : fs::path(path))
      cores = std::min(cores, QuotaOf(group /= name.relative_path(), version1));
  }
  return cores;
}

CoreTimes ReadCoreTimes(const fs::path& root) {
  cpu_set_t allowed;
  const bool confined = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  const double tick = 1.0 / static_cast<double>(sysconf(_SC_CLK_TCK));
  CoreTimes times;
  std::ifstream lines(root / "proc/stat");
  for (std::string line; std::getline(lines, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    std::array<uint64_t, 6> values{};
    for (uint64_t& value : values) fields >> value;
    const auto [core, user, nice, system, idle, disk] = values;
    if (line[3] == ' ' || (confined && !CPU_ISSET(core, &allowed))) continue;
    times.idle += tick * static_cast<double>(idle + disk);
    times.programs += tick * static_cast<double>(user + nice + system);
  }
  return times;
}

double TimeWithinReach(const CoreTimes& before, const CoreTimes& after, double used) {
  // The scheduler would take about so much from other programs, if the process asked for it.
  constexpr double kFairShare = 0.4;
  const double idle = std::max(after.idle - before.idle, 0.0);
  return std::max(used + idle, kFairShare * (idle + after.programs - before.programs));
}

int UsableCores() { return static_cast<int>(std::ceil(AllowedCores())); }

}  // namespace stitch
