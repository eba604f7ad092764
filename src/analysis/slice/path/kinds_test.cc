// Waits that make the same system calls as those of another kind.
#include <sys/syscall.h>

#include <cerrno>

#include "analysis/slice/trace_test.h"
#include "trace/event/awaited.h"
#include "trace/event/socket_delay.h"

namespace stitch {
namespace {

// Three threads, each with a request in hand and a word of its own to sleep on.
struct Kinds : testing::Test {
  Kinds() {
    for (size_t i = 0; i < threads.size(); ++i) {
      threads[i] = trace.Thread("worker");
      clients[i] = trace.Inbound();
      words[i] = trace.Object(ObjectKind::kFutex);
      trace.At(10 + i).Receive(threads[i], clients[i]);
    }
  }
  void AllSleep(Awaited awaited = Awaited::kUnknown) {
    const uint8_t flags = kFutexBitset | static_cast<int>(awaited) << kAwaitedShift;
    for (size_t i = 0; i < threads.size(); ++i)
      trace.At(20 + i).Block(threads[i], Op::kFutexWait, words[i], 0, flags);
  }
  void EachWakesTheNext() {
    for (size_t i = 0; i < threads.size(); ++i)
      trace.At(9'000 + 100 * i).Signal(i == 0 ? holder : threads[i - 1], words[i], threads[i]);
  }
  // Of a sleep that began with the others.
  void Sample(Id thread, Nanos end, std::string stack) {
    trace.At(end).Add({0, 0, trace.Stack(std::move(stack)), static_cast<uint32_t>(end - 20),
                       static_cast<int32_t>(thread), Type::kSample, Op::kSleep});
  }
  Segment FirstWait() {
    return Longest(trace.At(9'900).Write(threads[0], clients[0]).Slice().hops.at(0));
  }
  Kind OfFirstWait() { return FirstWait().kind; }

  Trace trace;
  const Id holder = trace.Thread("holder");
  std::array<Id, 3> threads{}, clients{}, words{};
};

TEST_F(Kinds, APoolWhoseConnectionsReturnOneByOneIsNoLock) {
  AllSleep(Awaited::kPlace);
  EachWakesTheNext();
  EXPECT_EQ(OfFirstWait(), Kind::kQueue);
}

TEST_F(Kinds, APoolThatNoRuntimeTellsOfIsNoLock) {
  AllSleep();
  EachWakesTheNext();
  EXPECT_EQ(OfFirstWait(), Kind::kWait);
}

TEST_F(Kinds, AStackTellsOfALock) {
  AllSleep();
  EachWakesTheNext();
  Sample(threads[0], 9'000, "~[libc.so.6]\n~PyThread_acquire_lock_timed\n~[python3.11]\npay\n");
  EXPECT_EQ(OfFirstWait(), Kind::kLock);
}

TEST_F(Kinds, AConditionThatIsMadeOfALockIsNone) {
  AllSleep();
  EachWakesTheNext();
  Sample(threads[0], 9'000, "~PyThread_acquire_lock_timed\n~Condition.wait\n~Queue.get\npay\n");
  Sample(threads[1], 9'100, "~rb_mutex_lock\n");
  EXPECT_EQ(OfFirstWait(), Kind::kWait);
}

TEST_F(Kinds, AWaitIsALockIfAllThatWereSampledLatelyAre) {
  AllSleep();
  trace.At(9'000).Signal(holder, words[1], threads[1]);
  Sample(threads[1], 9'000, "~syscall\n~absl::lts_20240116::Mutex::Lock\npay\n");
  trace.At(9'010).Signal(holder, words[0], threads[0]).At(20'000).Await(threads[0], words[0]);
  trace.At(40'000).Signal(holder, words[0], threads[0]).Write(threads[0], clients[0]);
  EXPECT_EQ(Longest(trace.Slice().hops.at(0)).kind, Kind::kLock);
  EXPECT_EQ(Spent(trace.Slice().hops.at(0), Kind::kWait), 0);
}

TEST_F(Kinds, AVirtualThreadThatParksSleepsOrWaitsForALock) {
  const auto parks = [&](size_t i, SocketDelay why, int32_t value) {
    trace.At(20).Add({0, 0, clients[i], 0, value, Type::kSocket, {}, static_cast<uint8_t>(why)});
    trace.Await(threads[i], words[i]).At(9'000).Unblock(threads[i]).Write(threads[i], clients[i]);
  };
  parks(0, SocketDelay::kParkedForTime, 8'192);
  parks(1, SocketDelay::kParkedAtLock, static_cast<int32_t>(holder));
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kSleep), 8'000);
  EXPECT_EQ(Spent(sliced.hops.at(1), Kind::kLock, "holder"), 8'980);
}

// A feed that its client leaves ends at its first write, which may be before its last read.
TEST(Parks, OneAfterTheReplyAndBeforeTheRestOfTheRequestIsNoPartOfTheHop) {
  Trace trace;
  const Id carrier = trace.Thread("carrier"), client = trace.Inbound(), other = trace.Inbound();
  trace.At(0).Receive(carrier, client).Frame(carrier, Framing::kHttp1, kFrameBegins);
  trace.At(5'000).Write(carrier, client).Frame(carrier, Framing::kHttp1, kFrameBegins);
  const auto parked = static_cast<uint8_t>(SocketDelay::kParkedForTime);
  trace.Poll(carrier).At(100'000).Add({0, 0, other, 0, 5'000, Type::kSocket, {}, parked});
  trace.At(300'000).Receive(carrier, client).Frame(carrier, Framing::kHttp1, kFrameEnds);
  for (Nanos second = 1; second < 12; ++second)
    trace.At(second * kSecond / kUnit).Poll(carrier).Write(carrier, client).Poll(carrier);
  trace.At(12 * kSecond / kUnit).State(client, SocketState::kPeerClosed);
  const Sliced sliced = trace.At(13 * kSecond / kUnit).Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  EXPECT_EQ(sliced.hops[0].end - sliced.hops[0].start, 5'000 * kUnit);
  EXPECT_EQ(Spent(sliced.hops[0], Kind::kSleep), 0);
}

TEST_F(Kinds, TheStackOfALikeWaitStandsForOneThatWasNotSampled) {
  AllSleep();
  EachWakesTheNext();
  Sample(threads[1], 9'100, "~[libc.so.6]\n~rb_mutex_lock\n");
  EXPECT_EQ(OfFirstWait(), Kind::kLock);
}

TEST_F(Kinds, TheStackOfAThreadWithNoRequestStandsForNoOther) {
  AllSleep();
  const Id idle = trace.At(0).Thread("idle"), own = trace.Object(ObjectKind::kFutex);
  trace.At(20).Await(idle, own).At(9'000).Unblock(idle, -ETIMEDOUT);
  Sample(idle, 9'000, "~[libc.so.6]\n~rb_mutex_lock\n");
  EachWakesTheNext();
  EXPECT_EQ(OfFirstWait(), Kind::kWait);
}

TEST_F(Kinds, AWaitForALockThatTimesOutIsNoSleep) {
  AllSleep();
  trace.At(9'000).Unblock(threads[0], -ETIMEDOUT);
  Sample(threads[0], 9'000, "~pthread_cond_timedwait\nMDL_context::acquire_lock\n");
  EXPECT_EQ(OfFirstWait(), Kind::kLock);
}

TEST_F(Kinds, AStackProvesASleep) {
  AllSleep();
  trace.At(9'000).Unblock(threads[0], -ETIMEDOUT);
  Sample(threads[0], 9'000, "~[libc.so.6]\n~java.lang.Thread.sleep\nShop.pay\n");
  const Segment wait = FirstWait();
  EXPECT_EQ(wait.kind, Kind::kSleep);
  EXPECT_EQ(wait.kind_evidence, Evidence::kProven);
}

TEST_F(Kinds, ALockThatItsRuntimeTellsOfIsProven) {
  AllSleep(Awaited::kLock);
  EachWakesTheNext();
  const Segment wait = FirstWait();
  EXPECT_EQ(wait.kind, Kind::kLock);
  EXPECT_EQ(std::max(wait.kind_evidence, wait.holder_evidence), Evidence::kProven);
}

TEST_F(Kinds, AMutexAndItsHolderAreProven) {
  trace.At(20).Lock(threads[0], words[0]).At(9'000).Signal(holder, words[0], threads[0]);
  const Segment wait = FirstWait();
  EXPECT_EQ(wait.kind, Kind::kLock);
  EXPECT_EQ(std::max(wait.kind_evidence, wait.holder_evidence), Evidence::kProven);
}

TEST_F(Kinds, OnlyASleepCallProvesASleep) {
  trace.At(20).Block(threads[0], Op::kSleep).Block(threads[1], Op::kPoll, 0, 8, kTimed);
  trace.At(9'000).Unblock(threads[0], 0).Unblock(threads[1], 0).Write(threads[1], clients[1]);
  const Sliced sliced = trace.Write(threads[0], clients[0]).Slice();
  EXPECT_EQ(Longest(sliced.hops.at(0)).kind_evidence, Evidence::kProven);
  EXPECT_EQ(Longest(sliced.hops.at(1)).kind, Kind::kSleep);
  EXPECT_EQ(Longest(sliced.hops.at(1)).kind_evidence, Evidence::kInferred);
}

TEST_F(Kinds, AMonitorIsALockThoughItsWaitersWordWasOnceAnothers) {
  const uint8_t flags = kFutexBitset | static_cast<int>(Awaited::kLock) << kAwaitedShift;
  trace.At(13).Block(threads[1], Op::kFutexWait, words[0], 0, flags);
  trace.At(15).Signal(holder, words[0], threads[1]);
  trace.At(20).Block(threads[0], Op::kFutexWait, words[0], 0, flags);
  trace.At(9'000).Signal(holder, words[0], threads[0]);
  EXPECT_EQ(OfFirstWait(), Kind::kLock);
}

TEST_F(Kinds, AWaiterThatQueuedBeforeAHangNamesNoEarlierOwner) {
  const uint8_t flags = kFutexBitset | static_cast<int>(Awaited::kLock) << kAwaitedShift;
  trace.At(20).Add({0, threads[0], words[0], threads[1], 0, Type::kEnter, Op::kFutexWait, flags});
  trace.Off(threads[0], Off::kSleeping).Block(threads[2], Op::kFutexWait, words[2], 0, flags);
  trace.At(30).Signal(threads[1], words[2], threads[2]).Write(threads[1], clients[1]);
  trace.Block(threads[1], Op::kPoll).Block(threads[2], Op::kSleep);
  const auto sliced = trace.At(5'000'000).Slice();
  const Hop& hop = sliced.open_hops.at(0);
  EXPECT_EQ(Longest(hop).kind, Kind::kLock);
  EXPECT_LT(Spent(hop, Kind::kLock, "worker"), 100);
}

TEST_F(Kinds, AnOwnerThatHasRepliedSinceTheWaitBeganIsNotNamed) {
  const uint8_t flags = kFutexBitset | static_cast<int>(Awaited::kLock) << kAwaitedShift;
  trace.At(20).Add({0, threads[0], words[0], threads[1], 0, Type::kEnter, Op::kFutexWait, flags});
  trace.Off(threads[0], Off::kSleeping).At(30).Write(threads[1], clients[1]);
  trace.Write(threads[2], clients[2]).Block(threads[1], Op::kPoll).Block(holder, Op::kSleep);
  const auto sliced = trace.At(5'000'000).Slice();
  const Hop& hop = sliced.open_hops.at(0);
  EXPECT_EQ(Longest(hop).kind, Kind::kLock);
  EXPECT_LT(Spent(hop, Kind::kLock, "worker"), 100);
}

TEST_F(Kinds, TheLastReaderToLeaveIsOnlyInferredToHaveHeldAWriterUp) {
  trace.At(20).Block(threads[0], Op::kFutexWait, words[0], 2, kFutexBitset);
  trace.Block(holder, Op::kSleep).At(8'000).Unblock(holder);
  trace.At(9'000).Signal(threads[1], words[0], threads[0]);
  const Segment wait = FirstWait();
  EXPECT_EQ(wait.kind_evidence, Evidence::kProven);
  EXPECT_NE(wait.holder, kNone);
  EXPECT_EQ(wait.holder_evidence, Evidence::kInferred);
}

TEST_F(Kinds, APoolOfPythonIsNoLock) {
  for (Id& word : words) word = trace.Named(ObjectKind::kFutex, "in PyThread_acquire_lock_timed");
  AllSleep();
  EachWakesTheNext();
  EXPECT_EQ(OfFirstWait(), Kind::kWait);
}

TEST_F(Kinds, ALockThatLetsItsReadersInTogetherIsALock) {
  AllSleep(Awaited::kLock);
  for (size_t i = 0; i < threads.size(); ++i)
    trace.At(9'000 + i).Signal(holder, words[i], threads[i]);
  EXPECT_EQ(OfFirstWait(), Kind::kLock);
}

TEST_F(Kinds, ASemaphoreOfMuslIsNoLock) {
  trace.At(20).Block(threads[0], Op::kFutexWait, words[0], INT32_MIN);
  trace.At(9'000).Signal(holder, words[0], threads[0]);
  EXPECT_EQ(OfFirstWait(), Kind::kWait);
}

TEST_F(Kinds, ASemaphoreThatSleepsOnMinusOneIsNoLock) {
  trace.At(20).Block(threads[0], Op::kFutexWait, words[0], -1);
  trace.At(9'000).Signal(holder, words[0], threads[0]);
  EXPECT_EQ(OfFirstWait(), Kind::kWait);
}

TEST_F(Kinds, AReadWriteLockOfMuslIsALockWithItsAddress) {
  const uint8_t flags = static_cast<int>(Awaited::kLock) << kAwaitedShift;
  trace.At(20).Block(threads[0], Op::kFutexWait, words[0], -1, flags);
  trace.At(9'000).Signal(holder, words[0], threads[0]);
  const Segment wait = FirstWait();
  EXPECT_EQ(wait.kind, Kind::kLock);
  EXPECT_NE(wait.lock, kNone);
}

TEST_F(Kinds, AWordThatOnceStoodForALockIsNoneWhenAClientsLoopWakesIt) {
  AllSleep();
  for (size_t i = 0; i < threads.size(); ++i)
    trace.At(100 + 10 * i).Signal(i == 0 ? holder : threads[i - 1], words[i], threads[i]);
  const Id loop = trace.Thread("loop");
  Event poll = {0, loop, 0, 0, 1, Type::kEnter, Op::kPoll, 0, SYS_epoll_wait};
  trace.At(200).Await(threads[0], words[0]).Add(poll).Off(loop, Off::kSleeping);
  poll.type = Type::kExit;
  trace.At(1'700).Wake(loop).On(loop).Add(poll).Signal(loop, words[0], threads[0]);
  EXPECT_LT(Spent(trace.Write(threads[0], clients[0]).Slice().hops.at(0), Kind::kLock), 100);
}

TEST(Convoys, AWaitForAHelperStaysOneThoughItsAskerHasSleptOnALock) {
  Trace trace;
  const Id worker = trace.Thread("worker"), helper = trace.Thread("helper");
  const Id holder = trace.Thread("holder"), client = trace.Inbound();
  const Id lock = trace.Object(ObjectKind::kFutex), task = trace.Object(ObjectKind::kFutex);
  const Id result = trace.Object(ObjectKind::kFutex);
  trace.At(10).Await(helper, task);
  trace.At(20).Receive(worker, client);
  for (const Nanos start : {100, 1000}) {
    trace.At(start).Signal(worker, task, helper).At(start + 10).Await(worker, result);
    trace.At(start + 100).Signal(helper, result, worker).At(start + 110).Await(helper, task);
    trace.At(start + 200).Lock(worker, lock).At(start + 500).Signal(holder, lock, worker);
  }
  trace.At(2000).Write(worker, client).Poll(worker);
  const Sliced sliced = trace.Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_EQ(Spent(hop, Kind::kLock, "holder"), 600);
  EXPECT_EQ(Spent(hop, Kind::kLock, "helper"), 0);
}

}  // namespace
}  // namespace stitch
