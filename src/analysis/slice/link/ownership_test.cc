#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

TEST(Ownership, AThreadPerConnectionProvesItsCalls) {
  Trace trace;
  const Id thread = trace.Thread("worker");
  const Id client = trace.Inbound();
  const Id database = trace.Outbound();
  for (const Nanos base : {0, 1000}) {
    trace.At(base).Block(thread, Op::kRead, client);
    trace.At(base + 100).Arrive(client).Wake(thread).At(base + 110).On(thread).Exit(thread, 100);
    trace.At(base + 130).Write(thread, database).Block(thread, Op::kRead, database);
    trace.At(base + 330).Arrive(database).Wake(thread).At(base + 335).On(thread).Exit(thread, 100);
    trace.At(base + 350).Write(thread, client);
  }
  const Sliced sliced = trace.Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  const Hop& hop = sliced.hops[1];
  EXPECT_EQ(hop.link.position, 100);
  EXPECT_EQ(hop.start, kOrigin + 1100 * kUnit);
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 200);
  EXPECT_EQ(Spent(hop, Kind::kRunqueue), 15);
  EXPECT_EQ(Spent(hop, Kind::kCpu), 35);
  ASSERT_EQ(hop.calls.size(), 1);
  EXPECT_EQ(hop.calls[0].link.position, 100);
  EXPECT_EQ(hop.calls[0].evidence, Evidence::kProven);
}

// A thread that takes two requests, and two servers to call for them.
struct TwoRequests : testing::Test {
  void ExpectEachHasItsCall(Evidence evidence) {
    ASSERT_EQ(sliced.hops.size(), 2);
    EXPECT_EQ(Callees(sliced.hops[0]), std::vector<uint64_t>{for_a});
    EXPECT_EQ(Callees(sliced.hops[1]), std::vector<uint64_t>{for_b});
    for (const Call& call : sliced.hops[1].calls) EXPECT_EQ(call.evidence, evidence);
  }

  // Requests with one call each come to a loop until `end`. At that last one it also calls `probe`.
  void ServeOneAtATime(Nanos end, Id probe = 0) {
    for (Nanos time = 10; time <= end; time += 10) {
      trace.At(time).Poll(front).Receive(front, a).Write(front, for_a);
      if (time == end && probe != 0) trace.Write(front, probe).Poll(front).Receive(front, probe);
      trace.At(time + 5).Poll(front).Receive(front, for_a).Write(front, a);
    }
  }

  Trace trace;
  const Id front = trace.Thread("front");
  const Id worker = trace.Thread("worker");
  const Id a = trace.Inbound();
  const Id b = trace.Inbound();
  const Id for_a = trace.Outbound();
  const Id for_b = trace.Outbound();
  const Id queue = trace.Object(ObjectKind::kFutex);
  Sliced sliced{{}};
};

TEST_F(TwoRequests, TheReplyOverrulesTheWake) {
  const Id other = trace.Thread("other");
  trace.Await(worker, queue).Await(other, queue);
  trace.At(10).Receive(front, a).Signal(front, queue, worker);
  trace.At(20).Receive(front, b).Signal(front, queue, other).Block(front, Op::kPoll);
  trace.At(30).Write(worker, for_b).At(31).Write(other, for_a);
  trace.At(50).Receive(worker, for_b).Write(worker, b);
  trace.At(60).Receive(other, for_a).Write(other, a);
  sliced = trace.Slice();
  ExpectEachHasItsCall(Evidence::kInferred);
}

TEST_F(TwoRequests, ASaturatedPoolQueuesBehindItsWorker) {
  trace.Await(worker, queue);
  trace.At(10).Receive(front, a).Signal(front, queue, worker);
  trace.At(20).Receive(front, b).Block(front, Op::kPoll);
  trace.At(30).Write(worker, for_a).Block(worker, Op::kRead, for_a);
  trace.At(500).Arrive(for_a).Unblock(worker, 100).At(510).Write(worker, a);
  trace.At(530).Write(worker, for_b).Block(worker, Op::kRead, for_b);
  trace.At(600).Arrive(for_b).Unblock(worker, 100).At(610).Write(worker, b);
  sliced = trace.Slice();
  ExpectEachHasItsCall(Evidence::kInferred);
  EXPECT_EQ(Spent(sliced.hops[1], Kind::kQueue, "worker"), 490);
  EXPECT_EQ(Longest(sliced.hops[1]).doing, Kind::kNetwork);
  EXPECT_EQ(Spent(sliced.hops[1], Kind::kCpu), 30);
}

// A worker that has served a request before, and is woken for the next two.
struct IdleWorker : TwoRequests {
  IdleWorker() {
    const Id earlier = trace.Inbound();
    trace.Receive(front, earlier).Write(worker, earlier).Await(worker, queue);
    trace.At(10).Receive(front, a).Signal(front, queue, worker);
    trace.At(11).Receive(front, b).Block(front, Op::kPoll);
    trace.At(20).Write(worker, for_a).Receive(worker, for_a);
  }
  void Slice() {
    sliced = trace.Slice();
    sliced.hops.erase(sliced.hops.begin());
  }
};

TEST_F(IdleWorker, ProvesItsFirstJob) {
  trace.At(30).Write(worker, a).Write(worker, for_b).Receive(worker, for_b).Write(worker, b);
  Slice();
  EXPECT_EQ(sliced.hops.at(0).calls.at(0).evidence, Evidence::kProven);
  ExpectEachHasItsCall(Evidence::kInferred);
}

TEST_F(IdleWorker, ProvesNothingIfItRepliesToTwoAtOnce) {
  trace.At(30).Write(worker, for_b).Receive(worker, for_b).Write(worker, a).Write(worker, b);
  Slice();
  EXPECT_EQ(sliced.hops.at(0).calls.at(1).evidence, Evidence::kInferred);
}

TEST_F(IdleWorker, ProvesNothingIfItMayHaveDroppedARequest) {
  trace.At(25).Unblock(front).Call(front, Op::kClose, a);
  trace.At(30).Write(worker, for_b).Receive(worker, for_b).Write(worker, b);
  Slice();
  EXPECT_EQ(sliced.hops.back().calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(IdleWorker, EndsAJobByClosingItsConnection) {
  trace.At(25).Call(worker, Op::kClose, a);
  trace.At(30).Write(worker, for_b).Receive(worker, for_b).Write(worker, b);
  Slice();
  ExpectEachHasItsCall(Evidence::kInferred);
  EXPECT_EQ(sliced.hops[0].flags, kHopNoReply);
}

TEST_F(TwoRequests, AFutureClaimsAllTheCallsOfItsTask) {
  const Id second = trace.Thread("second");
  const Id future_a = trace.Object(ObjectKind::kFutex);
  const Id future_b = trace.Object(ObjectKind::kFutex);
  const auto task = [&](Nanos time, Id socket, Id future, Id owner, Id client) {
    trace.At(time).Write(worker, socket).Receive(worker, socket);
    trace.At(time + 1).Write(worker, socket).Receive(worker, socket);
    trace.At(time + 2).Signal(worker, future, owner).Write(owner, client);
  };
  trace.Await(worker, queue).Receive(front, a).Signal(front, queue, worker).Await(front, future_a);
  task(5, for_a, future_a, front, a);
  trace.At(10).Receive(front, a).Await(front, future_a);
  trace.At(11).Receive(second, b).Await(second, future_b);
  task(20, for_b, future_b, second, b);
  task(30, for_a, future_a, front, a);
  sliced = trace.Slice();
  EXPECT_EQ(Callees(sliced.hops.at(1)), std::vector<uint64_t>(2, for_a));
  EXPECT_EQ(Callees(sliced.hops.at(2)), std::vector<uint64_t>(2, for_b));
}

TEST_F(TwoRequests, AWorkerHandsItsRepliesBack) {
  const Id done = trace.Object(ObjectKind::kEventFd);
  trace.Read(front, done, 8).Await(worker, queue);
  trace.At(10).Receive(front, a).Signal(front, queue, worker);
  trace.At(20).Receive(front, b).Poll(front);
  trace.At(30).Write(worker, for_a).At(50).Receive(worker, for_a).At(55).Write(worker, done, 8);
  trace.At(60).Write(worker, for_b);
  trace.At(65).Poll(front).Read(front, done, 8).Write(front, a).Poll(front);
  trace.At(90).Receive(worker, for_b).At(95).Write(worker, done, 8);
  trace.At(100).Poll(front).Read(front, done, 8).Write(front, b);
  sliced = trace.Slice();
  ExpectEachHasItsCall(Evidence::kInferred);
  EXPECT_EQ(sliced.hops[1].workers, 2);
}

TEST_F(TwoRequests, AResultThatIsSeenAfterItsReplyDoesNotGoToTheNext) {
  const Id done = trace.Object(ObjectKind::kEventFd);
  trace.Read(front, done, 8).Await(worker, queue);
  trace.At(10).Receive(front, a).Signal(front, queue, worker);
  trace.At(20).Receive(front, b).Poll(front);
  trace.At(30).Write(worker, for_a).At(50).Receive(worker, for_a).At(52).Write(front, a);
  trace.At(55).Write(worker, done, 8).At(60).Write(worker, for_b);
  trace.At(65).Poll(front).Read(front, done, 8).Block(front, Op::kPoll);
  trace.At(90).Receive(worker, for_b).At(95).Write(worker, done, 8);
  trace.At(100).Unblock(front).Read(front, done, 8).Write(front, b);
  sliced = trace.Slice();
  EXPECT_EQ(Callees(sliced.hops.at(1)), std::vector<uint64_t>{for_b});
}

TEST_F(TwoRequests, ALoopThatReadsABatchForwardsItInOrder) {
  trace.At(10).Poll(front).Receive(front, a).At(12).Receive(front, b);
  trace.At(14).Write(front, for_a).At(16).Write(front, for_b).Block(front, Op::kPoll);
  trace.At(50).Unblock(front).Receive(front, for_b).At(52).Receive(front, for_a);
  trace.At(54).Write(front, b).At(56).Write(front, a);
  sliced = trace.Slice();
  ExpectEachHasItsCall(Evidence::kInferred);
}

TEST_F(TwoRequests, TheReplyThatFollowsAnAnswerMendsAWrongOrder) {
  trace.At(10).Poll(front).Receive(front, a).At(12).Receive(front, b);
  trace.At(14).Write(front, for_b).At(16).Write(front, for_a).Block(front, Op::kPoll);
  trace.At(50).Unblock(front).Receive(front, for_b).At(52).Write(front, b).Block(front, Op::kPoll);
  trace.At(90).Unblock(front).Receive(front, for_a).At(92).Write(front, a);
  sliced = trace.Slice();
  ExpectEachHasItsCall(Evidence::kInferred);
  EXPECT_EQ(Spent(sliced.hops[0], Kind::kNetwork), 74);
}

TEST_F(TwoRequests, AWaitingRequestGetsTheConnectionThatAnotherFrees) {
  // A request by itself shows that one call is all that this process makes.
  trace.At(1)
      .Receive(front, a)
      .Write(front, for_a)
      .Poll(front)
      .Receive(front, for_a)
      .Write(front, a);
  trace.At(10).Poll(front).Receive(front, a).Write(front, for_a).Poll(front);
  trace.At(20).Receive(front, b).Block(front, Op::kPoll);
  trace.At(500).Unblock(front).Receive(front, for_a).At(502).Write(front, for_a);
  trace.At(504).Write(front, a).Block(front, Op::kPoll);
  trace.At(900).Unblock(front).Receive(front, for_a).At(902).Write(front, b);
  sliced = trace.Slice();
  ASSERT_EQ(sliced.hops.size(), 3);
  ASSERT_EQ(sliced.hops[1].calls.size(), 1);
  ASSERT_EQ(sliced.hops[2].calls.size(), 1);
  EXPECT_EQ(sliced.hops[2].calls[0].link.position, 200);
  EXPECT_GE(Spent(sliced.hops[2], Kind::kWait), 480);
}

TEST_F(TwoRequests, ALoopThatActsTwoPollsLaterIsFollowed) {
  const auto later = [&](Id socket) { trace.Poll(front).Poll(front).Write(front, socket); };
  for (Nanos time = 0; time < 80; time += 10) {
    trace.At(time).Poll(front).Receive(front, a).At(time + 1);
    later(for_a);
    trace.At(time + 2).Poll(front).Receive(front, for_a).At(time + 3);
    later(a);
  }
  trace.At(100).Poll(front).Receive(front, a).At(101).Poll(front).Poll(front).Receive(front, b);
  trace.At(102).Write(front, for_a);
  later(for_b);
  trace.At(110).Poll(front).Receive(front, for_b).Poll(front).Poll(front).Receive(front, for_a);
  trace.At(111).Write(front, b);
  later(a);
  sliced = trace.Slice();
  sliced.hops.erase(sliced.hops.begin(), sliced.hops.begin() + 8);
  ExpectEachHasItsCall(Evidence::kInferred);
}

TEST_F(TwoRequests, ALoopsHealthCheckIsNeverProven) {
  const Id probe = trace.Outbound();
  trace.At(1).Receive(front, a).Receive(front, b).Write(front, a).Write(front, b);
  ServeOneAtATime(200, probe);
  sliced = trace.Slice();
  EXPECT_EQ(sliced.hops.end()[-2].calls.at(0).evidence, Evidence::kProven);
  EXPECT_EQ(sliced.hops.back().calls.at(1).evidence, Evidence::kInferred);
}

TEST_F(TwoRequests, ALoopStillProvesAfterItsFirstOverlapHasComeLate) {
  ServeOneAtATime(40'000);
  trace.At(50'000).Poll(front).Receive(front, a).Receive(front, b).Write(front, a).Write(front, b);
  trace.At(60'000).Poll(front).Receive(front, a).Write(front, for_a);
  sliced = trace.At(60'005).Poll(front).Receive(front, for_a).Write(front, a).Slice();
  EXPECT_EQ(sliced.hops.back().calls.at(0).evidence, Evidence::kProven);
}

TEST_F(TwoRequests, ATimersCallIsForNoRequest) {
  trace.At(10).Poll(front).Receive(front, a).Write(front, for_a);
  trace.At(11).Receive(front, b).Write(front, for_b).Block(front, Op::kPoll);
  const Id probe = trace.Outbound();
  trace.At(50).Unblock(front, 0).Write(front, probe).Poll(front).Receive(front, probe);
  trace.At(60).Poll(front).Receive(front, for_b).Write(front, b);
  trace.At(70).Poll(front).Receive(front, for_a).Write(front, a);
  sliced = trace.Slice();
  ExpectEachHasItsCall(Evidence::kInferred);
}

TEST_F(TwoRequests, ATimersWriteBehindAnUnansweredCallIsNeverProven) {
  trace.At(10).Poll(front).Receive(front, a).Write(front, for_a).Block(front, Op::kPoll);
  trace.At(50).Unblock(front, 0).Write(front, for_a).Block(front, Op::kPoll);
  trace.At(70).Unblock(front).Receive(front, for_a).Write(front, a);
  EXPECT_EQ(trace.Slice().hops.at(0).calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(TwoRequests, ACallThatAWorkersTimerMakesIsNeverProven) {
  trace.At(10).Receive(front, a).Block(worker, Op::kPoll);
  trace.At(50).Unblock(worker, 0).Write(worker, for_b).At(60).Receive(worker, for_b);
  trace.At(70).Write(worker, a);
  EXPECT_EQ(trace.Slice().hops.at(0).calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(TwoRequests, AQuietLoopWithATimerProvesOnlyItsUsualCalls) {
  const Id probe = trace.Outbound();
  trace.At(0).Block(front, Op::kPoll).At(5).Unblock(front, 0).Write(front, probe);
  trace.At(6).Poll(front).Receive(front, probe);
  ServeOneAtATime(200, probe);
  sliced = trace.Slice();
  EXPECT_EQ(sliced.hops.end()[-2].calls.at(0).evidence, Evidence::kProven);
  EXPECT_EQ(sliced.hops.back().calls.at(0).evidence, Evidence::kInferred);
  EXPECT_EQ(Callees(sliced.hops.back()), std::vector<uint64_t>{for_a});
}

TEST_F(TwoRequests, WorkThatMovesBetweenThreadsIsDealtByOrder) {
  for (Nanos time = 0; time < 40; time += 10) {
    trace.At(time).Receive(time % 20 == 0 ? front : worker, a).Write(front, for_a);
    trace.At(time + 5).Receive(worker, for_a).Write(worker, a);
  }
  trace.At(100).Receive(front, a).At(101).Receive(front, b).Poll(front);
  trace.At(102).Write(worker, for_a).At(103).Write(worker, for_b);
  trace.At(110)
      .Receive(front, for_b)
      .Write(worker, b)
      .At(120)
      .Receive(front, for_a)
      .Write(front, a);
  sliced = trace.Slice();
  sliced.hops.erase(sliced.hops.begin(), sliced.hops.begin() + 4);
  ExpectEachHasItsCall(Evidence::kInferred);
}

TEST_F(TwoRequests, ADeepQueueIsSampledInProportion) {
  trace.At(0).Arrive(a);
  for (Nanos time = 0; time < 970'000; time += 97) {
    trace.At(time).Block(front, Op::kSync).At(time + 73).Unblock(front, 0);
  }
  sliced = trace.At(970'000).Read(front, a).Write(front, a).Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_EQ(Spent(hop, Kind::kQueue, "front"), 970'000);
  EXPECT_EQ(Longest(hop).doing, Kind::kDisk);
  EXPECT_LT(std::abs(Longest(hop).duration / kUnit - 730'000), 50'000);
}

TEST_F(TwoRequests, AHangKeepsNeitherHistoryNorBackgroundCallsWithoutLimit) {
  trace.At(0).Receive(front, a).Lock(front, queue);
  for (Nanos time = 10; time < 12'000'000; time += 150) {
    trace.At(time).Write(worker, for_b).Block(worker, Op::kRead, for_b);
    trace.At(time + 50).Arrive(for_b).Unblock(worker, 100);
  }
  trace.Signal(worker, queue, front).Write(front, a);
  Slicer slicer(0);
  std::vector<SlicedWindow> out;
  for (const std::string& batch : trace.Encode()) {
    slicer.Push(batch, out);
    EXPECT_LT(slicer.MemoryBytes(), 4 << 20);
  }
  sliced = Sliced(out);
  EXPECT_EQ(sliced.hops.at(0).flags, 0);
  EXPECT_GT(Spent(sliced.hops[0], Kind::kLock, "worker"), 11'900'000);
}

TEST_F(TwoRequests, ASlowCommandQueuesWhatArrivesMeanwhile) {
  trace.At(10).Poll(front).Receive(front, a).At(100).Arrive(b);
  trace.At(50'000).Write(front, a).Poll(front).Read(front, b).At(50'010).Write(front, b);
  sliced = trace.Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_EQ(Spent(sliced.hops[0], Kind::kCpu), 49'990);
  EXPECT_EQ(Spent(sliced.hops[1], Kind::kQueue, "front"), 49'900);
  EXPECT_EQ(Longest(sliced.hops[1]).doing, Kind::kCpu);
}

TEST_F(TwoRequests, OnlyTheSlowestOfParallelCallsIsOnThePath) {
  trace.At(10).Receive(front, a).At(20).Write(front, for_a).At(30).Write(front, for_b);
  trace.Block(front, Op::kPoll).At(100).Arrive(for_b).Unblock(front).Read(front, for_b);
  trace.At(110).Block(front, Op::kPoll).At(400).Arrive(for_a).Unblock(front).Read(front, for_a);
  sliced = trace.At(410).Write(front, a).Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  EXPECT_EQ(sliced.hops[0].calls.size(), 2);
  EXPECT_EQ(Longest(sliced.hops[0]).call, 0);
  EXPECT_EQ(Spent(sliced.hops[0], Kind::kNetwork), 380);
}

TEST_F(TwoRequests, AHelperMakesACallForTheThreadThatAwaitsIt) {
  const Id future = trace.Object(ObjectKind::kFutex);
  trace.Await(worker, queue).At(10).Receive(front, a).Signal(front, queue, worker);
  trace.Await(front, future).At(20).Write(worker, for_a).Block(worker, Op::kRead, for_a);
  trace.At(300).Arrive(for_a).Unblock(worker, 100).At(310).Signal(worker, future, front);
  sliced = trace.At(320).Write(front, a).Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  EXPECT_EQ(Callees(sliced.hops[0]), std::vector<uint64_t>{for_a});
  EXPECT_EQ(Spent(sliced.hops[0], Kind::kNetwork), 280);
}

TEST_F(TwoRequests, AChildProcessWorksForItsParentsRequest) {
  const Id child = trace.Thread("child", 2);
  const Id output = trace.Object(ObjectKind::kPipe);
  trace.At(10).Receive(front, a).Add({.thread = front, .object = child, .type = Type::kFork});
  trace.Block(front, Op::kRead, output).At(20).Block(child, Op::kSync);
  trace.At(900).Unblock(child, 0).Enter(child, Op::kWrite, output).Wake(front, child);
  trace.Exit(child, 5).Add({.thread = child, .type = Type::kEnd}).On(front).Exit(front, 5);
  sliced = trace.At(910).Write(front, a).Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  const Hop& hop = sliced.hops[0];
  EXPECT_EQ(Spent(hop, Kind::kDisk), 880);
  EXPECT_EQ(hop.actors[Longest(hop).actor].name, "child");
}

TEST_F(TwoRequests, ALoadGeneratorBesideTheServerMakesNoCalls) {
  const Id load = trace.Thread("load", 2);
  trace.At(10).Receive(front, a).At(20).Write(load, for_a).At(2'000'000).Write(front, a);
  sliced = trace.Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  EXPECT_TRUE(sliced.hops[0].calls.empty());
  EXPECT_TRUE(sliced.open_calls.empty());
}

TEST_F(TwoRequests, ABackgroundThreadThatARequestWokeIsNotOnItsPath) {
  trace.Await(worker, queue).At(10).Receive(front, a).Signal(front, queue, worker).Poll(front);
  trace.At(20).Await(worker, queue).At(50'010).Poll(front).Receive(front, b).Write(front, b);
  sliced = trace.Write(front, a).Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kWait), 0);
}

TEST_F(TwoRequests, AConnectionThatWasOpenedAheadCarriesTheRequestsCall) {
  trace.At(10).Receive(worker, a).Write(worker, for_a).At(20).Call(front, Op::kConnect, for_b);
  trace.At(30).Receive(front, b).At(40).Write(front, for_b).Receive(front, for_b).Write(front, b);
  sliced = trace.At(50).Receive(worker, for_a).Write(worker, a).Slice();
  ExpectEachHasItsCall(Evidence::kProven);
}

// The wake may be that of an interpreter's lock.
TEST_F(TwoRequests, ConnectionsOfANewThreadThatAnotherRequestWokeCarryItsOwnCalls) {
  const std::vector<uint64_t> pool = {for_b, trace.Outbound()};
  trace.Await(front, queue).At(10).Receive(worker, a).Signal(worker, queue, front).At(20);
  for (const Id server : pool) trace.Call(front, Op::kConnect, server);
  for (Nanos time = 30; const Id server : pool) {
    trace.At(time += 10).Receive(front, b).Write(front, server).Block(front, Op::kRead, server);
    trace.At(time += 10).Arrive(server).Unblock(front, 100).Write(front, b);
  }
  sliced = trace.At(100).Write(worker, for_a).Receive(worker, for_a).Write(worker, a).Slice();
  std::ranges::sort(sliced.hops, {}, &Hop::start);
  ASSERT_EQ(sliced.hops.size(), 3);
  EXPECT_EQ(Callees(sliced.hops[0]), std::vector<uint64_t>{for_a});
  for (const size_t i : {0, 1}) {
    ASSERT_EQ(Callees(sliced.hops[1 + i]), std::vector{pool[i]});
    EXPECT_EQ(sliced.hops[1 + i].calls[0].evidence, Evidence::kProven);
  }
}

TEST_F(TwoRequests, AWakeByAWorkerWithACallOutProvesNothing) {
  const Id dispatcher = trace.Thread("dispatcher");
  const Id own = trace.Object(ObjectKind::kFutex);
  trace.Await(worker, queue).At(10).Receive(front, a).Await(front, own);
  trace.At(20).Receive(dispatcher, b).Poll(dispatcher).Signal(dispatcher, queue, worker);
  trace.At(30).Write(worker, for_b).Signal(worker, own, front).At(40).Receive(worker, for_b);
  sliced = trace.At(50).Write(front, a).Slice();
  EXPECT_EQ(sliced.hops.at(0).calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(TwoRequests, AWorkerMayGoFromARequestThatItReadToOneThatWasQueued) {
  trace.At(10).Receive(worker, a).Write(worker, for_a).At(20).Receive(front, b).Poll(front);
  trace.At(30).Receive(worker, for_a).Write(worker, a);
  sliced = trace.At(40).Write(worker, for_b).Receive(worker, for_b).Write(worker, b).Slice();
  ExpectEachHasItsCall(Evidence::kInferred);
}

TEST_F(TwoRequests, WorkersThatWereNotSeenToBeginAreInTheOrderOfTheirCalls) {
  const Id other = trace.Thread("other");
  const Id done = trace.Object(ObjectKind::kPipe);
  trace.Write(front, done, 1).Read(front, done, 1).Receive(front, a).Write(front, a);
  trace.At(10).Call(other, Op::kFutexWait, queue).At(5000).Call(worker, Op::kFutexWait, queue);
  trace.At(9000).Poll(front).Receive(front, a).At(9010).Receive(front, b).Poll(front);
  trace.At(9100).Write(worker, for_a).At(9110).Write(other, for_b);
  trace.At(9200).Receive(worker, for_a).Receive(other, for_b);
  trace.At(9210).Write(worker, done, 1).At(9220).Write(other, done, 1);
  sliced = trace.Poll(front).Read(front, done, 2).Write(front, a).Write(front, b).Slice();
  sliced.hops.erase(sliced.hops.begin());
  ExpectEachHasItsCall(Evidence::kInferred);
}

// Two workers that hand their results back through a pipe. The second request's is done first.
struct HandedBack : TwoRequests {
  HandedBack() {
    trace.Write(front, done, 1).Read(front, done, 1);
    trace.Await(worker, queue).Await(other, queue);
    trace.At(10).Receive(front, a).Signal(front, queue, other);
    trace.At(20).Receive(front, b).At(90).Signal(front, queue, worker).Poll(front);
    trace.At(100).Write(worker, for_a).Write(other, for_b);
    trace.At(110).Receive(other, for_b).Write(other, done, 8);
  }

  const Id other = trace.Thread("other");
  const Id done = trace.Object(ObjectKind::kPipe);
};

TEST_F(HandedBack, KeepsItsOrderIfTheFirstReplyCameBeforeTheOtherAnswer) {
  trace.At(112).Poll(front).Read(front, done, 8).Write(front, b);
  trace.At(114).Receive(worker, for_a).Write(worker, done, 8);
  sliced = trace.Poll(front).Read(front, done, 8).Write(front, a).Slice();
  ExpectEachHasItsCall(Evidence::kInferred);
}

TEST_F(TwoRequests, ARelayDoesNotTakeAResultThatIsStillBeingWritten) {
  const Id second = trace.Thread("second");
  const Id relay = trace.Thread("relay");
  const Id first_child = trace.Thread("child", 2);
  const Id second_child = trace.Thread("child", 3);
  const Id tasks = trace.Object(ObjectKind::kPipe);
  const Id results = trace.Object(ObjectKind::kPipe);
  const Id future_b = trace.Object(ObjectKind::kFutex);
  trace.Write(relay, tasks).Write(relay, tasks).Read(first_child, tasks).Read(second_child, tasks);
  trace.At(10)
      .Receive(front, a)
      .Await(front, queue)
      .At(11)
      .Receive(second, b)
      .Await(second, future_b);
  trace.At(20).Write(first_child, for_a).At(21).Write(second_child, for_b);
  trace.At(30).Receive(first_child, for_a).Receive(second_child, for_b);
  trace.Write(first_child, results)
      .Read(relay, results, 4)
      .Enter(second_child, Op::kWrite, results);
  trace.Read(relay, results, 96)
      .Exit(second_child, 100)
      .Signal(relay, queue, front)
      .Write(front, a);
  trace.At(40).Read(relay, results).Signal(relay, future_b, second).Write(second, b);
  sliced = trace.Slice();
  ExpectEachHasItsCall(Evidence::kInferred);
}

// A loop that has served requests one at a time, each with one call.
struct QuietLoop : TwoRequests {
  // The last request is read `after` its poll began, in a turn with `ready` descriptors.
  Evidence EvidenceOfCall(int32_t timeout_ms, Nanos after, int32_t ready, Id also_read = 0) {
    ServeOneAtATime(200);
    trace.At(300).Block(front, Op::kPoll, 0, timeout_ms, timeout_ms < 0 ? 0 : kTimed);
    trace.At(300 + after).Unblock(front, ready);
    if (also_read != 0) trace.Read(front, also_read, 8);
    trace.Receive(front, a).Write(front, for_a).Poll(front).Receive(front, for_a).Write(front, a);
    return trace.Slice().hops.back().calls.at(0).evidence;
  }
};

TEST_F(QuietLoop, ProvesACallBeforeItsNextTimer) {
  EXPECT_EQ(EvidenceOfCall(64, 40'000, 1), Evidence::kProven);
}

TEST_F(QuietLoop, GivesBackItsTimersCallIfTheReplyDoesNotFollowTheAnswer) {
  trace.At(0).Call(front, Op::kPoll).Write(front, for_a).Poll(front).Receive(front, for_a);
  ServeOneAtATime(200);
  trace.At(300).Enter(front, Op::kPoll, 0, 1, kTimed).Exit(front, 1).Receive(front, a);
  trace.Write(front, for_a).At(310).Poll(front).Receive(front, for_a);
  sliced = trace.At(2000).Call(front, Op::kPoll).Write(front, a).Slice();
  EXPECT_TRUE(sliced.hops.back().calls.empty());
}

TEST_F(QuietLoop, ProvesACallIfItHasNoTimer) {
  EXPECT_EQ(EvidenceOfCall(-1, 400'000, 1), Evidence::kProven);
}

TEST_F(QuietLoop, ProvesNoCallOnceATimerMayBeDue) {
  EXPECT_EQ(EvidenceOfCall(64, 60'000, 1), Evidence::kInferred);
}

TEST_F(QuietLoop, ProvesNoCallIfSomethingElseWasReady) {
  EXPECT_EQ(EvidenceOfCall(-1, 10, 2), Evidence::kInferred);
}

TEST_F(QuietLoop, ProvesNoCallAfterReadingATimersDescriptor) {
  EXPECT_EQ(EvidenceOfCall(-1, 10, 1, trace.Object(ObjectKind::kOther)), Evidence::kInferred);
}

}  // namespace
}  // namespace stitch
