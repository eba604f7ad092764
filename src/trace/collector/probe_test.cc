#include "trace/collector/probe.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "trace/collector/requirements.h"

namespace stitch {
namespace {

enum Outcome : uint8_t { kOnlyItself, kAnOutsider, kNobody, kNoNamespace };

// Each round sets and clears a scope, as a collector does once at its start.
Outcome SetScopesOften() {
  Probe probe({.ring_bytes = 1 << 20});
  Harvest harvest;
  Outcome outcome = kNobody;
  for (const Nanos end = SteadyClock() + kSecond; SteadyClock() < end;) {
    for (int round = 0; round < 200; ++round) probe.TraceOwnThread();
    probe.Poll(harvest);
    for (const thread_record& thread : harvest.threads) {
      if (thread.traced == 0) continue;
      if (thread.pid != 1) return kAnOutsider;
      outcome = kOnlyItself;
    }
  }
  return outcome;
}

// The caller stays outside, and makes system calls all the while.
Outcome InNewPidNamespace() {
  if (unshare(CLONE_NEWPID) != 0) return kNoNamespace;
  const pid_t child = fork();
  if (child == 0) _exit(SetScopesOften());
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
  }
  return WIFEXITED(status) ? static_cast<Outcome>(WEXITSTATUS(status)) : kNobody;
}

bool CannotTrace() {
  const auto missing = [](const Requirement& need) { return !need.met && !need.optional; };
  return (geteuid() != 0 || std::ranges::any_of(CheckRequirements(), missing)) &&
         std::getenv("CI") == nullptr;
}

// An outsider's number in the namespace is 0, and so is that of a scope that has just been cleared.
TEST(ProbeDeathTest, TakesInNoOutsiderWhileItsScopeChanges) {
  if (CannotTrace()) GTEST_SKIP() << "NOT TESTED: this needs root and a kernel that can be traced";
  EXPECT_EXIT(_exit(InNewPidNamespace()), testing::ExitedWithCode(kOnlyItself), "");
}

TEST(Probe, ItsStandInsDoubleNoCall) {
  if (CannotTrace()) GTEST_SKIP() << "NOT TESTED: this needs root and a kernel that can be traced";
  constexpr int kCalls = 1000;
  Probe probe({.ring_bytes = 1 << 20});
  const Probe::Programs stand_ins = probe.AttachStandIns();
  std::thread([&] {
    probe.TraceOwnThread();
    for (int call = 0; call < kCalls; ++call) syscall(SYS_getppid);
  }).join();
  const Nanos end = SteadyClock();
  int64_t seen = 0;
  for (Harvest harvest; harvest.progress <= end;) {
    probe.Poll(harvest);
    seen += std::ranges::count(harvest.events, SYS_getppid, &Event::syscall);
  }
  EXPECT_EQ(seen, 2 * kCalls);
}

}  // namespace
}  // namespace stitch
