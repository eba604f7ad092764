#include <sys/syscall.h>

#include <cerrno>

#include "analysis/slice/trace_test.h"
#include "trace/event/awaited.h"
#include "trace/event/syscall.h"

namespace stitch {
namespace {

// One request, whose thread is about to wait for something that others hold.
struct Holders : testing::Test {
  Holders() { trace.At(10).Receive(waiter, client); }
  Hop Reply() {
    sliced = trace.Write(waiter, client).Slice();
    EXPECT_EQ(sliced.hops.size(), 1);
    return sliced.hops.at(0);
  }

  Trace trace;
  const Id waiter = trace.Thread("waiter");
  const Id slow = trace.Thread("slow");
  const Id quick = trace.Thread("quick");
  const Id client = trace.Inbound();
  const Id lock = trace.Object(ObjectKind::kFutex);
  Sliced sliced{{}};
};

TEST_F(Holders, TheLongHolderIsBlamedRatherThanTheLastWaker) {
  trace.Block(slow, Op::kSync).Lock(quick, lock).At(20).Lock(waiter, lock);
  trace.At(5000).Unblock(slow, 0).Enter(slow, Op::kFutexWake, lock, 1).Wake(quick, slow).Exit(slow);
  trace.At(5030).On(quick).Exit(quick).At(5080).Signal(quick, lock, waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock, "slow"), 4980);
  EXPECT_EQ(Spent(hop, Kind::kLock, "quick"), 50);
  EXPECT_EQ(Spent(hop, Kind::kLock), 5060);  // The rest is hand-over.
  EXPECT_EQ(Longest(hop).doing, Kind::kDisk);
  EXPECT_EQ(Longest(hop).syscall, static_cast<uint16_t>(Op::kSync));
  EXPECT_EQ(hop.locks[Longest(hop).lock].address, lock * 64);
}

TEST_F(Holders, AFastSyncIsAllDisk) {
  trace.Lock(waiter, lock).Enter(slow, Op::kSync).At(60).Off(slow, Off::kDisk).At(70).Wake(slow);
  trace.At(90).On(slow).At(110).Exit(slow).Signal(slow, lock, waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Longest(hop).duration, 100 * kUnit);
  EXPECT_EQ(Longest(hop).doing, Kind::kDisk);
}

TEST_F(Holders, MuslsConditionVariableAndSemaphoreAreNoLocks) {
  const Id semaphore = trace.Object(ObjectKind::kFutex);
  const Id mutex = trace.Object(ObjectKind::kFutex);
  trace.Block(waiter, Op::kFutexWait, lock, 2, kFutexOnStack).At(1010).Signal(slow, lock, waiter);
  trace.Block(waiter, Op::kFutexWait, semaphore, INT32_MIN);
  trace.At(3010).Signal(slow, semaphore, waiter);
  trace.Block(waiter, Op::kFutexWait, mutex, INT32_MIN + EBUSY, kFutexOnStack);
  trace.At(7010).Signal(slow, mutex, waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kWait), 3000);
  EXPECT_EQ(Spent(hop, Kind::kLock), 4000);
}

TEST_F(Holders, AWaitThatIsMovedToAMutexHasItsHolder) {
  const Id condition = trace.Object(ObjectKind::kFutex);
  trace.Block(waiter, Op::kFutexWait, condition, 2, kFutexOnStack);
  trace.At(2010).Call(slow, Op::kFutexWake, condition).At(7010).Signal(slow, lock, waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock, "slow"), 5000);
  EXPECT_EQ(hop.locks[Longest(hop).lock].address, lock * 64);
}

TEST_F(Holders, AWaitForSeveralFutexesIsEndedThroughAnyOfThem) {
  trace.Block(waiter, Op::kFutexWait, trace.Object(ObjectKind::kFutex), 0);
  trace.At(3010).Signal(slow, lock, waiter);
  EXPECT_EQ(Spent(Reply(), Kind::kWait, "slow"), 3000);
}

TEST_F(Holders, AWaitForSeveralFutexesNamesOnlyTheOneThatEndsIt) {
  trace.Block(waiter, Op::kFutexWait).At(1010).Unblock(waiter, -ETIMEDOUT).Read(waiter, lock, 0);
  trace.At(1500).Block(waiter, Op::kFutexWait).At(4500).Signal(slow, lock, waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock), 0);
  EXPECT_EQ(Spent(hop, Kind::kWait, "slow"), 3000);
}

TEST_F(Holders, RepeatedSleepsAreOneWait) {
  trace.Lock(waiter, lock).At(100).Signal(quick, lock, waiter).At(105).Lock(waiter, lock);
  trace.At(300).Signal(slow, lock, waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock, "quick"), 90);
  EXPECT_EQ(Spent(hop, Kind::kLock, "slow"), 200);
}

TEST_F(Holders, AHoldIsStillNamedAfterThousandsOfLaterOnes) {
  trace.Lock(waiter, lock).At(100'010).Call(slow, Op::kFutexWake, lock);
  const Id third = trace.Thread("third");
  for (int i = 1; i <= 40'000; ++i) {
    trace.At(100'010 + 10 * i).Call(i % 2 == 0 ? quick : third, Op::kFutexWake, lock);
  }
  trace.Signal(quick, lock, waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock, "slow"), 100'000);
  EXPECT_EQ(Spent(hop, Kind::kLock), 500'000);
  EXPECT_EQ(Spent(hop, Kind::kLock, "quick"), Spent(hop, Kind::kLock, "third"));
  EXPECT_LT(hop.segments.size(), 8);
}

TEST_F(Holders, AConditionVariableIsAWaitForItsWaker) {
  trace.Await(quick, lock).Await(waiter, lock).At(900).Signal(slow, lock, quick);
  trace.At(950).Signal(quick, lock, waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kWait, "slow"), 890);
  EXPECT_EQ(Spent(hop, Kind::kWait, "quick"), 50);
}

TEST_F(Holders, TimeoutsBeforeTheWakeAreTheWakersToo) {
  for (const Nanos time : {5000, 10'000}) {
    trace.Await(waiter, lock).At(time).Unblock(waiter, -ETIMEDOUT);
  }
  trace.Await(waiter, lock).At(12'010).Signal(slow, lock, waiter);
  EXPECT_EQ(Spent(Reply(), Kind::kWait, "slow"), 12'000);
}

// As a JVM's threads sleep for a monitor.
constexpr uint8_t kForALock = kFutexBitset | static_cast<int>(Awaited::kLock) << kAwaitedShift;

TEST_F(Holders, AConvoyOnTheSleepersOwnWordsIsALockWithNoAddress) {
  const Id own = trace.Object(ObjectKind::kFutex);
  trace.Block(quick, Op::kFutexWait, lock, 0, kForALock)
      .Block(waiter, Op::kFutexWait, own, 0, kForALock)
      .At(900)
      .Signal(slow, lock, quick);
  trace.At(950).Signal(quick, own, waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock, "slow"), 890);
  EXPECT_TRUE(hop.locks.empty());
}

// Threads in the middle of requests, each asleep on a word of its own.
struct Sleepers : testing::Test {
  explicit Sleepers(uint8_t flags = kForALock) : flags(flags) {
    for (size_t i = 0; i < threads.size(); ++i) {
      threads[i] = trace.Thread("worker");
      clients[i] = trace.Inbound();
      sockets[i] = trace.Outbound();
      words[i] = trace.Object(ObjectKind::kFutex);
      trace.At(10).Receive(threads[i], clients[i]);
      Sleep(i);
    }
  }
  Trace& Sleep(size_t i) { return trace.Block(threads[i], Op::kFutexWait, words[i], 0, flags); }
  // `slow` wakes the first few, and each of the others is woken by the one before it.
  void ExpectWhenWokenAtOnce(size_t few, size_t checked_from, Kind kind) {
    for (size_t i = 0; i < threads.size(); ++i) {
      trace.At(1010 + 10 * i).Signal(i < few ? slow : threads[i - 1], words[i], threads[i]);
    }
    for (size_t i = 0; i < threads.size(); ++i) trace.At(2000 + i).Write(threads[i], clients[i]);
    const Sliced sliced = trace.Slice();
    ASSERT_EQ(sliced.hops.size(), threads.size());
    for (size_t i = checked_from; i < threads.size(); ++i) {
      EXPECT_GE(Spent(sliced.hops[i], kind, "slow"), 1000) << i;
    }
  }
  void Call(Id thread, Nanos start, Nanos end) {
    const Id socket = trace.Outbound();
    trace.At(start).Write(thread, socket).At(end).Receive(thread, socket);
  }
  void ExpectEachWaited(Kind kind) {
    for (size_t i = 0; i < threads.size(); ++i) trace.At(4000 + i).Write(threads[i], clients[i]);
    const Sliced sliced = trace.Slice();
    for (const Hop& hop : std::span(sliced.hops).last(threads.size())) {
      EXPECT_GE(Spent(hop, kind), 1000);
    }
  }

  const uint8_t flags;
  Trace trace;
  const Id slow = trace.Thread("slow");
  std::array<Id, 5> threads{}, clients{}, sockets{}, words{};
};

struct UntoldSleepers : Sleepers {
  UntoldSleepers() : Sleepers(kFutexBitset) {}
};

TEST_F(UntoldSleepers, WhatLetsThreeThroughAtOnceIsNoLock) {
  ExpectWhenWokenAtOnce(3, 0, Kind::kWait);
}

TEST_F(Sleepers, TwoMayBeTheWaitersOfNestedLocks) { ExpectWhenWokenAtOnce(2, 1, Kind::kLock); }

TEST_F(Sleepers, ANewcomerThatTakesTheLockInPassingDoesNotHideItsHolder) {
  trace.At(9010).Signal(slow, words[0], threads[0]);
  const Id newcomer = trace.At(0).Thread("newcomer");
  trace.Block(newcomer, Op::kPoll).At(9020).Unblock(newcomer);
  trace.At(9030).Signal(newcomer, words[1], threads[1]);
  for (size_t i = 2; i < threads.size(); ++i) {
    trace.At(9020 + 10 * i).Signal(threads[i - 1], words[i], threads[i]);
  }
  const Sliced sliced = trace.At(9900).Write(threads[2], clients[2]).Slice();
  EXPECT_EQ(Spent(sliced.hops.at(2), Kind::kLock, "slow"), 9000);
}

struct PollingHolder : Sleepers {
  Sliced AwaitAnAnswerIn(uint16_t syscall) {
    trace.Write(slow, sockets[0]);
    for (const Nanos part_arrives : {5010, 9010}) {
      Event poll = {0, slow, 0, 0, 1, Type::kEnter, Op::kPoll, 0, syscall};
      trace.Add(poll).Off(slow, Off::kSleeping);
      poll.type = Type::kExit;
      trace.At(part_arrives).Wake(slow).On(slow).Add(poll).Receive(slow, sockets[0]);
    }
    for (size_t i = 0; i < threads.size(); ++i) {
      trace.At(9010 + 10 * i).Signal(i == 0 ? slow : threads[i - 1], words[i], threads[i]);
    }
    return trace.At(9900).Write(threads[2], clients[2]).Slice();
  }
};

TEST_F(PollingHolder, StillHoldsTheLock) {
  const Sliced sliced = AwaitAnAnswerIn(sys::ppoll);
  EXPECT_EQ(Spent(sliced.hops.at(2), Kind::kLock, "slow"), 9000);
  EXPECT_EQ(Longest(sliced.hops.at(2)).doing, Kind::kNetwork);
}

TEST_F(PollingHolder, InEpollStillHoldsTheLock) {
  const Sliced sliced = AwaitAnAnswerIn(sys::epoll_wait);
  EXPECT_EQ(Spent(sliced.hops.at(2), Kind::kLock, "slow"), 9000);
}

TEST_F(Sleepers, ASubscriberThatTakesTheLockInPassingIsNotBlamedForItsPoll) {
  const Id subscriber = trace.At(0).Thread("subscriber");
  Event poll = {0, subscriber, 0, 0, 1, Type::kEnter, Op::kPoll, 0, sys::ppoll};
  trace.Write(subscriber, sockets[0]).Add(poll).Off(subscriber, Off::kSleeping);
  poll.type = Type::kExit;
  trace.At(9010).Signal(slow, words[0], threads[0]);
  trace.At(9015).Wake(subscriber).On(subscriber).Add(poll).Receive(subscriber, sockets[0]);
  trace.At(9020);
  Sleep(0).At(9030).Signal(subscriber, words[1], threads[1]);
  for (size_t i = 2; i < threads.size(); ++i)
    trace.At(9020 + 10 * i).Signal(threads[i - 1], words[i], threads[i]);
  const Sliced sliced = trace.At(9900).Write(threads[2], clients[2]).Slice();
  EXPECT_EQ(Spent(sliced.hops.at(2), Kind::kLock, "slow"), 9000);
}

TEST_F(Sleepers, ALockThatIsHeldAcrossCallsIsStillALock) {
  for (size_t i = 0; i < threads.size(); ++i) {
    trace.At(1010 + 100 * i).Signal(i == 0 ? slow : threads[i - 1], words[i], threads[i]);
    Call(threads[i], 1020 + 100 * i, 1100 + 100 * i);
  }
  ExpectEachWaited(Kind::kLock);
}

TEST_F(Sleepers, WakesInEarlierConvoysDoNotAddUpToAPool) {
  const Id other = trace.Thread("other");
  for (const size_t i : {0, 1}) {
    trace.At(20 + 10 * i).Signal(slow, words[i], threads[i]);
    Sleep(i);
    trace.At(25 + 10 * i).Signal(other, words[i], threads[i]);
  }
  trace.At(1030)
      .Signal(slow, words[2], threads[2])
      .At(1040)
      .Signal(threads[2], words[3], threads[3]);
  for (size_t i = 0; i < threads.size(); ++i) trace.At(2000 + i).Write(threads[i], clients[i]);
  EXPECT_GT(Spent(trace.Slice().hops.at(3), Kind::kLock), 1000);
}

TEST_F(Holders, AHolderThatSleepsAgainRightAfterItsReleaseWasStillAsleep) {
  const Id own = trace.Object(ObjectKind::kFutex);
  const Id timer = trace.Object(ObjectKind::kFutex);
  trace.Await(slow, timer).Await(waiter, own).At(900).Unblock(slow, -ETIMEDOUT);
  trace.At(910).Signal(slow, own, waiter).At(920).Await(slow, timer);
  EXPECT_EQ(Longest(Reply()).doing, Kind::kSleep);
}

TEST(Pause, ARequestThatAStoppedDispatcherHasYetToHandOutWaitsForWhoeverStoppedIt) {
  Trace trace;
  const Id dispatcher = trace.Thread("dispatcher");
  const Id worker = trace.Thread("worker");
  const Id collector = trace.Thread("collector");
  const Id client = trace.Inbound();
  const Id feed = trace.Object(ObjectKind::kFutex);
  const Id barrier = trace.Object(ObjectKind::kFutex);
  trace.Await(worker, feed)
      .At(10)
      .Poll(dispatcher)
      .Await(dispatcher, barrier)
      .At(100)
      .Arrive(client);
  trace.At(5000).Signal(collector, barrier, dispatcher).At(5020).Signal(dispatcher, feed, worker);
  const Sliced sliced = trace.At(5030).Read(worker, client).Write(worker, client).Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kWait, "collector"), 4900);
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kQueue), 30);
}

TEST_F(Holders, APollThatASignalEndsIsALock) {
  trace.Block(waiter, Op::kPoll).At(300).Unblock(waiter, -EINTR);
  trace.Block(waiter, Op::kPoll).At(800).Enter(slow, Op::kSignal).Wake(waiter, slow).Exit(slow);
  trace.On(waiter).Exit(waiter, 1);
  EXPECT_EQ(Spent(Reply(), Kind::kLock, "slow"), 790);
}

TEST_F(Holders, AFileLockIsHeldByWhoeverUnlocksIt) {
  const Id file = trace.Object(ObjectKind::kFile);
  trace.Block(waiter, Op::kFileLock, file).At(800).Enter(slow, Op::kFileUnlock, file);
  trace.Wake(waiter, slow).Exit(slow).On(waiter).Exit(waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock, "slow"), 790);
  EXPECT_EQ(hop.locks.at(0).address, 0);
}

// Python hands its interpreter lock over by a condition, as a pool does a task.
TEST_F(Holders, AFileLockIsHeldByItsUnlockerThoughItsWaiterHasJustWokenThat) {
  const Id file = trace.Object(ObjectKind::kFile);
  const Id condition = trace.Object(ObjectKind::kFutex);
  trace.Call(slow, Op::kFileLock, file).Await(slow, condition).Signal(waiter, condition, slow);
  trace.Block(waiter, Op::kFileLock, file).Block(slow, Op::kSleep);
  trace.At(800).Unblock(slow).Enter(slow, Op::kFileUnlock, file);
  trace.Wake(waiter, slow).Exit(slow).On(waiter).Exit(waiter);
  trace.Await(waiter, condition).Signal(slow, condition, waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock, "slow"), 790);
}

TEST_F(Holders, AThreadThatFoundAFileLockFreeIsNotBlamedForTheTimeBefore) {
  const Id file = trace.Object(ObjectKind::kFile);
  trace.Call(slow, Op::kFileLock, file).Block(waiter, Op::kFileLock, file);
  trace.At(700).Call(slow, Op::kFileUnlock, file).Call(quick, Op::kFileLock, file);
  trace.At(800).Enter(quick, Op::kFileUnlock, file);
  trace.Wake(waiter, quick).Exit(quick).On(waiter).Exit(waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock, "slow"), 690);
  EXPECT_EQ(Spent(hop, Kind::kLock, "quick"), 100);
}

TEST_F(Holders, ALockThatIsNeverReleasedIsNamedWhileHeld) {
  trace.Block(slow, Op::kSleep);
  trace.Add({0, waiter, lock, slow, 2, Type::kEnter, Op::kFutexWait}).Off(waiter, Off::kSleeping);
  sliced = trace.At(3'000'000).Slice();
  ASSERT_GE(sliced.open_hops.size(), 4);
  const Hop& hop = sliced.open_hops.back();
  EXPECT_GT(Spent(hop, Kind::kLock, "slow"), 2'000'000);
  EXPECT_EQ(hop.segments.back().kind, Kind::kLock);
  EXPECT_EQ(hop.segments.back().doing, Kind::kSleep);
}

TEST_F(Holders, AFileLockThatIsNeverReleasedIsNamedWhileHeld) {
  const Id file = trace.Object(ObjectKind::kFile);
  trace.Call(slow, Op::kFileLock, file).Block(waiter, Op::kFileLock, file);
  sliced = trace.At(3'000'000).Slice();
  EXPECT_GT(Spent(sliced.open_hops.back(), Kind::kLock, "slow"), 2'000'000);
}

TEST_F(Holders, TheCpuIsFollowedBackPastItsLastOwner) {
  trace.Off(waiter, Off::kSleeping).Wake(waiter).Off(quick, Off::kPreempted, slow);
  trace.At(9010)
      .Off(slow, Off::kSleeping)
      .Add({.thread = quick, .object = slow, .type = Type::kSwitchIn});
  trace.At(9030)
      .Off(quick, Off::kSleeping)
      .Add({.thread = waiter, .object = quick, .type = Type::kSwitchIn});
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kRunqueue, "slow"), 9000);
  EXPECT_EQ(Spent(hop, Kind::kRunqueue, "quick"), 20);
}

TEST_F(Holders, TheBusiestNeighbourIsBlamedRatherThanTheFirst) {
  const Id busy = trace.Neighbour("busy");
  trace.Off(waiter, Off::kPreempted, trace.Neighbour("brief"));
  trace.At(9010).Add({.thread = waiter, .object = busy, .type = Type::kSwitchIn});
  EXPECT_EQ(Spent(Reply(), Kind::kRunqueue, "busy"), 9000);
}

TEST_F(Holders, ThreadsThatTakeTurnsAreAllBlamedThoughASwitchTakesTime) {
  trace.Off(waiter, Off::kSleeping).Wake(waiter).Off(quick, Off::kPreempted, slow);
  trace.At(4009).Off(slow, Off::kPreempted, quick);
  trace.At(4010).Add({.thread = quick, .object = slow, .type = Type::kSwitchIn});
  trace.At(9009).Off(quick, Off::kPreempted, waiter);
  trace.At(9010).Add({.thread = waiter, .object = quick, .type = Type::kSwitchIn});
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kRunqueue, "slow"), 4000);
  EXPECT_EQ(Spent(hop, Kind::kRunqueue, "quick"), 5000);
}

TEST_F(Holders, AnUntracedTaskIsBlamedOnlySinceTheLastTracedThread) {
  const Id worker = trace.Neighbour("kworker");
  trace.Off(waiter, Off::kSleeping).Wake(waiter).At(8800).Off(slow, Off::kSleeping);
  trace.At(9010).Add({0, waiter, worker, slow, 210 * kUnit / kUntracedUnit, Type::kSwitchIn});
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kRunqueue, "kworker"), 192);
  EXPECT_EQ(Spent(hop, Kind::kRunqueue, "slow"), 8808);
}

TEST_F(Holders, AnUntracedTaskIsBlamedOnlyForItsTurnIfATracedThreadCameNext) {
  const Id worker = trace.Neighbour("kworker");
  trace.Off(waiter, Off::kSleeping).Wake(waiter).Off(quick, Off::kPreempted, slow);
  trace.At(7800).Off(slow, Off::kSleeping);
  trace.At(8010).Add({0, quick, worker, slow, 210 * kUnit / kUntracedUnit, Type::kSwitchIn});
  trace.At(9010).Off(quick, Off::kSleeping);
  trace.Add({.thread = waiter, .object = quick, .type = Type::kSwitchIn});
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kRunqueue, "kworker"), 192);
  EXPECT_EQ(Spent(hop, Kind::kRunqueue, "slow"), 7808);
}

TEST_F(Holders, APollThatIgnoresInputUntilAChildEndsWaitsForThatChild) {
  const Id child = trace.Thread("child", 2);
  const Id other = trace.Inbound();
  trace.Receive(waiter, other).Write(waiter, other).Write(waiter, client).Poll(waiter);
  trace.At(100).Block(child, Op::kSleep).Block(waiter, Op::kPoll).At(1000).Arrive(client);
  trace.At(51'000).Unblock(child).Wake(waiter, child).On(waiter).Exit(waiter, 1);
  trace.Poll(waiter).Read(waiter, client).Write(waiter, client);
  const Sliced three = trace.Slice();
  EXPECT_EQ(Spent(three.hops.at(2), Kind::kIpc, "child"), 50'000);
}

TEST_F(Holders, ALoopThatAwaitsAChildHoldsUpTheRequestsThatItHasInHand) {
  const Id child = trace.Thread("child", 2);
  const Id other = trace.Inbound();
  trace.At(20).Receive(waiter, other).Write(waiter, other).Block(waiter, Op::kPoll);
  trace.At(5000).Unblock(waiter).Block(child, Op::kSleep).Block(waiter, Op::kPoll);
  trace.At(6000).Arrive(other);
  trace.At(55'000).Unblock(child).Wake(waiter, child).On(waiter).Exit(waiter, 1);
  trace.Poll(waiter).Read(waiter, other).Write(waiter, other).Write(waiter, client);
  const Sliced three = trace.Slice();
  EXPECT_EQ(Spent(three.hops.at(0), Kind::kIpc, "child"), 50'000);
}

class BlockedLoop : public Holders {
 protected:
  // The loop rests in `own`. A handler then waits 50 ms in a plain poll, and a request for it.
  Nanos Queued(uint16_t own, int32_t ready) {
    const auto sleep_in = [&](uint16_t syscall, Nanos until, int32_t value) {
      trace.Add({0, waiter, 0, 0, 0, Type::kEnter, Op::kPoll, 0, syscall});
      trace.Off(waiter, Off::kSleeping);
      if (until > 1000) trace.At(1000).Arrive(client);
      trace.At(until).Wake(waiter).On(waiter);
      trace.Add({0, waiter, 0, 0, value, Type::kExit, Op::kPoll, 0, syscall});
    };
    const Id other = trace.Inbound();
    trace.Receive(waiter, other).Write(waiter, other).Write(waiter, client);
    sleep_in(own, 100, 1);
    sleep_in(SYS_poll, 51'000, ready);
    trace.Read(waiter, client).Write(waiter, client);
    const Sliced three = trace.Slice();
    return Spent(three.hops.at(2), Kind::kQueue);
  }
};

TEST_F(BlockedLoop, AHandlerThatPollsForAnAnswerHoldsUpTheOthers) {
  EXPECT_EQ(Queued(SYS_epoll_wait, 1), 50'000);
}

TEST_F(BlockedLoop, AHandlerWhosePollTimesOutHoldsUpTheOthers) {
  EXPECT_EQ(Queued(SYS_epoll_pwait, 0), 50'000);
}

TEST_F(BlockedLoop, ALoopsOwnPollHoldsUpNobody) { EXPECT_EQ(Queued(SYS_poll, 1), 0); }

TEST_F(Holders, NeighboursShareAWaitAsTheirCpuToldAndUnnamedOnesAreOthers) {
  const Id big = trace.Neighbour("big"), small = trace.Neighbour("small");
  trace.Off(waiter, Off::kPreempted, small).At(6'410);
  for (const auto& [neighbour, units] : {std::pair(small, 30), {big, 50}, {Id{0}, 20}})
    trace.Add({0, 0, big, neighbour, units, Type::kCpuWait});
  trace.Add({0, waiter, big, 0, 0, Type::kSwitchIn});
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kRunqueue), 6'400);
  EXPECT_NEAR(Spent(hop, Kind::kRunqueue, "big"), 3'200, 1);
  EXPECT_NEAR(Spent(hop, Kind::kRunqueue, "small"), 1'920, 1);
}

TEST_F(Holders, AWaitForACpuIsThrottledForAsLongAsItsQueueWas) {
  trace.Off(waiter, Off::kPreempted, slow).At(9'010);
  trace.Add(
      {0, 0, waiter, 0, 100, Type::kCpuWait, Op::kOther, static_cast<uint8_t>(Off::kThrottled)});
  trace.On(waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kThrottled), 6'400);
  EXPECT_EQ(Spent(hop, Kind::kRunqueue, "slow"), 2'600);
}

TEST_F(Holders, AHolderThatHangsInACallNamesItsPeer) {
  const Id broker = trace.Outbound(5672);
  trace.Write(slow, broker).Block(slow, Op::kRead, broker);
  trace.Add({0, waiter, lock, slow, 2, Type::kEnter, Op::kFutexWait}).Off(waiter, Off::kSleeping);
  const Sliced hung = trace.At(3'000'000).Slice();
  const Hop& hop = hung.open_hops.at(0);
  ASSERT_NE(Longest(hop).lead, kNone);
  EXPECT_EQ(hop.leads[Longest(hop).lead].peer.port, 5672);
}

TEST(Hangs, AQueueBehindAWorkerWhosePollsTimeOutWaitsForItsPeer) {
  Trace trace;
  const Id worker = trace.Thread("worker"), broker = trace.Outbound(5672);
  const Id first = trace.Inbound(80), second = trace.Inbound(80);
  trace.Receive(worker, first).Write(worker, first).Receive(worker, first).Write(worker, broker);
  trace.At(100).Arrive(second);
  for (const Nanos time : {1'000'000, 2'000'000, 2'900'000})
    trace.Block(worker, Op::kPoll, 0, 512, kTimed).At(time).Unblock(worker, 0);
  const Sliced hung = trace.Block(worker, Op::kPoll, 0, 512, kTimed).At(3'000'000).Slice();
  size_t queued = 0;
  for (const Hop& hop : hung.open_hops) {
    queued += hop.link.connection == second;
    for (const Segment& segment : hop.segments) EXPECT_NE(segment.doing, Kind::kSleep);
  }
  EXPECT_GT(queued, 0);
}

TEST_F(Holders, AThreadThatHasEndedIsNotRunning) {
  trace.At(20).Add({.thread = waiter, .type = Type::kEnd});
  const Sliced ended = trace.At(3'000'000).Slice();
  EXPECT_EQ(Spent(ended.open_hops.at(0), Kind::kCpu), 10);
}

TEST_F(Holders, ANeighbourAndAQuotaAreToldApart) {
  trace.Off(waiter, Off::kPreempted, slow).At(3010).On(waiter);
  trace.Off(waiter, Off::kThrottled).At(9010).On(waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kRunqueue, "slow"), 3000);
  EXPECT_EQ(Spent(hop, Kind::kThrottled), 6000);
}

TEST_F(Holders, AWakeThatComesBeforeTheSwitchStillNamesItsWaker) {
  trace.Enter(waiter, Op::kFutexWait, lock, 0, kFutexBitset);
  trace.Enter(slow, Op::kFutexWake, lock, 1).Wake(waiter, slow).Exit(slow, 1);
  trace.Off(waiter, Off::kSleeping).At(30).On(waiter).Exit(waiter);
  EXPECT_EQ(Spent(Reply(), Kind::kUnknown), 0);
}

TEST_F(Holders, ABystanderThatDeliversAPacketIsNoWaker) {
  const Id socket = trace.Outbound();
  trace.Await(waiter, lock).At(500).Enter(quick, Op::kWrite, socket).Wake(waiter, quick);
  trace.Exit(quick, 10).On(waiter).Exit(waiter, -EINTR);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kWait), 490);
  EXPECT_EQ(Longest(hop).holder, kNone);
}

TEST_F(Holders, ASemaphoreOfPythonWithTwoSleepersIsALock) {
  const Id lock = trace.Named(ObjectKind::kFutex, "in PyThread_acquire_lock_timed");
  for (const Nanos time : {100, 1000}) {
    trace.At(time).Await(quick, lock).Await(waiter, lock).At(time + 400).Signal(slow, lock, quick);
    trace.At(time + 410).Signal(quick, lock, waiter);
  }
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock), 820);
  EXPECT_EQ(Spent(hop, Kind::kWait), 0);
}

}  // namespace
}  // namespace stitch
