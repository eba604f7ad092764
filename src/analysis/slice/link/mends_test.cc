#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

// A server with two clients, one back end, and perhaps a pool.
struct Mends : testing::Test {
  Trace& Next(Nanos units = 100) { return trace.At(now += units); }
  void Sleep(Id thread, int32_t ready = 1, int32_t timeout_ms = 1) {
    trace.Block(thread, Op::kPoll, 0, timeout_ms, kTimed);
    Next(1000).Unblock(thread, ready);
  }
  Trace& Glance() { return Next().Enter(front, Op::kPoll, 0, 0, kTimed).Exit(front); }
  void Ask(Id thread) {
    Next().Write(thread, store);
    Next().Receive(thread, store);
  }
  // The loop looks for input before each call, and sleeps until the answer.
  void Serve(int calls) {
    Sleep(front);
    trace.Receive(front, a);
    for (int call = 0; call < calls; ++call) {
      Glance().Write(front, store);
      Sleep(front);
      trace.Receive(front, store);
    }
    Next().Write(front, a);
  }
  void WakeWorkerFor(Id client) {
    Next().Await(worker, queue);
    Next().Poll(front).Receive(front, client).Signal(front, queue, worker);
  }
  // The number of calls of each of the last hops.
  std::vector<size_t> LastCounts(size_t hops) {
    sliced = trace.Slice();
    std::vector<size_t> counts;
    for (const Hop& hop : std::span(sliced.hops).last(hops)) counts.push_back(hop.calls.size());
    return counts;
  }
  using Counts = std::vector<size_t>;

  Trace trace;
  Nanos now = 0;
  const Id front = trace.Thread("front");
  const Id worker = trace.Thread("worker");
  const Id a = trace.Inbound();
  const Id b = trace.Inbound();
  const Id store = trace.Outbound();
  const Id queue = trace.Object(ObjectKind::kFutex);
  Sliced sliced{{}};
};

TEST_F(Mends, APollThatFindsNothingAtOnceIsNoTimer) {
  Glance();
  Ask(front);
  for (int request = 0; request < 100; ++request) Serve(1);
  for (const int calls : {2, 1, 3}) Serve(calls);
  EXPECT_EQ(LastCounts(3), (Counts{2, 1, 3}));
}

TEST_F(Mends, CallsOfATimersSizeStayWithTheirRequests) {
  Sleep(front, 0);
  Ask(front);
  for (int request = 0; request < 100; ++request) Serve(1);
  for (const int calls : {2, 1, 3}) Serve(calls);
  EXPECT_EQ(LastCounts(3), (Counts{2, 1, 3}));
}

TEST_F(Mends, AReplyTakesBackTheCallsThatPassedForATimers) {
  Sleep(front, 0);
  Next().Write(front, store, 7).Receive(front, store);
  for (int request = 0; request < 100; ++request) Serve(1);
  for (const int calls : {2, 1, 3}) Serve(calls);
  EXPECT_EQ(LastCounts(3), (Counts{2, 1, 3}));
}

TEST_F(Mends, ARetryAfterAPauseIsTheRequests) {
  for (int request = 0; request < 100; ++request) Serve(1);
  Sleep(front);
  trace.Receive(front, a);
  for (const int32_t ready : {0, 1}) {
    Next().Write(front, store);
    Sleep(front);
    trace.Receive(front, store);
    if (ready == 0) Sleep(front, 0);
  }
  Next().Write(front, a);
  EXPECT_EQ(LastCounts(1), Counts{2});
}

TEST_F(Mends, ATimersCallRightAfterAReplyIsForNoRequest) {
  Sleep(front, 0);
  Ask(front);
  Serve(1);
  Ask(front);
  EXPECT_EQ(LastCounts(1), Counts{1});
}

TEST_F(Mends, AWorkerThatWasWokenForAnotherJobProvesNothing) {
  WakeWorkerFor(a);
  Next().Write(worker, a);
  WakeWorkerFor(a);
  Next().Write(front, a).Poll(front).Receive(front, b).Poll(front);
  Ask(worker);
  Ask(worker);
  Next().Write(worker, b);
  sliced = trace.Slice();
  EXPECT_EQ(sliced.hops.back().calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(Mends, APollBetweenTwoJobsProvesNothing) {
  WakeWorkerFor(a);
  Next().Poll(front).Receive(front, b).Poll(front);
  Next().Write(worker, a).Poll(worker);
  Ask(worker);  // For a job with no reply, or for the next request.
  Next().Write(worker, b);
  sliced = trace.Slice();
  EXPECT_EQ(sliced.hops.back().calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(Mends, ARequestBehindAJobWithNoReplyKeepsItsUsualCallsAndIsFlagged) {
  for (int request = 0; request < 8; ++request) {
    WakeWorkerFor(a);
    Ask(worker);
    Next().Write(worker, a);
  }
  WakeWorkerFor(a);
  Ask(worker);
  Next().Write(front, a).Poll(front).Receive(front, b).Poll(front);
  for (int call = 0; call < 3; ++call) Ask(worker);
  Next().Write(worker, b);
  WakeWorkerFor(a);
  Ask(worker);
  Next().Write(worker, a);
  EXPECT_EQ(LastCounts(2), (Counts{1, 1}));
  EXPECT_EQ(sliced.hops[7].calls.at(0).evidence, Evidence::kProven);
  const Hop& behind = sliced.hops.end()[-2];
  EXPECT_EQ(behind.calls.at(0).link.position, 1100);
  EXPECT_EQ(behind.flags, kHopUnsplit);
  EXPECT_EQ(sliced.hops.back().flags, 0);
  EXPECT_EQ(sliced.hops.back().calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(Mends, AJobThatAThreadWaitsForAfterItsReplyIsNotThatRequests) {
  Next().Receive(worker, a);
  Ask(worker);
  Next().Write(worker, a).Await(worker, queue);
  Next().Signal(front, queue, worker);
  Ask(worker);
  EXPECT_EQ(LastCounts(1), Counts{1});
}

TEST_F(Mends, ALoopUnlearnsThatItsRequestsMakeNoCall) {
  Sleep(front, 0);
  Ask(front);
  for (int request = 0; request < 100; ++request) {
    Next().Poll(front).Receive(front, a);
    for (int pause = 0; pause < request % 4; ++pause) Glance();
    Next().Write(front, a);
  }
  for (int request = 0; request < 10; ++request) Serve(1);
  EXPECT_EQ(LastCounts(10), Counts(10, 1));
}

TEST_F(Mends, RepliesInARowShareTheCallsBeforeThem) {
  const Id c = trace.Inbound();
  for (const Id client : {a, b, c}) Next().Receive(front, client);
  for (int call = 0; call < 3; ++call) Ask(front);
  for (const Id client : {a, b, c}) Next().Write(front, client);
  EXPECT_EQ(LastCounts(3), (Counts{1, 1, 1}));
  EXPECT_EQ(sliced.hops[2].calls.at(0).link.position, 200);
  for (const Hop& hop : sliced.hops) EXPECT_EQ(hop.calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(Mends, NoCallsAreSharedWhereRequestsOftenMakeNone) {
  for (const int calls : {2, 0, 2, 0}) Serve(calls);
  Next().Poll(front).Receive(front, a);
  Next().Receive(front, b);
  Ask(front);
  Ask(front);
  Next().Write(front, a).Write(front, b);
  EXPECT_EQ(LastCounts(2), (Counts{2, 0}));
}

TEST_F(Mends, ACallThatFitsNoRequestCastsDoubtOnThoseThatMayLackIt) {
  for (int request = 0; request < 40; ++request) Serve(1 + request % 2);
  Sleep(front);
  trace.Receive(front, a).Receive(front, b);
  const Id spare = trace.Outbound();
  const Id extra = trace.Outbound();
  Glance().Write(front, store).Write(front, spare);
  Sleep(front);
  trace.Write(front, extra);
  Sleep(front);
  trace.Receive(front, extra);
  for (const auto& [answer, client] : {std::pair(store, a), std::pair(spare, b)}) {
    Sleep(front);
    trace.Receive(front, answer).Write(front, client);
  }
  Serve(1);
  EXPECT_EQ(LastCounts(3), (Counts{1, 1, 1}));
  for (const int back : {3, 2})
    EXPECT_TRUE(sliced.hops.end()[-back].doubts.Has(Doubt::kUnclaimedCall));
  EXPECT_TRUE(sliced.hops.back().doubts.empty());
}

TEST_F(Mends, ARequestKeepsTheCallsOfAllItsThreads) {
  constexpr size_t kThreads = 1500;
  Next().Receive(front, a);
  for (size_t i = 0; i < kThreads; ++i) {
    const Id child = trace.Thread("child");
    Next(2).Add({.thread = front, .object = child, .type = Type::kFork});
    Next(2).Write(child, store).Receive(child, store).Add({.thread = child, .type = Type::kEnd});
  }
  Next().Write(front, a);
  EXPECT_EQ(LastCounts(1), Counts{kThreads});
}

// One endpoint makes calls, and the other none.
struct Endpoints : Mends {
  void Request(Id thread, Id client, Id endpoint) {
    Next().Receive(thread, client).Frame(thread, Framing::kHttp1, kFrameBegins | kFrameEnds);
    trace.Add({.thread = thread, .object = client, .position = endpoint, .type = Type::kNote});
  }
  void Reply(Id thread, Id client) {
    Next().Write(thread, client).Frame(thread, Framing::kHttp1, kFrameBegins | kFrameEnds);
  }

  const Id cached = trace.Object(ObjectKind::kEndpoint);
  const Id fetched = trace.Object(ObjectKind::kEndpoint);
};

TEST_F(Endpoints, HaveTheirOwnHabitsOnALoop) {
  for (int round = 0; round < 10; ++round) {
    Sleep(front);
    Request(front, a, cached);
    Reply(front, a);
    Sleep(front);
    Request(front, b, fetched);
    Ask(front);
    Reply(front, b);
  }
  Sleep(front);
  Request(front, a, cached);
  Request(front, b, fetched);
  Ask(front);
  Reply(front, a);
  Reply(front, b);
  EXPECT_EQ(LastCounts(2), (Counts{0, 1}));
}

TEST_F(Endpoints, LoseNoCallsToAnothersUsualNumberInAPoolWithSideJobs) {
  for (int round = 0; round < 10; ++round) {
    Next().Await(worker, queue).Poll(front);
    if (round == 1) Next().Receive(front, b).Signal(front, queue, worker).Write(front, b);
    if (round == 1) Ask(worker);
    Request(front, a, cached);
    if (round != 1) Next().Signal(front, queue, worker);
    Ask(worker);
    if (round == 9) Request(front, b, fetched);
    Reply(worker, a);
  }
  Ask(worker);
  Ask(worker);
  Reply(worker, b);
  EXPECT_EQ(LastCounts(2), (Counts{1, 2}));
}

TEST_F(Endpoints, ThatMakeNoCallTakeNoneFromTheReplyBefore) {
  const Id single = trace.Object(ObjectKind::kEndpoint);
  for (int round = 0; round < 40; ++round) {
    Sleep(front);
    Request(front, a, single);
    Ask(worker);
    Reply(worker, a);
  }
  Sleep(front);
  Request(front, a, fetched);
  Request(front, b, cached);
  for (int call = 0; call < 5; ++call) Ask(worker);
  Reply(worker, a);
  Reply(worker, b);
  EXPECT_EQ(LastCounts(2), (Counts{5, 0}));
}

TEST_F(Endpoints, ThatAreRareKeepTheCallsOfHelpersThatTheyDidNotWake) {
  const Id second = trace.Thread("second");
  const Id spare = trace.Outbound();
  Next().Await(second, queue);
  for (int round = 0; round < 10; ++round) {
    for (int plain = 0; plain < 5; ++plain) {
      Request(front, a, cached);
      Reply(front, a);
    }
    Next().Await(worker, queue);
    Request(front, b, fetched);
    Next().Signal(front, queue, worker);
    if (round == 0) Next().Signal(front, queue, second);
    Ask(worker);
    Next().Write(second, spare);
    Next().Receive(second, spare);
    Reply(front, b);
  }
  EXPECT_EQ(LastCounts(1), Counts{2});
}

TEST_F(Endpoints, ThatWaitForATimerTakeNoCallThatFollowsAnAnswer) {
  const Id delayed = trace.Object(ObjectKind::kEndpoint);
  const Id spare = trace.Outbound();
  const auto call = [&](Id server) {
    Next().Write(front, server);
    Sleep(front);
    trace.Receive(front, server);
  };
  const auto fetch = [&] {
    Sleep(front);
    Request(front, b, fetched);
    call(store);
    call(store);
    Reply(front, b);
  };
  for (int round = 0; round <= 10; ++round) {
    Sleep(front);
    Request(front, a, delayed);
    if (round == 10) fetch();
    Sleep(front, 0);
    call(spare);
    Reply(front, a);
    if (round < 10) fetch();
  }
  EXPECT_EQ(LastCounts(2), (Counts{1, 2}));
  EXPECT_EQ(Callees(sliced.hops.back()), std::vector<uint64_t>(2, store));
}

TEST_F(Endpoints, AreOwedTheirOwnNumberOfHelpersCalls) {
  const Id other = trace.Thread("other");
  const auto fetch = [&] {
    Next().Await(worker, queue);
    Request(front, b, fetched);
    Next().Signal(front, queue, worker);
    Ask(worker);
    Ask(worker);
    Reply(front, b);
  };
  for (int round = 0; round < 10; ++round) {
    fetch();
    Request(other, a, cached);
    Reply(other, a);
  }
  Request(other, a, cached);
  fetch();
  Reply(other, a);
  EXPECT_EQ(LastCounts(2), (Counts{0, 2}));
}

}  // namespace
}  // namespace stitch
