#include "analysis/slice/trace_test.h"
#include "trace/event/task.h"

namespace stitch {
namespace {

using enum TaskStep;

// One carrier, and tasks whose handles are their ids.
class Tasks : public testing::Test {
 protected:
  void Step(TaskStep step, uint32_t handle = 0, int32_t value = 0, Id object = 0) {
    t.Add({0, carrier, object, handle, value, Type::kTask, Op::kOther, static_cast<uint8_t>(step)});
  }
  void Run(Nanos time, int task) {
    t.At(time);
    Step(kRun, task, task);
  }
  void Start(int task) { Step(kStart, task, task); }
  void Idle(Nanos time) { t.At(time).Poll(carrier); }
  void Drain(Id socket) { t.Call(carrier, Op::kRead, socket, -EAGAIN); }
  void Frame(Id socket, Op op, int32_t stream, uint32_t position) {
    t.Add({0, carrier, socket, position, stream, Type::kFrame, op, kFrameBegins | kFrameEnds,
           FrameDetail{Framing::kHttp2}.Pack()});
  }
  static const Segment& Heaviest(const Hop& hop, Kind kind) {
    return *std::ranges::max_element(hop.segments, {}, [&](const Segment& segment) {
      return segment.kind == kind ? segment.duration : 0;
    });
  }

  Trace t;
  const Id carrier = t.Thread("go");
  const Id a = t.Inbound(), b = t.Inbound(), x = t.Outbound(), y = t.Outbound();
};

TEST_F(Tasks, ACallBelongsToTheRequestThatStartedItsTask) {
  Run(10, 1), t.Receive(carrier, a), t.At(12), Start(3);
  Run(20, 2), t.Receive(carrier, b), t.At(22), Start(4);
  Run(30, 4), t.Write(carrier, y), Drain(y);
  Run(40, 3), t.Write(carrier, x), Drain(x);
  Idle(45);
  t.At(1000).Arrive(x), Run(1010, 3), t.Read(carrier, x), Step(kReady, 1);
  Run(1020, 1), t.At(1500).Write(carrier, a);
  Idle(1510);
  t.At(2000).Arrive(y), Run(2010, 4), t.Read(carrier, y), Step(kReady, 2);
  Run(2020, 2), t.At(2030).Write(carrier, b);
  const Sliced sliced = t.Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_EQ(Callees(sliced.hops[0]), std::vector<uint64_t>{x});
  EXPECT_EQ(Callees(sliced.hops[1]), std::vector<uint64_t>{y});
  EXPECT_EQ(sliced.hops[0].calls[0].evidence, Evidence::kProven);
  EXPECT_EQ(Spent(sliced.hops[0], Kind::kNetwork), 960);
  EXPECT_NEAR(Spent(sliced.hops[0], Kind::kCpu), 490, 10);
  EXPECT_EQ(Spent(sliced.hops[0], Kind::kUnknown), 0);
}

// Each job of a queue has so many calls. The last request's worker goes on to another's job.
TEST_F(Tasks, AWorkersTurnThatMayHoldAnothersJobIsInDoubt) {
  constexpr int kWorker = 9, kRequests = 20;
  Nanos now = 0;
  for (int request = 1; request <= kRequests; ++request) {
    Run(now += 200'000, 1), t.Receive(carrier, a), Step(kReady, kWorker), t.Write(carrier, a);
    Run(now += 10, kWorker);
    for (int call = 0; call < (request == kRequests ? 4 : 2); ++call)
      t.Write(carrier, x).At(now += 10).Receive(carrier, x);
    Idle(now += 10);
  }
  const Sliced sliced = t.Slice();
  ASSERT_EQ(sliced.hops.at(kRequests - 2).calls.size(), 2);
  EXPECT_TRUE(sliced.hops[kRequests - 2].doubts.empty());
  EXPECT_TRUE(sliced.hops.back().doubts.Has(Doubt::kAmbiguous));
}

TEST_F(Tasks, ARequestThatAWatcherReadsIsItsHandlersNext) {
  Run(10, 1), t.Receive(carrier, a), Start(2), t.At(15).Write(carrier, a);
  Run(20, 2), t.Receive(carrier, a), Step(kReady, 1);
  Run(30, 1), t.Write(carrier, x), t.At(40).Receive(carrier, x).At(45).Write(carrier, a);
  const Sliced sliced = t.Slice();
  EXPECT_TRUE(sliced.hops.at(0).calls.empty());
  EXPECT_EQ(Callees(sliced.hops.at(1)), std::vector<uint64_t>{x});
}

TEST_F(Tasks, AHandlerThatGoesOnAfterItsReplyIsNotAtTheNextRequest) {
  Run(10, 1), t.Receive(carrier, a), Start(2), t.At(15).Write(carrier, a);
  Run(20, 2), t.Arrive(a).Read(carrier, a, 1);
  Run(30, 1), t.Write(carrier, x).At(40).Receive(carrier, x);
  t.Read(carrier, a, 99).Write(carrier, y).At(50).Receive(carrier, y).Write(carrier, a);
  EXPECT_EQ(Callees(t.Slice().hops.at(1)), std::vector<uint64_t>{y});
}

// Inside TLS, the watcher reads a whole record.
TEST_F(Tasks, AHandlerIsNotProvenToBeAtARequestThatItDoesNotRead) {
  Run(10, 1), t.Receive(carrier, a), Start(2), t.At(15).Write(carrier, a).At(16).Write(carrier, x);
  Run(20, 2), t.Receive(carrier, a);
  Run(30, 1), t.Receive(carrier, x).Write(carrier, y).At(40).Receive(carrier, y).Write(carrier, a);
  const Hop next = t.Slice().hops.at(1);
  EXPECT_TRUE(next.doubts.Has(Doubt::kAmbiguous));
  EXPECT_EQ(next.calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(Tasks, ARequestWhoseJobMayHaveBeenQueuedIsInDoubt) {
  constexpr int kWorker = 9;
  Nanos now = 0;
  for (int request = 0; request < 20; ++request) {
    Run(now += 100, 1), t.Receive(carrier, a), Step(kReady, kWorker);
    Run(now += 10, kWorker), t.Write(carrier, x), Drain(x);
    Run(now += 10, 1), t.Write(carrier, a);
    if (request == 19) Run(now += 10, 2), t.Receive(carrier, b);
    Run(now += 10, kWorker), t.Receive(carrier, x);
    if (request == 19) t.Write(carrier, x);
    Idle(now += 10);
  }
  Run(now += 10, 2), t.Write(carrier, b);
  const Sliced sliced = t.Slice();
  EXPECT_TRUE(sliced.hops.at(18).doubts.empty());
  EXPECT_TRUE(sliced.hops.back().doubts.Has(Doubt::kUnclaimedCall));
}

TEST_F(Tasks, StreamsGoToWhoeverClaimsThemBeforeOrAfterTheWrite) {
  constexpr uint32_t kConnection = 99;
  constexpr int kReader = 8, kWriter = 9;
  Run(5, kReader), t.Receive(carrier, x);
  t.Add({0, carrier, x, 0, 0, Type::kFrame, Op::kRead, kFrameControl,
         FrameDetail{Framing::kHttp2}.Pack()});
  Step(kReadsFor, kConnection), Drain(x);
  Run(10, 1), t.Receive(carrier, a);
  Run(20, 2), t.Receive(carrier, b), Step(kCall, kConnection, 1), Step(kReady, kWriter);
  Run(30, kWriter), t.Write(carrier, x, 300);
  for (const int stream : {1, 3, 5}) Frame(x, Op::kWrite, stream, stream / 2 * 100);
  Run(40, 1), Step(kCall, kConnection, 5);
  Run(50, 7), Step(kCall, kConnection, 3);  // For no request.
  Run(100, kReader), t.Receive(carrier, x, 300);
  for (const int stream : {1, 3, 5}) Frame(x, Op::kRead, stream, 100 + stream / 2 * 100);
  Step(kReady, 1), Step(kReady, 2);
  Run(110, 1), t.At(115).Write(carrier, a);
  Run(120, 2), t.At(125).Write(carrier, b);
  const Sliced sliced = t.Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  for (const auto& [hop, stream] : {std::pair(0, 5), std::pair(1, 1)}) {
    ASSERT_EQ(sliced.hops[hop].calls.size(), 1);
    EXPECT_EQ(sliced.hops[hop].calls[0].link.position, stream / 2 * 100);
    EXPECT_EQ(sliced.hops[hop].calls[0].evidence, Evidence::kProven);
  }
}

TEST_F(Tasks, ACallThatIsGivenUpWasAwaitedThoughItLeftBeforeItsCallerSlept) {
  const Id other = t.Thread("go");
  Run(10, 1), t.Receive(carrier, a), Start(2);
  t.At(20).Add({0, other, 0, 2, 2, Type::kTask, Op::kOther, static_cast<uint8_t>(kRun)});
  t.Write(other, x).Call(other, Op::kRead, x, -EAGAIN).At(25).Poll(other);
  Idle(30);
  t.At(50'000), Step(kTimer, 7), Run(50'001, 7), Step(kReady, 1);
  Run(50'010, 1), t.At(50'020).Call(carrier, Op::kClose, x).At(50'030).Write(carrier, a);
  EXPECT_GT(Spent(t.Slice().hops.at(0), Kind::kNetwork), 49'000);
}

TEST_F(Tasks, AStreamThatCameWithThePrefaceIsServedFromTheBuffer) {
  constexpr uint32_t kConnection = 99;
  Run(10, 1), t.Receive(carrier, a), Frame(a, Op::kRead, 1, 0), Start(2);
  Run(20, 2), Step(kReadsFor, kConnection), Start(3);
  Run(30, 3), Step(kServe, kConnection, 1), t.Write(carrier, x), t.At(40).Receive(carrier, x);
  t.At(50).Write(carrier, a), Frame(a, Op::kWrite, 1, 0);
  const Sliced sliced = t.Slice();
  ASSERT_EQ(Callees(sliced.hops.at(0)), std::vector<uint64_t>{x});
  EXPECT_EQ(sliced.hops[0].calls[0].evidence, Evidence::kProven);
}

TEST_F(Tasks, AMutexIsHeldByTheTaskThatReleasedItAndNotByThoseThatPassItOn) {
  const Id mutex = t.Object(ObjectKind::kFutex);
  Run(1, 7), Idle(2);
  Run(10, 1), t.Receive(carrier, a), Step(kLockWait, 0, 0, mutex);
  Run(20, 2), t.Receive(carrier, b), Step(kLockWait, 0, 0, mutex);
  Idle(30);
  t.At(50'000), Step(kTimer, 7), Run(50'001, 7), Step(kUnlock, 1);
  Run(50'010, 1), t.At(50'012), Step(kUnlock, 2), t.Write(carrier, a);
  Run(50'020, 2), t.At(50'025).Write(carrier, b);
  const Sliced sliced = t.Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  for (const Hop& hop : sliced.hops) {
    const Segment& wait = Heaviest(hop, Kind::kLock);
    EXPECT_GT(wait.duration, 49'950 * kUnit);
    ASSERT_NE(wait.holder, kNone);
    EXPECT_EQ(hop.actors[wait.holder].task, 7);
    EXPECT_EQ(wait.doing, Kind::kSleep);
  }
}

TEST_F(Tasks, AHoldersThreadIsOneThatRanItDuringTheHold) {
  const Id mutex = t.Object(ObjectKind::kFutex);
  const Id later = t.Thread("go");
  Run(1, 7), Idle(2);
  Run(10, 1), t.Receive(carrier, a), Step(kLockWait, 0, 0, mutex);
  Idle(30);
  t.At(50'000), Step(kTimer, 7), Run(50'001, 7), Step(kUnlock, 1);
  Run(50'010, 1), t.Write(carrier, a);
  t.At(50'100).Add({0, later, 0, 7, 7, Type::kTask, Op::kOther, static_cast<uint8_t>(kRun)});
  const Sliced sliced = t.Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_EQ(hop.actors.at(Heaviest(hop, Kind::kLock).holder).tid, carrier);
}

TEST_F(Tasks, AWaitForAConnectThatATimerEndsIsThatCall) {
  const Id dial = t.Outbound();
  Run(10, 1), t.Receive(carrier, a).Call(carrier, Op::kConnect, dial, -EINPROGRESS);
  t.At(15), Start(2), Idle(20);
  t.At(400'000), Step(kTimer, 1), Run(400'001, 1), t.Call(carrier, Op::kClose, dial);
  const Sliced sliced = t.At(400'005).Write(carrier, a).Slice();
  const Hop& hop = sliced.hops.at(0);
  ASSERT_EQ(Longest(hop).call, 0);
  EXPECT_EQ(hop.calls[0].reason, Reason::kNoAnswer);
}

TEST_F(Tasks, AWaitForAConnectThatIsClosedAfterTheReplyIsThatCall) {
  const Id dial = t.Outbound();
  Run(10, 1), t.Receive(carrier, a), Start(2);
  Run(15, 2), t.Call(carrier, Op::kConnect, dial, -EINPROGRESS), Idle(20);
  t.At(400'000), Step(kTimer, 1), Run(400'001, 1), t.At(400'005).Write(carrier, a);
  Step(kReady, 2), Run(400'050, 2), t.Call(carrier, Op::kClose, dial);
  const Sliced sliced = t.Slice();
  const Hop& hop = sliced.hops.at(0);
  ASSERT_EQ(Longest(hop).call, 0);
  EXPECT_EQ(hop.calls[0].reason, Reason::kNoAnswer);
}

TEST_F(Tasks, ACallThatOutlastsACancelledRequestIsStillProven) {
  Run(10, 1), t.Receive(carrier, a), Start(2);
  Run(20, 2), t.Write(carrier, x), Drain(x), Idle(30);
  Run(60'000, 1), t.Read(carrier, a, 0).Call(carrier, Op::kClose, a), Idle(60'010);
  t.At(90'000).Arrive(x), Run(90'010, 2), t.Read(carrier, x);
  const Sliced sliced = t.At(900'000).Slice();
  ASSERT_LT(sliced.hops.at(0).end, sliced.hops[0].calls.at(0).end);
  EXPECT_EQ(sliced.hops[0].calls[0].evidence, Evidence::kProven);
}

TEST_F(Tasks, ARequestThatAStoppedServerHasNotReadWaitsForThatStop) {
  const Id kept = t.Inbound(80);
  Run(10, 1), t.Receive(carrier, kept).Write(carrier, kept), Drain(kept), Idle(20);
  t.At(1000).Add({0, carrier, 0, 0, static_cast<int32_t>(Reason::kStopped), Type::kSwitchOut,
                  Op::kOther, static_cast<uint8_t>(Off::kThrottled)});
  const Sliced sliced = t.At(200'000).Arrive(kept).At(3'000'000).Slice();
  ASSERT_FALSE(sliced.open_hops.empty());
  EXPECT_EQ(Longest(sliced.open_hops.back()).kind, Kind::kThrottled);
  EXPECT_EQ(Longest(sliced.open_hops.back()).reason, Reason::kStopped);
}

TEST_F(Tasks, ALockThatWasFreeAfterAllDoesNotNameTheNextWait) {
  const Id mutex = t.Object(ObjectKind::kFutex);
  Run(10, 1), t.Receive(carrier, a), Step(kLockWait, 0, 0, mutex);
  Idle(20);
  t.At(5000), Step(kTimer, 1), Run(5001, 1), t.At(5005).Write(carrier, a);
  const Sliced sliced = t.Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kLock), 0);
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kSleep), 4980);
}

TEST_F(Tasks, AWorkerTakesTheRequestThatWakesItFromRestButNotOneThatFreesAConnection) {
  constexpr int kWorker = 9, kAtRest = 100, kInPool = 900;
  Run(10, 1), t.Receive(carrier, a), Step(kReady, kWorker, kAtRest);
  Run(20, kWorker);
  Run(30, 2), t.Receive(carrier, b), Step(kReady, kWorker, kInPool), t.Write(carrier, b);
  Run(40, kWorker), t.Write(carrier, x), t.At(50).Receive(carrier, x), Step(kReady, 1);
  Run(60, 1), t.At(65).Write(carrier, a);
  const Sliced sliced = t.Slice();
  ASSERT_EQ(Callees(sliced.hops.at(0)), std::vector<uint64_t>{x});
  EXPECT_EQ(sliced.hops[0].calls[0].evidence, Evidence::kInferred);
}

TEST_F(Tasks, AWorkerGoesOnFromAJobThatNobodyAwaitsToTheRequestThatItWakes) {
  constexpr int kWorker = 9, kAtRest = 100;
  Run(10, 2), t.Receive(carrier, b), Step(kReady, kWorker, kAtRest);
  Run(20, kWorker), t.Write(carrier, y).Receive(carrier, y), Step(kReady, 2);
  Run(30, 2), t.At(35).Write(carrier, b);
  Run(40, 1), t.Receive(carrier, a), Step(kReady, kWorker, kAtRest), t.At(45).Write(carrier, a);
  Run(50, kWorker), t.Write(carrier, x), Drain(x);
  Run(60, 2), t.Receive(carrier, b);
  Run(70, kWorker), t.Receive(carrier, x).At(75).Write(carrier, y).Receive(carrier, y);
  Step(kReady, 2);
  Run(80, 2), t.At(85).Write(carrier, b);
  const Sliced sliced = t.Slice();
  EXPECT_EQ(Callees(sliced.hops.at(1)), std::vector<uint64_t>{x});
  EXPECT_EQ(Callees(sliced.hops.at(2)), std::vector<uint64_t>{y});
}

// Request `a` starts a worker, which finds the jobs of both requests in its queue.
class SharedChild : public Tasks {
 protected:
  static constexpr int kWorker = 9;
  void SetUp() override {
    Run(10, 1), t.Receive(carrier, a), Start(kWorker);
    Run(20, 2), t.Receive(carrier, b);
    Run(30, kWorker);
  }
  void Ask(Nanos time, Id server) { t.At(time).Write(carrier, server).Receive(carrier, server); }
  Sliced Reply() {
    Run(100, 1), t.At(105).Write(carrier, a);
    Run(110, 2), t.At(115).Write(carrier, b);
    return t.Slice();
  }
};

TEST_F(SharedChild, ACallAfterItsOwnRequestsResultIsForWhomItWakesNext) {
  Ask(40, x), Step(kReady, 1);
  Ask(50, y), Step(kReady, 2);
  const Sliced sliced = Reply();
  EXPECT_EQ(Callees(sliced.hops.at(0)), std::vector<uint64_t>{x});
  ASSERT_EQ(Callees(sliced.hops.at(1)), std::vector<uint64_t>{y});
  EXPECT_EQ(sliced.hops[1].calls[0].evidence, Evidence::kInferred);
}

TEST_F(SharedChild, ACallBeforeThatIsAnothersIfItWakesThatOneAndCallsAgain) {
  Ask(40, y), Step(kReady, 2);
  Ask(50, x), Step(kReady, 1);
  const Sliced sliced = Reply();
  ASSERT_EQ(Callees(sliced.hops.at(0)), std::vector<uint64_t>{x});
  EXPECT_EQ(sliced.hops[0].calls[0].evidence, Evidence::kInferred);
  EXPECT_EQ(Callees(sliced.hops.at(1)), std::vector<uint64_t>{y});
}

TEST_F(SharedChild, AWakeThatMayOnlyFreeAConnectionLeavesTheCallButNotItsProof) {
  Ask(40, x), Step(kReady, 2), Step(kReady, 1);
  const Sliced sliced = Reply();
  ASSERT_EQ(Callees(sliced.hops.at(0)), std::vector<uint64_t>{x});
  EXPECT_EQ(sliced.hops[0].calls[0].evidence, Evidence::kInferred);
}

TEST_F(Tasks, AWorkerThatATimerWakesFromRestWorksForNoRequest) {
  constexpr int kWorker = 9, kAtRest = 100;
  Run(10, 1), t.Receive(carrier, a), Step(kReady, kWorker, kAtRest);
  Run(20, kWorker), Idle(25);
  t.At(30), Step(kTimer, kWorker, kAtRest);
  Run(40, kWorker), t.Write(carrier, x), t.At(50).Receive(carrier, x);
  Run(60, 1), t.At(65).Write(carrier, a);
  EXPECT_TRUE(t.Slice().hops.at(0).calls.empty());
}

TEST_F(Tasks, WaitingForACarrierIsBlamedOnWhatKeptIt) {
  Run(10, 1), t.Receive(carrier, a);
  Run(20, 5), Step(kReady, 1);
  t.At(3020).Off(carrier, Off::kThrottled).At(9020).On(carrier);
  Run(9020, 1), t.At(9025).Write(carrier, a);
  const Sliced sliced = t.Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_EQ(Spent(hop, Kind::kThrottled), 6000);
  EXPECT_EQ(Spent(hop, Kind::kRunqueue), 3000);
}

TEST_F(Tasks, AWaitForAnotherTaskIsTheQuotasOnlyIfThatKeepsTasksBehind) {
  const auto wait = [&](Nanos at, bool behind) {
    const auto throttle = [&](Nanos from) {
      t.At(at + from).Off(carrier, Off::kThrottled).At(at + from + 90'000).On(carrier);
    };
    Run(at, 1), t.Receive(carrier, a);
    Idle(at + 20), throttle(1000);
    Run(at + 92'000, behind ? 2 : 3), t.Receive(carrier, b), Step(kReady, 1), t.Write(carrier, b);
    if (behind) throttle(100'000), throttle(200'000);
    Run(at + (behind ? 290'010 : 92'010), 1), t.Write(carrier, a);
  };
  wait(10, true), wait(300'000, false);
  const Sliced sliced = t.Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kThrottled), 270'000);
  EXPECT_EQ(Spent(sliced.hops.at(2), Kind::kThrottled), 0);
}

TEST_F(Tasks, APauseOfAllTasksIsAGarbageCollection) {
  Run(10, 1), t.Receive(carrier, a);
  Run(20, 5), Step(kPause), t.At(8020), Step(kResume);
  Run(8025, 1), t.At(8030).Write(carrier, a);
  const Sliced sliced = t.Slice();
  const Segment& pause = Longest(sliced.hops.at(0));
  EXPECT_EQ(pause.reason, Reason::kGarbageCollection);
  EXPECT_EQ(pause.duration / kUnit, 8000);
}

TEST_F(Tasks, APauseThatATaskAskedForIsItsOwnEvenIfAnotherFollows) {
  const Id stack = t.Stack("main.dumpAll\n");
  Run(10, 1), t.Receive(carrier, a);
  Run(20, 5), Step(kPause, 0, 0, stack), Step(kPause), t.At(8020), Step(kResume);
  t.At(8021), Step(kPause), t.At(8521), Step(kResume);
  Run(8525, 1), t.At(8530).Write(carrier, a);
  const Sliced sliced = t.Slice();
  const Hop& hop = sliced.hops.at(0);
  const Segment& pause = Longest(hop);
  EXPECT_EQ(pause.reason, Reason::kAllTasksStopped);
  EXPECT_EQ(pause.duration / kUnit, 8000);
  EXPECT_EQ(hop.stacks.at(pause.holder_stack), "main.dumpAll\n");
  EXPECT_EQ(Spent(hop, Kind::kWait), 8500);
}

TEST_F(Tasks, OnceStepsEndNothingIsGivenToTheLastTask) {
  Run(10, 1), t.Receive(carrier, a), Step(kUnwatched);
  t.At(20).Receive(carrier, b).Write(carrier, x).At(30).Receive(carrier, x).Write(carrier, b);
  t.At(40).Write(carrier, a);
  const Sliced sliced = t.Slice();
  EXPECT_TRUE(sliced.hops.at(0).calls.empty());
  EXPECT_EQ(Callees(sliced.hops.at(1)), std::vector<uint64_t>{x});
}

// Events may be lost, and a program may do anything. SliceBatches checks the ledger and
// checkpoints.
TEST_F(Tasks, StepsInAnyOrderLoseNoEvent) {
  const Id mutex = t.Object(ObjectKind::kFutex);
  const std::array carriers = {carrier, t.Thread("second"), t.Thread("third")};
  const std::array sockets = {a, b, x, y};
  for (uint64_t i = 0, time = 1; i < 60'000; ++i) {
    uint64_t bits = Mix(Mix(i));
    const auto draw = [&](uint64_t count) { return std::exchange(bits, bits / count) % count; };
    const Id thread = carriers[draw(3)], socket = sockets[draw(4)];
    const auto handle = static_cast<uint32_t>(draw(6));
    t.At(static_cast<Nanos>(time += draw(50) == 0 ? 3000 : draw(8)));
    const uint64_t what = draw(32);
    const auto step = static_cast<uint8_t>(what < 6 ? 0 : draw(draw(100) == 0 ? 17 : 14));
    if (what < 20) {
      const auto value = static_cast<int32_t>(handle + draw(10) / 9);
      t.Add({0, thread, mutex, handle, value, Type::kTask, Op::kOther, step});
    } else if (what < 23) {
      t.Receive(thread, socket);
    } else if (what < 26) {
      t.Write(thread, socket);
    } else if (what < 28) {
      t.Call(thread, Op::kRead, socket, -EAGAIN);
    } else if (what < 30) {
      t.Off(thread, static_cast<Off>(draw(4)));
    } else {
      what == 30 ? t.On(thread) : t.Poll(thread);
    }
  }
  const Sliced sliced = t.Slice();
  EXPECT_GT(sliced.hops.size(), 1000);
}

}  // namespace
}  // namespace stitch
