#include "trace/collector/probe.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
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
  const Probe::StandIns stand_ins = probe.AttachStandIns();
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

// A call with a timeout takes two slots, and so some lie across the end of a block.
void MakeCallsOnOneCpu(Probe& probe, int pairs) {
  std::thread([&] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof(one), &one);
    const sched_param first{1};
    sched_setscheduler(0, SCHED_FIFO, &first);  // Each preemption would take slots too.
    probe.TraceOwnThread();
    pollfd writable = {eventfd(0, EFD_CLOEXEC), POLLOUT};
    for (int pair = 0; pair < pairs; ++pair) {
      syscall(SYS_getppid);
      const timespec timeout = {1 << pair % 16, 0};
      ppoll(&writable, 1, &timeout, nullptr);
    }
    close(writable.fd);
  }).join();
}

TEST(Probe, ARingHoldsItsWholeSizeAgainAndAgain) {
  if (CannotTrace()) GTEST_SKIP() << "NOT TESTED: this needs root and a kernel that can be traced";
  constexpr int kPairs = 42'000;  // 96% of the ring.
  Probe probe({.ring_bytes = 4 << 20});
  for (int round = 0; round < 10; ++round) {
    MakeCallsOnOneCpu(probe, kPairs);
    const Nanos end = SteadyClock();
    int seen = 0;
    for (Harvest harvest; harvest.progress <= end;) {
      probe.Poll(harvest);
      ASSERT_EQ(harvest.lost[static_cast<size_t>(Loss::kRingFull)], 0);
      for (const Event& event : harvest.events) {
        if (event.op != Op::kPoll || event.type != Type::kEnter) continue;
        ASSERT_EQ(event.value, 512 << seen++ % 16);
      }
    }
    ASSERT_EQ(seen, kPairs);
  }
}

TEST(Probe, ARingThatFillsRingsTheBell) {
  if (CannotTrace()) GTEST_SKIP() << "NOT TESTED: this needs root and a kernel that can be traced";
  Probe probe({.ring_bytes = 4 << 20});
  std::thread([&] {
    probe.TraceOwnThread();
    EXPECT_FALSE(probe.ArmBell()) << "a new process is news";
    Harvest harvest;
    probe.Poll(harvest);
    pollfd bell = {probe.ArmBell().value_or(-1), POLLIN};
    EXPECT_EQ(poll(&bell, 1, 1), 0);
    for (int call = 0; call < 4200 * sysconf(_SC_NPROCESSORS_ONLN); ++call) syscall(SYS_getppid);
    EXPECT_EQ(poll(&bell, 1, 1000), 1);
  }).join();
}

}  // namespace
}  // namespace stitch
