#include "base/program/crash_restart.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

namespace stitch {
namespace {

// Exits with 0 if `work` makes the program start again, and that is told of the signal.
void RunMarked(void (*work)(), int signal) {
  const rlimit no_dumps{};
  setrlimit(RLIMIT_CORE, &no_dumps);
  if (const std::optional<Crash> crash = RestartAfterCrashes([] { return false; }))
    std::_Exit(crash->work == UINT64_MAX && crash->part == 7 && crash->signal == signal ? 0 : 1);
  std::thread([work] {
    const MarkedWork marked(UINT64_MAX, 7, 100 * kMillisecond);
    work();
  }).join();
  std::_Exit(2);
}

class CrashRestart : public testing::Test {
 protected:
  CrashRestart() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

TEST_F(CrashRestart, TheNextRunKnowsWhichWorkCrashed) {
  EXPECT_EXIT(RunMarked(std::abort, SIGABRT), testing::ExitedWithCode(0), "starts again");
}

TEST_F(CrashRestart, OrTookTooMuchCpu) {
  const auto spin = [] {
    for (volatile bool on = true; on;) {
    }
  };
  EXPECT_EXIT(RunMarked(spin, SIGXCPU), testing::ExitedWithCode(0), "starts again");
}

TEST_F(CrashRestart, WaitingIsNoStall) {
  const auto wait = [] { std::this_thread::sleep_for(std::chrono::milliseconds(300)); };
  EXPECT_EXIT(RunMarked(wait, 0), testing::ExitedWithCode(2), "");
}

TEST_F(CrashRestart, AnotherThreadsCrashIsNotBlamedOnTheWork) {
  EXPECT_EXIT(RunMarked([] { std::thread(std::abort).join(); }, 0),
              testing::KilledBySignal(SIGABRT), "");
}

}  // namespace
}  // namespace stitch
