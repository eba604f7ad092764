#include "analysis/slice/version4.h"

#include <fstream>
#include <iterator>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

// Two threads sleep on a lock early on. Then one alone does: across the checkpoint, and again
// later.
Trace ContendedTrace() {
  Trace trace;
  const Id holder = trace.Thread("holder");
  const Id first = trace.Thread("first");
  const Id second = trace.Thread("second");
  const Id lock = trace.Object(ObjectKind::kFutex);
  const Id backend = trace.Outbound();
  const auto serve = [&](Id thread, Nanos start) {
    const Id client = trace.Inbound();
    trace.At(start).Receive(thread, client).Lock(thread, lock);
    trace.At(start + 20'000).Signal(holder, lock, thread);
    trace.At(start + 20'010).Write(thread, backend);
    trace.At(start + 20'020).Receive(thread, backend);
    trace.At(start + 20'030).Write(thread, client).Poll(thread);
  };
  serve(first, 10);
  serve(second, 30'000);
  serve(second, 1'950'000);
  serve(second, 2'300'000);
  return trace;
}

constexpr Id kProcess = 1, kSecondThread = 13, kLock = 14;  // As that trace numbers them.
constexpr size_t kBatchesBeforeUpgrade = 20;

// What release 0.1.0 saved after so many batches of that trace.
std::string ReleasedCheckpoint() {
  std::ifstream file("tests/fixtures/contended-v4.checkpoint", std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

TEST(Version4, LocksKeepTheirAddressAndHolder) {
  const std::vector<std::string> batches = ContendedTrace().Encode();
  const auto slicer = Slicer::Restore(ReleasedCheckpoint());
  std::vector<SlicedWindow> windows;
  for (size_t i = kBatchesBeforeUpgrade; i < batches.size(); ++i) {
    slicer->Push(batches[i], windows);
    slicer->CheckInvariants();
  }
  slicer->Truncate(windows);
  const Sliced upgraded(std::move(windows));
  ASSERT_EQ(upgraded.hops.size(), 2);
  for (const Hop& hop : upgraded.hops) {
    ASSERT_EQ(hop.locks.size(), 1);
    EXPECT_EQ(hop.locks[0].address, kLock * 64);
    EXPECT_EQ(Spent(hop, Kind::kLock, "holder"), 20'000);
  }
}

TEST(Version4, WaitersAndHabitsCarryOver) {
  constexpr size_t kVersionAndChecksum = 9;
  const std::string state = ReleasedCheckpoint().substr(kVersionAndChecksum);
  WireReader in(state);
  slice::Host host;
  slice::ReadVersion4(in, host);
  EXPECT_EQ(host.objects[kLock].futex.waiters, 1);
  EXPECT_TRUE(host.threads[kSecondThread].sched.queued);
  EXPECT_EQ(host.processes[kProcess].link.last_writer, kSecondThread);
  EXPECT_EQ(host.processes[kProcess].link.habits.calls.Rounded(), 1);
}

}  // namespace
}  // namespace stitch
