#include "base/system/cpu_quota.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace stitch {
namespace {

namespace fs = std::filesystem;

double CoresWith(std::initializer_list<std::pair<const char*, const char*>> files) {
  const fs::path root = fs::path(::testing::TempDir()) / ("quota-" + std::to_string(getpid()));
  for (const auto& [name, text] : files) {
    fs::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text;
  }
  const double cores = AllowedCores(root);
  fs::remove_all(root);
  return cores;
}

TEST(CpuQuota, TheLeastOfAllGroupsAboveTheProcessCounts) {
  EXPECT_EQ(CoresWith({{"proc/self/cgroup", "0::/a/b/c\n"},
                       {"sys/fs/cgroup/a/cpu.max", "25000 100000\n"},
                       {"sys/fs/cgroup/a/b/cpu.max", "50000 100000\n"},
                       {"sys/fs/cgroup/a/b/c/cpu.max", "max 100000\n"}}),
            0.25);
}

TEST(CpuQuota, AContainerOfVersion1SeesItsOwnGroupAsTheRoot) {
  EXPECT_EQ(CoresWith({{"proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/pods/a\n0::/\n"},
                       {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "10000\n"},
                       {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "20000\n"}}),
            0.5);
}

TEST(CpuQuota, WithNoneTheAffinityCounts) {
  EXPECT_GE(CoresWith({}), 1);
  EXPECT_EQ(CoresWith({{"proc/self/cgroup", "1:cpu:/\n"},
                       {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n"},
                       {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n"}}),
            CoresWith({}));
}

}  // namespace
}  // namespace stitch
