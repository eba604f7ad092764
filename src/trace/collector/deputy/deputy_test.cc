#include "trace/collector/deputy/deputy.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/bpf.h>
#include <linux/capability.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <set>

#include "trace/collector/deputy/confinement.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/process_memory.h"
#include "trace/collector/requirements.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

class Confined : public testing::Test {
 protected:
  Confined() {
    fs::create_directories(own_);
    std::ofstream(other_) << "secret";
    std::ofstream(folder_ / "shop.py") << "pass";
    fs::create_symlink(other_, folder_ / "link.py");
  }
  ~Confined() override { fs::remove_all(folder_); }

  // Runs `check` in a collector's place, on a thread that is older than the confinement and blocks
  // all signals.
  void Expect(const std::function<void()>& check) const {
    const pid_t child = fork();
    if (child == 0) {
      deputy::Appoint(0);
      std::promise<void> confined;
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_BLOCK, &all, nullptr);
      auto done = std::async(std::launch::async, [&] {
        confined.get_future().wait();
        check();
      });
      Confine({.own_folder = own_});
      confined.set_value();
      done.get();
      std::ignore = std::fflush(stdout);
      _exit(HasFailure());
    }
    int status = 0;
    waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
  }

  const fs::path folder_ = fs::path(testing::TempDir()) / fmt::format("confined-{}", getpid());
  const fs::path own_ = folder_ / "own";
  const fs::path other_ = folder_ / "other";
};

TEST_F(Confined, ItHasNoCapabilityAndActsOnNoOtherProcess) {
  Expect([] {
    for (int capability = 0; capability <= CAP_LAST_CAP; ++capability)
      EXPECT_FALSE(HasCapability(capability)) << capability;
    const auto refused = [](int64_t result) { return result < 0 && errno == EPERM; };
    EXPECT_TRUE(refused(kill(getppid(), 0)));
    EXPECT_TRUE(refused(kill(deputy::ChiefPid(), 0)));
    EXPECT_TRUE(refused(fcntl(STDOUT_FILENO, F_SETOWN, getppid())));
    EXPECT_TRUE(refused(execl("/bin/false", "false", nullptr)));
    EXPECT_TRUE(refused(socket(AF_UNIX, SOCK_STREAM, 0)));
    EXPECT_TRUE(refused(socket(AF_INET, SOCK_STREAM, 0)));
    EXPECT_TRUE(refused(syscall(SYS_bpf, BPF_OBJ_GET, nullptr, 0)));
  });
}

TEST_F(Confined, ItHasOnlyItsOwnFolder) {
  if (!KernelHasLandlock()) GTEST_SKIP() << "NOT TESTED: this kernel has no Landlock";
  Expect([&] {
    EXPECT_TRUE(std::ofstream(own_ / "new") << "text" << std::flush);
    EXPECT_FALSE(std::ofstream(folder_ / "new"));
    EXPECT_FALSE(std::ofstream(other_, std::ios::app));
    EXPECT_FALSE(std::ifstream(other_));
    EXPECT_NE(chmod(other_.c_str(), 0), 0);
    EXPECT_NE(truncate(other_.c_str(), 0), 0);
    EXPECT_NE(unlink(other_.c_str()), 0);
    EXPECT_FALSE(std::ifstream(fmt::format("/proc/{}/mem", getppid())));
  });
}

TEST_F(Confined, AClerkHandsOverCodeAndMemoryToReadAndNothingElse) {
  if (geteuid() != 0) GTEST_SKIP() << "NOT TESTED: Yama lets only root read its parent's memory";
  static constexpr uint64_t kWord = 0x1234567890;
  Expect([&] {
    EXPECT_EQ(TextOfTraced(folder_ / "shop.py", 99), "pass");
    EXPECT_EQ(ProcessMemory(getppid()).Word(reinterpret_cast<uint64_t>(&kWord)), kWord);
    const fs::path parent = fmt::format("/proc/{}", getppid());
    EXPECT_EQ(fcntl(MustOpenTraced(parent / "mem").get(), F_GETFL) & O_ACCMODE, O_RDONLY);
    for (const fs::path& path :
         {other_, folder_ / "link.py", folder_, parent / "environ", fs::path("/dev/zero")}) {
      EXPECT_FALSE(OpenTraced(path)) << path;
      EXPECT_EQ(TextInProc(path), "") << path;
    }
  });
}

TEST_F(Confined, AFolderIsListedWholeHoweverLarge) {
  constexpr size_t kFiles = 1000;
  for (size_t file = 0; file < kFiles; ++file) std::ofstream(own_ / fmt::format("{:200}", file));
  Expect([&] {
    size_t left = 2 * kFiles;
    const std::vector<fs::path> files = FilesBelow(folder_, left);
    EXPECT_EQ(std::set(files.begin(), files.end()).size(), kFiles + 3);
    EXPECT_EQ(files.size(), kFiles + 3);
  });
}

}  // namespace
}  // namespace stitch
