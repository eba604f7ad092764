// Waits that only the calls around them explain.
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr uint16_t kDatabase = 5432;
constexpr uint16_t kPartner = 443;

// Three workers have a call out on one connection each, and a fourth sleeps with its request.
struct Connections : testing::Test {
  Connections() {
    for (size_t i = 0; i < workers.size(); ++i) {
      workers[i] = trace.Thread("worker");
      clients[i] = trace.Inbound();
      trace.At(10 + i).Receive(workers[i], clients[i]);
      if (i == pool.size()) break;
      pool[i] = trace.Outbound(kDatabase);
      trace.At(20 + i).Write(workers[i], pool[i]).Block(workers[i], Op::kRead, pool[i]);
    }
    trace.At(30).Await(workers[3], word);
  }
  Trace& Answer(size_t i, Nanos time) {
    return trace.At(time).Arrive(pool[i]).Unblock(workers[i], 100);
  }
  // The first worker has had its answer by then, and lets the fourth go on.
  Sliced HandOver() {
    trace.At(9'010).Signal(workers[0], word, workers[3]).Write(workers[0], clients[0]);
    trace.At(9'020).Write(workers[3], pool[0]).At(9'100).Receive(workers[3], pool[0]);
    return trace.At(9'200).Write(workers[3], clients[3]).Slice();
  }

  Trace trace;
  const Id word = trace.Object(ObjectKind::kFutex);
  std::array<Id, 4> workers{}, clients{};
  std::array<Id, 3> pool{};
};

TEST_F(Connections, AWaitForOneIsAQueueIfAllAreInUse) {
  Answer(0, 9'000);
  const Sliced sliced = HandOver();
  const Hop& hop = sliced.hops.back();
  EXPECT_NEAR(Spent(hop, Kind::kQueue), 8'980, 10);
  EXPECT_EQ(hop.queued.places, 3);
  EXPECT_EQ(hop.queued.server.value_or(Endpoint()).port, kDatabase);
}

TEST_F(Connections, AWaitIsNoQueueIfAConnectionIsFree) {
  Answer(1, 100).Write(workers[1], clients[1]);
  Answer(0, 9'000);
  const Sliced sliced = HandOver();
  EXPECT_EQ(Spent(sliced.hops.back(), Kind::kQueue), 0);
  EXPECT_EQ(sliced.hops.back().queued, Queued());
}

TEST_F(Connections, OneIsInUseWhileItsUserCallsElsewhere) {
  for (const size_t i : {1, 2}) Answer(i, 100).Write(workers[i], trace.Outbound(kPartner));
  Answer(0, 9'000);
  EXPECT_EQ(HandOver().hops.back().queued.places, 3);
}

TEST(Pool, OfALoopIsAQueueWhoeverItsCallsAreTakenFor) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  std::array<Id, 9> clients{};
  std::array<Id, 3> pool{};
  for (size_t i = 0; i < clients.size(); ++i) {
    trace.At(100 + 100 * i).Poll(loop).Receive(loop, clients[i] = trace.Inbound());
    if (i < pool.size()) trace.Write(loop, pool[i] = trace.Outbound(kDatabase));
  }
  for (size_t i = 0; i < clients.size(); ++i) {
    const Nanos time = 10'000 + 4'000 * i;
    trace.Block(loop, Op::kPoll).At(time).Arrive(pool[i % 3]).Unblock(loop).Read(loop, pool[i % 3]);
    if (i + 3 < clients.size()) trace.At(time + 10).Write(loop, pool[i % 3]);
    trace.At(time + 20).Write(loop, clients[i]);
  }
  const Sliced sliced = trace.Slice();
  EXPECT_NEAR(Spent(sliced.hops.back(), Kind::kQueue), 29'100, 100);
  EXPECT_EQ(sliced.hops.back().queued.places, 3);
}

TEST(Pool, IsFullOfTransactionsThatAreLeftOpen) {
  for (const bool open : {true, false}) {
    Trace trace;
    const Id loop = trace.Thread("loop"), waiter = trace.Inbound();
    std::array<Id, 3> clients{}, pool{};
    const auto pass_on = [&](Id client, Id server, uint32_t turn, bool in_transaction) {
      const FrameDetail ready = {.framing = Framing::kPostgres, .in_transaction = in_transaction};
      trace.Poll(loop).Receive(loop, server);
      trace.Add({0, loop, server, 100 * turn, 0, Type::kFrame, Op::kRead, kFrameBegins | kFrameEnds,
                 ready.Pack()});
      trace.Write(loop, client);
    };
    const auto call = [&](Id server) {
      trace.Write(loop, server).Frame(loop, Framing::kPostgres, kFrameBegins | kFrameEnds);
    };
    for (size_t i = 0; i < pool.size(); ++i) {
      trace.At(100 + 100 * i).Poll(loop).Receive(loop, clients[i] = trace.Inbound());
      call(pool[i] = trace.Outbound(kDatabase));
      trace.At(150 + 100 * i);
      pass_on(clients[i], pool[i], 0, open);
    }
    trace.At(1'000).Poll(loop).Receive(loop, waiter).Block(loop, Op::kPoll);
    trace.At(50'000).Unblock(loop).Receive(loop, clients[0]);
    call(pool[0]);
    trace.At(50'100);
    pass_on(clients[0], pool[0], 1, false);
    trace.At(50'110);
    call(pool[0]);
    trace.At(50'200);
    pass_on(waiter, pool[0], 2, false);
    const Sliced sliced = trace.Slice();
    const Hop& hop = sliced.hops.at(3);
    EXPECT_EQ(hop.queued.places, open ? 3 : 0);
    EXPECT_EQ(Longest(hop).reason, open ? Reason::kOpenTransactions : Reason::kNone);
  }
}

TEST(Pool, ThatHadNoConnectionWasNotFull) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  std::array<Id, 9> clients{};
  std::array<Id, 3> pool{};
  for (size_t i = 0; i < clients.size(); ++i)
    trace.At(100 + 100 * i).Poll(loop).Receive(loop, clients[i] = trace.Inbound());
  trace.Block(loop, Op::kPoll).At(900'000).Unblock(loop);
  for (Id& each : pool) trace.Write(loop, each = trace.Outbound(kDatabase));
  for (size_t i = 0; i < clients.size(); ++i) {
    const Nanos time = 910'000 + 4'000 * i;
    trace.Block(loop, Op::kPoll).At(time).Arrive(pool[i % 3]).Unblock(loop).Read(loop, pool[i % 3]);
    if (i + 3 < clients.size()) trace.At(time + 10).Write(loop, pool[i % 3]);
    trace.At(time + 20).Write(loop, clients[i]);
  }
  EXPECT_LT(Spent(trace.Slice().hops.back(), Kind::kQueue), 50'000);
}

// A pooler has served a request on each of its two connections.
struct Pooler : testing::Test {
  Pooler() {
    for (Nanos time = 0; const Id server : pool) {
      const Id client = Ask(time += 100);
      trace.Write(loop, server).At(time + 50).Receive(loop, server);
      Reply(client, Status::kOk);
    }
  }
  Id Ask(Nanos time) {
    const Id client = trace.Inbound();
    trace.At(time).Poll(loop).Receive(loop, client).Frame(loop, Framing::kHttp1, kWhole);
    return client;
  }
  void Reply(Id client, Status status) {
    trace.Write(loop, client).Frame(loop, Framing::kHttp1, kWhole, 0, 0, status);
  }

  static constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
  Trace trace;
  const Id loop = trace.Thread("loop");
  const std::array<Id, 2> pool = {trace.Outbound(kDatabase), trace.Outbound(kDatabase)};
};

TEST_F(Pooler, ThatGivesUpOnAFullPoolHasNotSlept) {
  for (Nanos time = 1000; const Id server : pool) Ask(time += 100), trace.Write(loop, server);
  const Id client = Ask(2'000);
  trace.Block(loop, Op::kPoll, 0, 500, kTimed).At(502'000).Unblock(loop, 0);
  Reply(client, Status::kFailed);
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(Spent(sliced.hops.back(), Kind::kQueue), 500'000);
  EXPECT_EQ(sliced.hops.back().queued.places, 2);
}

TEST_F(Pooler, HasAQueueForANewServerThatWorkersAwait) {
  for (const Id server : pool) trace.Call(loop, Op::kClose, server);
  for (const Id worker : {trace.Thread("worker"), trace.Thread("worker")})
    trace.At(1'000).Receive(worker, trace.Inbound()).Write(worker, trace.Outbound(kDatabase + 1));
  const Id client = Ask(2'000);
  trace.Block(loop, Op::kPoll, 0, 500, kTimed).At(502'000).Unblock(loop, 0);
  Reply(client, Status::kFailed);
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(std::ranges::count(sliced.hops, 2U, [](const Hop& hop) { return hop.queued.places; }),
            1);
}

TEST_F(Pooler, HasNoQueueForAServerThatNoRequestCalls) {
  for (const Id server : pool) trace.Call(loop, Op::kClose, server);
  const std::array watchers = {std::pair(trace.Thread("watch"), trace.Outbound(kDatabase + 1)),
                               std::pair(trace.Thread("watch"), trace.Outbound(kDatabase + 1))};
  for (const auto& [thread, poll] : watchers) trace.At(1'000).Write(thread, poll);
  for (const auto& [thread, poll] : watchers)
    trace.At(1'500).Receive(thread, poll).Write(thread, poll);
  const Id client = Ask(2'000);
  trace.Block(loop, Op::kPoll, 0, 500, kTimed).At(502'000).Unblock(loop, 0);
  Reply(client, Status::kFailed);
  EXPECT_EQ(trace.Slice().hops.back().queued.places, 0);
}

TEST_F(Pooler, ThatFailsRequestsBetweenItsTriesNamesTheServerUntilItConnects) {
  for (const Id server : pool) trace.Call(loop, Op::kClose, server);
  trace.At(2'000'000).Call(loop, Op::kConnect, trace.Outbound(kDatabase), -ECONNREFUSED);
  const auto fail = [&](Nanos time) {
    const Id client = Ask(time);
    trace.At(time + 100);
    Reply(client, Status::kFailed);
  };
  fail(6'000'000);
  const Id again = trace.Outbound(kDatabase);
  trace.At(14'000'000).Write(loop, again).Receive(loop, again);
  fail(16'000'000);
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(sliced.hops.at(2).leads.at(0).peer.port, kDatabase);
  EXPECT_TRUE(sliced.hops.at(3).leads.empty());
}

TEST(Pool, OfWorkersLeadsToACalleeThatNeverAnswers) {
  Trace trace;
  const Id worker = trace.Thread("worker");
  const Id first = trace.Inbound(), second = trace.Inbound(), silent = trace.Outbound(kDatabase);
  trace.At(10).Receive(worker, first).At(20).Write(worker, silent);
  trace.Block(worker, Op::kPoll, 0, 9, kTimed).At(100).Arrive(second);
  trace.At(9'000).Unblock(worker, 0).Call(worker, Op::kClose, silent).Write(worker, first);
  const Sliced sliced = trace.At(9'100).Read(worker, second).Write(worker, second).Slice();
  const Hop& hop = sliced.hops.at(1);
  EXPECT_EQ(Longest(hop).doing, Kind::kNetwork);
  EXPECT_EQ(hop.leads.at(Longest(hop).lead).peer.port, kDatabase);
  EXPECT_EQ(hop.queued.places, 1);
}

TEST(Stall, OnAKernelLockNamesWhoEndedIt) {
  Trace trace;
  const Id worker = trace.Thread("worker"), client = trace.Inbound();
  trace.At(10).Receive(worker, client).Enter(worker, Op::kOther);
  trace.Add({.thread = worker,
             .value = 1,
             .type = Type::kSwitchOut,
             .flags = static_cast<uint8_t>(Off::kSleeping)});
  trace.At(9'010).Wake(worker, trace.Neighbour("agent")).On(worker).Exit(worker);
  EXPECT_EQ(Spent(trace.Write(worker, client).Slice().hops.at(0), Kind::kWait, "agent"), 9'000);
}

TEST(BackOff, IsForTheServerThatRefusedWhoeverTheAttemptIsTakenFor) {
  Trace trace;
  const Id worker = trace.Thread("worker"), dialler = trace.Thread("dialler");
  const Id client = trace.Inbound(), server = trace.Outbound(9);
  trace.At(10).Receive(worker, client).At(20).Block(worker, Op::kSleep);
  trace.At(30).Call(dialler, Op::kConnect, trace.Unconnected(), -ECONNREFUSED);
  trace.At(90'020).Unblock(worker, 0).Write(worker, server).At(90'100).Receive(worker, server);
  const Sliced sliced = trace.Write(worker, client).Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_EQ(Longest(hop).reason, Reason::kRefused);
  EXPECT_EQ(hop.leads.at(Longest(hop).lead).peer.port, 9);
}

TEST(Pool, ARequestHoldsNoPlaceWhileItsOwnThreadIsBusy) {
  Trace trace;
  const Id worker = trace.Thread("worker"), first = trace.Inbound(), second = trace.Inbound();
  trace.At(10).Receive(worker, second).At(20).Write(worker, second).At(30).Receive(worker, first);
  trace.Block(worker, Op::kSleep).At(100).Arrive(second).At(9'000).Unblock(worker, 0);
  const Sliced sliced =
      trace.Write(worker, first).Read(worker, second).At(9'100).Write(worker, second).Slice();
  EXPECT_NEAR(sliced.hops.back().queued.ns, 8'900 * kUnit, 10 * kUnit);
}

}  // namespace
}  // namespace stitch
