// What ended a wait does not decide its kind.
#include <sys/signalfd.h>

#include <cerrno>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr int32_t kOneSignal = sizeof(signalfd_siginfo);

// One request, whose thread is about to wait.
struct Endings : testing::Test {
  Endings() { trace.At(10).Receive(waiter, client); }
  // The poll is interrupted, and the thread's handler signals its own descriptor.
  void Alarm() {
    trace.Unblock(waiter, -EINTR).Call(waiter, Op::kSignal).Poll(waiter);
    trace.Read(waiter, other, kOneSignal);
  }
  void Signal(Id sender) {
    trace.Enter(sender, Op::kSignal).Wake(waiter, sender).Exit(sender).On(waiter).Exit(waiter, 1);
    trace.Read(waiter, other, kOneSignal);
  }
  // As the waiter begins its wait, a process forks at the signal of `asker`.
  void StartWorker(Id asker) {
    const Id parent = trace.Thread("parent", 2);
    trace.Block(parent, Op::kPoll).At(15).Enter(asker, Op::kSignal).Wake(parent, asker).Exit(asker);
    trace.On(parent).Exit(parent, -EINTR).At(20).Block(waiter, Op::kPoll);
    trace.Add({.thread = parent, .object = parent + 1, .type = Type::kFork}).Thread("worker", 3);
  }
  void TryLock(Id thread, Id owner) {
    trace.Add({0, thread, lock, owner, 2, Type::kEnter, Op::kFutexWait, kTimed | kFutexBitset});
    trace.Off(thread, Off::kSleeping);
  }
  void GiveUp(Id thread) {
    trace.Wake(thread).On(thread);
    trace.Add({0, thread, lock, 0, -ETIMEDOUT, Type::kExit, Op::kFutexWait});
  }
  Hop Reply() {
    sliced = trace.Write(waiter, client).Slice();
    return sliced.hops.at(0);
  }

  Trace trace;
  const Id waiter = trace.Thread("waiter"), holder = trace.Thread("holder");
  const Id client = trace.Inbound();
  const Id other = trace.Object(ObjectKind::kOther), lock = trace.Object(ObjectKind::kFutex);
  Sliced sliced{{}};
};

TEST_F(Endings, AWaitForASignalThatItsOwnAlarmEndsIsALock) {
  trace.Block(waiter, Op::kPoll).At(9'010), Alarm();
  EXPECT_EQ(Spent(Reply(), Kind::kLock), 9'000);
}

TEST_F(Endings, AWaitForASignalIsALockThoughItsAlarmIsReadOnlyAfterTheErrorReply) {
  trace.Block(waiter, Op::kPoll).At(9'010).Unblock(waiter, -EINTR).Write(waiter, client);
  trace.Read(waiter, client, -EAGAIN).Poll(waiter).Read(waiter, other, kOneSignal);
  EXPECT_EQ(Spent(trace.Slice().hops.at(0), Kind::kLock), 9'000);
}

TEST_F(Endings, ALockKeepsItsHolderAcrossAnAlarm) {
  trace.Block(waiter, Op::kPoll).At(9'010), Alarm();
  trace.Block(waiter, Op::kPoll).At(12'010), Signal(holder);
  EXPECT_EQ(Spent(Reply(), Kind::kLock, "holder"), 12'000);
}

TEST_F(Endings, ALockIsStillOneAfterAnAlarmThoughNothingHasEndedIt) {
  trace.Block(waiter, Op::kPoll).At(9'010), Alarm();
  sliced = trace.Block(waiter, Op::kPoll).At(3 * kSecond / kUnit).Slice();
  for (const Hop& hop : {sliced.open_hops.back(), sliced.hops.at(0)})
    EXPECT_NEAR(Spent(hop, Kind::kLock), 1.0 * (hop.end - hop.start) / kUnit, 10);
}

TEST_F(Endings, ATimedPollThatAnAlarmEndsIsASleep) {
  trace.Block(waiter, Op::kPoll, 0, 512, kTimed).At(9'010), Alarm();
  EXPECT_EQ(Spent(Reply(), Kind::kSleep), 9'000);
}

TEST_F(Endings, AWaitForATimersDescriptorIsASleep) {
  trace.Block(waiter, Op::kPoll).At(9'010).Unblock(waiter).Read(waiter, other, 8);
  trace.Block(waiter, Op::kRead, other).At(14'010).Unblock(waiter, 8);
  EXPECT_EQ(Spent(Reply(), Kind::kSleep), 14'000);
}

TEST_F(Endings, ADatagramIsStillExternal) {
  trace.Block(waiter, Op::kPoll).At(9'010).Unblock(waiter).Read(waiter, other, 45);
  EXPECT_EQ(Spent(Reply(), Kind::kExternal), 9'000);
}

TEST_F(Endings, ATimersTicksDoNotHideAWaitForADatagram) {
  const Id ticker = trace.Object(ObjectKind::kOther);
  trace.Write(waiter, other).Block(waiter, Op::kPoll);
  trace.At(9'010).Unblock(waiter).Read(waiter, ticker, 8).Block(waiter, Op::kPoll);
  trace.At(12'010).Unblock(waiter).Read(waiter, other, 45);
  EXPECT_EQ(Spent(Reply(), Kind::kExternal), 12'000);
}

TEST_F(Endings, ASleepBeforeADatagramIsSentStaysASleep) {
  trace.Block(waiter, Op::kPoll, 0, 8, kTimed).At(9'010).Unblock(waiter, 0).Write(waiter, other);
  trace.Block(waiter, Op::kPoll).At(12'010).Unblock(waiter).Read(waiter, other, 45);
  EXPECT_EQ(Spent(Reply(), Kind::kSleep), 9'000);
}

TEST_F(Endings, AWaitForWorkersThatAnAlarmEndsIsNoLock) {
  StartWorker(waiter);
  trace.At(9'010), Alarm();
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock), 0);
  EXPECT_EQ(Spent(hop, Kind::kIpc, "worker"), 8'990);
}

TEST_F(Endings, AWorkerThatAnotherAskedForLeavesTheLockALock) {
  StartWorker(holder);
  trace.At(9'010), Alarm();
  EXPECT_EQ(Spent(Reply(), Kind::kLock), 8'990);
}

TEST_F(Endings, AWaitForTheRestOfTheRequestThatAnAlarmEndsIsNoLock) {
  trace.Read(waiter, client, -EAGAIN).Block(waiter, Op::kPoll).At(9'010), Alarm();
  trace.Block(waiter, Op::kPoll).At(12'010).Arrive(client).Unblock(waiter).Read(waiter, client);
  EXPECT_EQ(Spent(Reply(), Kind::kNetwork), 12'000);
}

TEST_F(Endings, ACallThatAnAlarmEndsIsStillACall) {
  trace.Write(waiter, trace.Outbound()).Block(waiter, Op::kPoll).At(9'010), Alarm();
  EXPECT_EQ(Spent(Reply(), Kind::kNetwork), 9'000);
}

TEST_F(Endings, ASignalFromAWorkerThatWasStartedForTheRequestFreesNoLock) {
  const Id starter = trace.Thread("starter", 2);
  trace.Block(waiter, Op::kPoll).At(20);
  trace.Add({.thread = starter, .object = starter + 1, .type = Type::kFork});
  const Id worker = trace.Thread("worker", 3);
  trace.At(9'010), Signal(worker);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock), 0);
  EXPECT_EQ(Spent(hop, Kind::kIpc, "worker"), 9'000);
}

TEST_F(Endings, TheLastToBeLetIntoALockWithNoOwnerMayHaveLeft) {
  trace.Lock(holder, lock).At(20).Signal(trace.Thread("writer"), lock, holder);
  trace.Block(holder, Op::kSleep).At(1'010), TryLock(waiter, 0);
  trace.At(6'010), GiveUp(waiter);
  EXPECT_EQ(Spent(Reply(), Kind::kLock, "holder"), 0);
}

TEST_F(Endings, MutexWaitsThatTimeOutHaveTheirHolder) {
  const Id second = trace.Thread("second");
  trace.Block(holder, Op::kSleep), TryLock(second, holder);
  trace.At(1'010), TryLock(waiter, holder);
  trace.At(5'010), GiveUp(second);
  trace.At(6'010), GiveUp(waiter);
  const Hop hop = Reply();
  EXPECT_EQ(Spent(hop, Kind::kLock, "holder"), 5'000);
  EXPECT_EQ(Longest(hop).doing, Kind::kSleep);
}

TEST_F(Endings, AWaitInTimedRoundsIsForTheThreadThatEndsTheLast) {
  for (const Nanos round : {1, 2, 3}) {
    trace.Block(waiter, Op::kFutexWait, lock, 0, kTimed | kFutexBitset).At(round * 1'000'000);
    GiveUp(waiter), trace.At(round * 1'000'000 + 500);
  }
  trace.Block(waiter, Op::kFutexWait, lock, 0, kTimed | kFutexBitset);
  trace.At(3'500'000).Signal(holder, lock, waiter);
  EXPECT_EQ(Spent(Reply(), Kind::kSleep), 0);
}

}  // namespace
}  // namespace stitch
