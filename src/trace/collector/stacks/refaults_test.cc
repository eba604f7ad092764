#include "trace/collector/stacks/refaults.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

namespace stitch {
namespace {

TEST(Refaults, OfANeighbourAreNotLent) {
  const auto root = std::filesystem::path(testing::TempDir()) / fmt::format("refaults{}", getpid());
  const auto put = [&](const std::string& name, const std::string& text) {
    create_directories((root / name).parent_path());
    std::ofstream(root / name) << text;
  };
  put("proc/1/cgroup", "0::/api\n");
  put("proc/2/cgroup", "0::/batch\n");
  put("proc/3/cgroup", "4:memory:/api\n0::/batch\n");
  put("proc/4/cgroup", "0::/hidden\n");
  Refaults refaults(root);
  std::vector<bool> found;
  for (int second = 1; second <= 3; ++second) {
    const std::string thrashing = fmt::format("workingset_refault_file {}\n", 900 * second);
    put("proc/vmstat", thrashing + fmt::format("pgpgin {}\n", 4000 * second));
    put("sys/fs/cgroup/batch/memory.stat", thrashing);
    put("sys/fs/cgroup/api/memory.stat", "workingset_refault_file 7\n");
    put("sys/fs/cgroup/memory/api/memory.stat", "workingset_refault_file 7\n");
    found.clear();
    for (const uint32_t pid : {1, 2, 3, 4})
      found.push_back(refaults.Prevail(pid, second * kSecond));
  }
  EXPECT_EQ(found, (std::vector{false, true, false, true}));
  remove_all(root);
}

TEST(Refaults, OfANeighbourInTheSameCgroupAreNotLent) {
  const auto root = std::filesystem::path(testing::TempDir()) / fmt::format("shared{}", getpid());
  create_directories(root / "proc/1");
  create_directories(root / "sys/fs/cgroup/pod");
  std::ofstream(root / "proc/1/cgroup") << "0::/pod\n";
  Refaults refaults(root);
  create_directories(root / "proc/2");
  std::ofstream(root / "proc/2/cgroup") << "0::/pod\n";
  bool lent = false, named = false;
  for (int second = 1; second <= 3; ++second) {
    // Process 1 reads one new page a second, and its neighbour reads 900 again.
    const std::string thrashing = fmt::format("workingset_refault_file {}\n", 900 * second);
    std::ofstream(root / "proc/1/io") << fmt::format("read_bytes: {}\n", 4096 * second);
    std::ofstream(root / "proc/vmstat") << thrashing << fmt::format("pgpgin {}\n", 3604 * second);
    std::ofstream(root / "sys/fs/cgroup/pod/memory.stat") << thrashing;
    std::ofstream(root / "proc/2/io") << fmt::format("read_bytes: {}\n", 900 * 4096 * second);
    lent = refaults.Prevail(1, second * kSecond);
    named = refaults.Prevail(2, second * kSecond);
  }
  remove_all(root);
  EXPECT_FALSE(lent);
  EXPECT_TRUE(named);
}

}  // namespace
}  // namespace stitch
