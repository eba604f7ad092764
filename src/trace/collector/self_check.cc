#include "trace/collector/self_check.h"

#include <linux/futex.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/core/descriptor.h"

namespace stitch {
namespace {

constexpr int kBytes = 7;

void Exercise(Probe& probe) {
  probe.TraceOwnThread();
  uint32_t word = 0;
  const timespec briefly = {0, 2 * kMillisecond};
  syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &briefly);
  std::array<int, 2> ends{};
  Must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "make a socket pair");
  const Descriptor from(ends[0], ""), to(ends[1], "");
  std::array<char, kBytes> bytes{};
  Must(write(from.get(), bytes.data(), kBytes), "write to a socket");
  Must(read(to.get(), bytes.data(), kBytes), "read from a socket");
}

// What the thread did, up to its end.
std::vector<Event> Observe(Probe& probe, bool& lost) {
  std::async(std::launch::async, Exercise, std::ref(probe)).get();
  std::vector<Event> seen;
  Harvest harvest;
  const Nanos deadline = SteadyClock() + 5 * kSecond;
  while ((seen.empty() || seen.back().type != Type::kEnd) && !lost && SteadyClock() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    probe.Poll(harvest);
    seen.insert(seen.end(), harvest.events.begin(), harvest.events.end());
    lost = harvest.lost[static_cast<size_t>(Loss::kRingFull)] != 0;
  }
  return seen;
}

}  // namespace

void RunSelfTest(Probe& probe) {
  const Nanos start = SteadyClock();
  bool lost = false;
  const std::vector<Event> seen = Observe(probe, lost);
  if (lost) throw Error("the rings are too small even for the self-test");
  const auto expect = [&](const char* what, auto matches) {
    if (!std::ranges::any_of(seen, matches)) throw Error("the self-test did not see {}", what);
  };
  const auto exit_of = [](Op op, int value) {
    return [=](const Event& event) {
      return event.type == Type::kExit && event.op == op && event.value == value &&
             event.object != 0;
    };
  };
  expect("a futex wait", exit_of(Op::kFutexWait, -ETIMEDOUT));
  expect("a write to a socket", exit_of(Op::kWrite, kBytes));
  expect("a read from a socket", exit_of(Op::kRead, kBytes));
  expect("a thread's end", [](const Event& event) { return event.type == Type::kEnd; });
  expect("times on our own clock", [&](const Event& event) { return event.time >= start; });
}

}  // namespace stitch
