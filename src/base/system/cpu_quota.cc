#include "base/system/cpu_quota.h"

#include <sched.h>

#include <cmath>
#include <fstream>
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

int UsableCores() { return static_cast<int>(std::ceil(AllowedCores())); }

}  // namespace stitch
