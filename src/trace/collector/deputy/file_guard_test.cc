#include "trace/collector/deputy/file_guard.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <future>

namespace stitch::deputy {
namespace {

using namespace std::chrono_literals;

TEST(FileGuard, HoldsBackOnlyProbedProcessesAndOnlyAfterAWrite) {
  if (!CanGuard()) GTEST_SKIP() << "NOT TESTED: it takes CAP_SYS_ADMIN and fanotify";
  const std::string path = fmt::format("{}guarded-{}", testing::TempDir(), getpid());
  std::ofstream(path) << "old";
  FileGuard guard(Descriptor(open(path.c_str(), O_PATH | O_CLOEXEC), "open it").get());
  const auto probed = guard.HoldBack(getpid(), std::array{ProbeSite{1}});
  std::ofstream(path) << "new";
  auto ours = std::async(std::launch::async, [&] { return close(open(path.c_str(), O_RDONLY)); });
  EXPECT_EQ(ours.wait_for(100ms), std::future_status::timeout);

  const pid_t other = fork();
  if (other == 0) {
    for (const Descriptor& file : guard.files) close(file.get());
    alarm(20);
    _exit(open(path.c_str(), O_RDONLY) < 0);
  }
  int status = 0;
  waitpid(other, &status, 0);
  EXPECT_EQ(status, 0) << "a process with no probes has waited";
  EXPECT_EQ(ours.wait_for(100ms), std::future_status::timeout);

  guard.files.clear();
  EXPECT_EQ(ours.get(), 0);
  std::filesystem::remove(path);
}

TEST(FileGuard, HoldsBackEverybodyIfTheNewContentMayPassForABreakpoint) {
  if (!CanGuard()) GTEST_SKIP() << "NOT TESTED: it takes CAP_SYS_ADMIN and fanotify";
  const std::string path = fmt::format("{}guarded-{}", testing::TempDir(), getpid());
  // With the breakpoint of either machine, and so far without the probed bytes.
  for (const char* content : {"n\xcc\xa0", "n"}) {
    std::ofstream(path) << "old";
    FileGuard guard(Descriptor(open(path.c_str(), O_PATH | O_CLOEXEC), "open it").get());
    const auto probed = guard.HoldBack(getppid(), std::array{ProbeSite{1}, ProbeSite{2}});
    std::ofstream(path) << content;
    auto ours = std::async(std::launch::async, [&] { return close(open(path.c_str(), O_RDONLY)); });
    EXPECT_EQ(ours.wait_for(100ms), std::future_status::timeout);
    guard.files.clear();
    EXPECT_EQ(ours.get(), 0);
    std::filesystem::remove(path);
  }
}

}  // namespace
}  // namespace stitch::deputy
