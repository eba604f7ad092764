// Requests whose threads share a connection, or leave their I/O to other threads.
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

// Two threads that each wait while others make a call for them.
struct Clients : testing::Test {
  Trace trace;
  const std::array<Id, 2> threads = {trace.Thread("first"), trace.Thread("second")};
  const std::array<Id, 2> clients = {trace.Inbound(), trace.Inbound()};
  const std::array<Id, 2> servers = {trace.Outbound(), trace.Outbound()};
  const std::array<Id, 2> futures = {trace.Object(ObjectKind::kFutex),
                                     trace.Object(ObjectKind::kFutex)};
  const Id loop = trace.Thread("loop");
};

TEST_F(Clients, TheTimeThatALoopsCallIsOutIsTheCalls) {
  const Id nudge = trace.Object(ObjectKind::kEventFd);
  for (const int i : {0, 1}) {
    trace.At(10 + 100 * i).Receive(threads[i], clients[i]).Write(threads[i], nudge, 8);
    trace.Await(threads[i], futures[i]).At(20 + 100 * i).Poll(loop).Read(loop, nudge, 8);
    trace.At(30 + 100 * i).Write(loop, servers[i]).At(35 + 100 * i).Poll(loop);
  }
  trace.At(140).Block(loop, Op::kPoll);
  trace.At(5030).Arrive(servers[0]).At(5032).Unblock(loop).At(5035).Read(loop, servers[0]);
  trace.At(5040).Signal(loop, futures[0], threads[0]).At(5045).Poll(loop);
  const Sliced sliced = trace.At(5050).Write(threads[0], clients[0]).Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 5000);
}

TEST_F(Clients, AHelperThatLeavesItsAnswersToALoopMakesOneCallForEach) {
  const Id helper = trace.Thread("helper");
  const Id tasks = trace.Object(ObjectKind::kFutex);
  trace.Await(helper, tasks);
  for (Nanos at = 1000; at <= 4000; at += 1000) {
    for (const int i : {0, 1}) {
      trace.At(at + 100 * i).Receive(threads[i], clients[i]).Signal(threads[i], tasks, helper);
      trace.Await(threads[i], futures[i]).Write(helper, servers[i]).Await(helper, tasks);
    }
    for (const int i : {0, 1}) {
      trace.At(at + 500 + 100 * i).Poll(loop).Receive(loop, servers[i]);
      trace.Unblock(threads[i], 0).Write(threads[i], clients[i]);
    }
  }
  const Sliced sliced = trace.Slice();
  const std::vector<Hop>& hops = sliced.hops;
  ASSERT_EQ(hops.size(), 8);
  for (const int i : {0, 1}) EXPECT_EQ(Callees(hops[6 + i]), std::vector<uint64_t>{servers[i]});
}

// A loop reads streams from one connection, and its workers write the replies.
struct Streams : Clients {
  Streams() {
    for (const int i : {0, 1}) {
      trace.At(10).Receive(loop, clients[i]).Write(threads[i], clients[i]);
      trace.Await(threads[i], futures[i]);
    }
    trace.At(20).Poll(loop);
  }

  void Begin(int worker, Nanos at) {
    trace.At(at).Poll(loop).Receive(loop, stream).Signal(loop, futures[worker], threads[worker]);
    trace.Poll(loop).At(at + 10).Write(threads[worker], servers[worker]);
  }
  void Finish(int worker, Nanos at) {
    trace.At(at).Receive(threads[worker], servers[worker]).Write(threads[worker], stream);
    trace.Await(threads[worker], futures[worker]);
  }
  // Two workers answer what seemed to be one request.
  void Overlap() {
    Begin(0, 1000);
    Begin(1, 1100);
    Finish(1, 1200);
    Finish(0, 1300);
  }

  const Id stream = clients[0];
};

TEST_F(Streams, TwoRepliesToOneRequestProveNothing) {
  Overlap();
  const Sliced sliced = trace.Slice();
  const Hop& hop = sliced.hops.back();
  EXPECT_TRUE(hop.flags & kHopUnsplit);
  for (const Call& call : hop.calls) EXPECT_EQ(call.evidence, Evidence::kInferred);
}

TEST_F(Streams, AWorkerAnswersItsOwnRequestAndTheLoopOnlyAPing) {
  Overlap();
  Begin(0, 2000);
  Begin(1, 2100);
  trace.At(2150).Poll(loop).Receive(loop, stream, 17).Write(loop, stream, 17).Poll(loop);
  Finish(1, 2200);
  Finish(0, 9000);
  const Sliced sliced = trace.Slice();
  const std::vector<Hop>& hops = sliced.hops;
  const Hop& slow = hops.end()[-3];
  EXPECT_EQ(slow.end - slow.start, 7000 * kUnit);
  EXPECT_EQ(Callees(slow), std::vector<uint64_t>{servers[0]});
  EXPECT_EQ(Callees(hops.end()[-2]), std::vector<uint64_t>{servers[1]});
  EXPECT_EQ(hops.back().request_size, 17);
}

TEST_F(Streams, OnlyOneThatNoLaterReplyHasOvertakenIsAHang) {
  Overlap();
  Begin(0, 2000);
  Begin(1, 2100);
  Finish(1, 2200);
  Begin(1, 3000);
  const Sliced sliced = trace.At(2'000'000).Slice();
  const std::vector<Hop>& hung = sliced.open_hops;
  ASSERT_FALSE(hung.empty());
  for (const Hop& hop : hung) EXPECT_EQ(hop.start, kOrigin + 3000 * kUnit);
}

TEST_F(Streams, AMessageThatNoWorkerTookIsNoSlowRequest) {
  const Id timer = trace.Thread("timer");
  trace.At(30).Receive(loop, clients[1]).Write(timer, clients[1]).Block(timer, Op::kSleep);
  Overlap();
  trace.At(1900).Poll(loop).Receive(loop, stream, 13);
  for (Nanos at = 2000; at < 1'000'000; at += 20'000) {
    Begin(0, at);
    Finish(0, at + 200);
  }
  const Sliced sliced = trace.At(2'000'000).Call(loop, Op::kClose, stream).At(3'000'000).Slice();
  for (const Hop& hop : sliced.hops) EXPECT_LT(hop.end - hop.start, 1000 * kUnit);
}

TEST_F(Streams, PingsAndTheirEchoesAreNeitherRequestsNorReplies) {
  Overlap();
  for (const Nanos at : {2000, 3000}) {
    trace.At(at).Poll(loop).Receive(loop, stream).Write(loop, stream, 17);
    trace.At(at + 50).Poll(loop).Receive(loop, stream, 17).At(at + 500).Write(threads[0], stream);
  }
  const Sliced sliced = trace.Slice();
  const Hop& last = sliced.hops.back();
  EXPECT_EQ(last.request_size, 100);
  EXPECT_EQ(last.end - last.start, 500 * kUnit);
}

TEST_F(Streams, AProtocolWithShorterMessagesHasNoPings) {
  Overlap();
  for (const int32_t size : {4, 17, 17}) {
    trace.At(2000 + size).Poll(loop).Receive(loop, stream, 17).Write(loop, stream, size);
  }
  const Sliced sliced = trace.Slice();
  const std::vector<Hop>& hops = sliced.hops;
  EXPECT_EQ(std::ranges::count(hops, 17, &Hop::request_size), 3);
}

TEST_F(Clients, ALockInThePoolBehindALoopsStreamsIsInTheRequestThatMetIt) {
  const Id nudge = trace.Object(ObjectKind::kEventFd);
  const Id lock = trace.Object(ObjectKind::kFutex);
  const Id holder = trace.Thread("holder");
  const Id stream = clients[0];
  trace.Write(loop, nudge, 8).Read(loop, nudge, 8).Receive(loop, stream).Arrive(stream);
  trace.At(10).Write(loop, stream).Read(loop, stream).Write(loop, stream);
  for (const int i : {0, 1}) trace.Await(threads[i], futures[i]);
  const auto begin = [&](int i) {
    trace.Poll(loop).Receive(loop, stream).Signal(loop, futures[i], threads[i]).Poll(loop);
  };
  const auto finish = [&](int i, Nanos at) {
    trace.At(at).Write(threads[i], servers[i]).At(at + 100).Receive(threads[i], servers[i]);
    trace.Block(loop, Op::kPoll).At(at + 105).Enter(threads[i], Op::kWrite, nudge);
    trace.Wake(loop, threads[i]).Exit(threads[i], 8).Await(threads[i], futures[i]);
    trace.At(at + 110).On(loop).Exit(loop, 1).Read(loop, nudge, 8).Write(loop, stream);
  };
  for (Nanos at = 200'000; at <= 4'000'000; at += 200'000) {
    trace.At(at);
    begin(0);
    trace.At(at + 10).Lock(threads[0], lock).At(at + 100);
    begin(1);
    finish(1, at + 200);
    trace.At(at + 5010).Signal(holder, lock, threads[0]);
    finish(0, at + 5020);
  }
  const Sliced sliced = trace.Slice();
  const Hop& slow = sliced.hops.end()[-2];
  EXPECT_EQ(Callees(slow), std::vector<uint64_t>{servers[0]});
  EXPECT_EQ(Spent(slow, Kind::kLock, "holder"), 5000);
}

}  // namespace
}  // namespace stitch
