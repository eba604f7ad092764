// Waits that look like a sleep or an ordinary queue, and are for something else.
#include <sys/syscall.h>

#include <cerrno>

#include "analysis/slice/trace_test.h"
#include "trace/event/awaited.h"

namespace stitch {
namespace {

Nanos SpentFor(const Hop& hop, Reason reason) {
  Nanos sum = 0;
  for (const Segment& each : hop.segments) sum += each.reason == reason ? each.duration : 0;
  return sum / kUnit;
}

struct FileLocks : testing::Test {
  FileLocks() {
    trace.At(5);
    Do(importer, Op::kFileLock, 120);
    trace.At(10).Receive(worker, client);
    Try(-EAGAIN);
    trace.At(20).Block(worker, Op::kSleep).At(9'020).Unblock(worker, 0);
  }
  void Do(Id thread, Op op, uint32_t byte, int result = 0) {
    trace.Add({0, thread, file, byte, 0, Type::kEnter, op});
    trace.Add({0, thread, file, 0, result, Type::kExit, op});
  }
  // As SQLite does, within another lock.
  void Try(int result) {
    Do(worker, Op::kFileLock, 124);
    Do(worker, Op::kFileLock, 120, result);
    Do(worker, Op::kFileUnlock, 124);
  }
  Sliced Reply() { return trace.At(9'100).Write(worker, client).Slice(); }

  Trace trace;
  const Id worker = trace.Thread("worker");
  const Id importer = trace.Thread("importer", 2);
  const Id client = trace.Inbound();
  const Id file = trace.Object(ObjectKind::kFile);
};

TEST_F(FileLocks, ASleepBetweenTriesIsAWaitForTheHolder) {
  Do(importer, Op::kFileUnlock, 120);
  Try(0);
  EXPECT_EQ(Spent(Reply().hops.at(0), Kind::kLock, "importer"), 9'000);
}

TEST_F(FileLocks, ASleepAfterGivingUpIsASleep) {
  EXPECT_EQ(Spent(Reply().hops.at(0), Kind::kSleep), 9'000);
}

struct StartUps : testing::Test {
  void Fork(Id child) { trace.Add({.thread = master, .object = child, .type = Type::kFork}); }

  Trace trace;
  const Id master = trace.Thread("master", 1);
  const Id old = trace.Thread("worker", 2);
  const Id young = trace.Thread("worker", 3);
  const Id first = trace.Inbound();
  const Id second = trace.Inbound();
};

TEST_F(StartUps, LastFromOneWorkersLastReplyToTheFirstAcceptOfTheNext) {
  Fork(old);
  trace.At(10).Call(old, Op::kAccept, first).Receive(old, first).At(1'000).Arrive(second);
  trace.At(5'000).Write(old, first).Call(old, Op::kClose, first);
  trace.At(6'000).Add({.thread = old, .type = Type::kEnd});
  Fork(young);
  trace.At(90'000).Call(young, Op::kAccept, second).Read(young, second);
  const Sliced sliced = trace.At(90'100).Write(young, second).Slice();
  EXPECT_EQ(SpentFor(sliced.hops.at(1), Reason::kNewWorker), 85'000);
  EXPECT_EQ(Spent(sliced.hops.at(1), Kind::kQueue), 89'000);
}

TEST_F(StartUps, AreNotThoseOfAProcessForOneConnection) {
  trace.At(1'000).Arrive(first).At(9'000).Call(master, Op::kAccept, first);
  Fork(young);
  const Sliced sliced = trace.At(19'000).Read(young, first).Write(young, first).Slice();
  EXPECT_EQ(SpentFor(sliced.hops.at(0), Reason::kNewWorker), 0);
}

TEST(Timers, ThatOthersInterruptManyTimesAreStillASleep) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id delayed = trace.Inbound();
  const Id other = trace.Inbound();
  trace.At(10).Poll(loop).Receive(loop, delayed);
  for (int turn = 1; turn <= 200; ++turn) {
    trace.Block(loop, Op::kPoll, 0, 8, kTimed).At(turn * 5'000).Arrive(other).Unblock(loop);
    trace.Read(loop, other).At(turn * 5'000 + 10).Write(loop, other);
  }
  trace.Block(loop, Op::kPoll, 0, 4, kTimed).At(1'005'000).Unblock(loop, 0);
  const Sliced sliced = trace.At(1'005'010).Write(loop, delayed).Slice();
  EXPECT_GT(Spent(sliced.hops.at(0), Kind::kSleep), 950'000);
}

TEST(Shortages, AreToldOfTheRequestsThatFail) {
  Trace trace;
  const Id worker = trace.Thread("worker");
  const Id client = trace.Inbound();
  Nanos now = 0;
  for (const Status status : {Status::kOk, Status::kFailed}) {
    constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
    trace.At(now += 100).Receive(worker, client).Frame(worker, Framing::kHttp1, kWhole);
    trace.At(now += 10).Call(worker, Op::kOther).Call(worker, Op::kOther, 0, -EMFILE);
    trace.At(now += 10).Write(worker, client).Frame(worker, Framing::kHttp1, kWhole, 0, 0, status);
  }
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(SpentFor(sliced.hops.at(0), Reason::kNoDescriptors), 0);
  EXPECT_EQ(SpentFor(sliced.hops.at(1), Reason::kNoDescriptors), 20);
}

TEST(Shortages, OfPortsShowInAFailedConnect) {
  Trace trace;
  const Id worker = trace.Thread("worker");
  const Id client = trace.Inbound();
  constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
  trace.At(100).Receive(worker, client).Frame(worker, Framing::kHttp1, kWhole);
  trace.At(110).Call(worker, Op::kConnect, 0, -EADDRNOTAVAIL);
  trace.At(120).Write(worker, client).Frame(worker, Framing::kHttp1, kWhole, 0, 0, Status::kFailed);
  EXPECT_EQ(SpentFor(trace.Slice().hops.at(0), Reason::kNoPorts), 20);
}

TEST(LostServers, ExplainAWaitOnlyIfTheProcessUsedThem) {
  for (const uint16_t refusing : {6379, 4317}) {
    Trace trace;
    const Id worker = trace.Thread("worker");
    const Id dialler = trace.Thread("dialler");
    const Id client = trace.Inbound();
    const Id cache = trace.Outbound(6379);
    trace.At(10).Receive(worker, client).Write(worker, cache);
    trace.At(50).Receive(worker, cache).Write(worker, client).Call(worker, Op::kClose, cache);
    trace.At(2'000'000).Receive(worker, client).Await(worker, trace.Object(ObjectKind::kFutex));
    trace.At(2'100'000).Call(dialler, Op::kConnect, trace.Outbound(refusing), -ECONNREFUSED);
    const Sliced sliced =
        trace.At(2'500'000).Unblock(worker, -ETIMEDOUT).Write(worker, client).Slice();
    EXPECT_EQ(SpentFor(sliced.hops.at(1), Reason::kRefused), refusing == 6379 ? 500'000 : 0);
  }
}

Nanos TimeInDeadlock(bool circle) {
  Trace trace;
  const std::array threads = {trace.Thread("a"), trace.Thread("b"), trace.Thread("busy")};
  trace.At(10).Receive(threads[0], trace.Inbound());
  for (const size_t i : {0, 1}) {
    const Id owner = threads[circle ? 1 - i : i + 1];
    trace.Add({0, threads[i], trace.Object(ObjectKind::kFutex), owner, 0, Type::kEnter,
               Op::kFutexWait, kFutexBitset | static_cast<int>(Awaited::kLock) << kAwaitedShift});
    trace.Off(threads[i], Off::kSleeping);
  }
  const Sliced sliced = trace.At(5'000'000).Slice();
  EXPECT_FALSE(sliced.open_hops.empty());
  return sliced.open_hops.empty() ? 0 : SpentFor(sliced.open_hops.back(), Reason::kDeadlock);
}

TEST(Deadlocks, AreCirclesOfOwners) {
  EXPECT_GT(TimeInDeadlock(true), 1'000'000);
  EXPECT_EQ(TimeInDeadlock(false), 0);
}

}  // namespace
}  // namespace stitch
