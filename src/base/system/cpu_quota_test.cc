#include "base/system/cpu_quota.h"

#include <gtest/gtest.h>
#include <sched.h>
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

TEST(CpuQuota, WhatOthersTakeIsOutOfReachButForAFairShare) {
  EXPECT_DOUBLE_EQ(TimeWithinReach({}, {.idle = 1.5, .programs = 0.5}, 0.5), 2);
  EXPECT_DOUBLE_EQ(TimeWithinReach({}, {.idle = 0.25, .programs = 0.5}, 0.5), 0.75) << "stolen";
  EXPECT_DOUBLE_EQ(TimeWithinReach({}, {.idle = 1, .programs = 1}, 0.5), 1.5);
  EXPECT_DOUBLE_EQ(TimeWithinReach({}, {.idle = 0, .programs = 2}, 0.01), 0.8);
}

TEST(CpuQuota, OnlyTheCoresOfItsAffinityAreRead) {
  const fs::path root = fs::path(::testing::TempDir()) / ("times-" + std::to_string(getpid()));
  fs::create_directories(root / "proc");
  std::ofstream(root / "proc/stat") << "cpu  0 9 9 9 9 9 9 9\ncpu" << sched_getcpu()
                                    << " 100 100 100 400 100 50 50 50\ncpu1023 9 9 9 9 9 9 9 9\n";
  const CoreTimes times = ReadCoreTimes(root);
  fs::remove_all(root);
  EXPECT_DOUBLE_EQ(times.idle, 5);
  EXPECT_DOUBLE_EQ(times.programs, 3);
}

}  // namespace
}  // namespace stitch
