// Work that outlives its request, beside requests that could be taken for its owner.
#include <gmock/gmock.h>

#include "analysis/slice/trace_test.h"
#include "base/core/known_bug.h"
#include "trace/event/serves.h"

namespace stitch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct LeftOnAThread : testing::Test {
  Trace& Later() { return trace.At(now += 100); }
  Id Start() {
    const Id child = trace.Thread("child");
    trace.Add({.thread = first, .object = child, .type = Type::kFork});
    return child;
  }
  Id Call(Id thread) {
    const Id server = trace.Outbound(80);
    Later().Write(thread, server), Later().Receive(thread, server);
    return server;
  }
  // The first thread answers a request, and leaves the worker a job of two calls.
  void LeaveJob() {
    Later().Await(worker, queue).Receive(first, a).Signal(first, queue, worker);
    const Id server = trace.Outbound(80);
    Later().Write(worker, server), Later().Write(first, a), Later().Receive(worker, server);
  }

  Trace trace;
  Nanos now = 0;
  const Id first = trace.Thread("owner"), second = trace.Thread("owner");
  const Id worker = trace.Thread("worker");
  const Id a = trace.Inbound(), b = trace.Inbound(), queue = trace.Object(ObjectKind::kFutex);
};

TEST_F(LeftOnAThread, AllCallsOfAThreadThatEndsWithItsJobAreItsStarters) {
  for (int round = 0; round < 10; ++round) {
    Later().Receive(first, a);
    const Id child = Start();
    Call(child), Later().Write(first, a), Later().Receive(second, b);
    Call(child), Call(child);
    Later().Add({.thread = child, .type = Type::kEnd}).Write(second, b);
  }
  const std::vector<Hop> hops = trace.Slice().hops;
  EXPECT_EQ(hops.end()[-2].calls.size(), 3);
  EXPECT_THAT(hops.back().calls, IsEmpty());
}

TEST_F(LeftOnAThread, AQueuedJobStaysWithItsRequestForAsManyCallsAsJobsHave) {
  for (int round = 0; round < 20; ++round) LeaveJob(), Call(worker);
  LeaveJob(), Later().Receive(second, b), Call(worker), Later().Write(second, b);
  const std::vector<Hop> hops = trace.Slice().hops;
  EXPECT_EQ(hops.end()[-2].calls.size(), 2);
  EXPECT_TRUE(hops.end()[-2].doubts.empty());
  EXPECT_THAT(hops.back().calls, IsEmpty());
}

TEST_F(LeftOnAThread, AFurtherCallMayBeAnybodys) {
  for (int round = 0; round < 20; ++round) LeaveJob(), Call(worker);
  Later().Receive(second, b), Call(worker), Later().Write(second, b);
  EXPECT_FALSE(trace.Slice().hops.back().doubts.empty());
}

TEST_F(LeftOnAThread, AnAnswerThatIsBroughtToAnotherRequestBreaksTheTie) {
  const Id future = trace.Object(ObjectKind::kFutex);
  for (int round = 0; round < 20; ++round) LeaveJob(), Call(worker);
  LeaveJob(), Later().Receive(second, b).Await(second, future);
  Call(worker), Later().Signal(worker, future, second), Later().Write(second, b);
  const std::vector<Hop> hops = trace.Slice().hops;
  for (const Hop& hop : std::span(hops).last(2))
    EXPECT_TRUE(hop.calls.size() == 1 || hop.doubts.Has(Doubt::kAmbiguous));
}

TEST_F(LeftOnAThread, ACallLongAfterTheReplyIsStillItsRequests) {
  const uint8_t whole = kFrameBegins | kFrameEnds;
  Later().Receive(first, a).Frame(first, Framing::kHttp1, whole);
  Later().Write(first, a).Frame(first, Framing::kHttp1, whole).Block(first, Op::kSleep);
  trace.At(now += 3'000'000).Unblock(first), Call(first);
  const auto sliced = trace.Slice();
  const Hop& hop = sliced.hops.at(0);
  KnownBug("its hop has been filed", [&] { EXPECT_EQ(hop.calls.size(), 1); });
}

TEST_F(LeftOnAThread, ARequestThatIsOlderThanTheStreamKeepsItsCalls) {
  Later().Await(first, queue).Receive(second, b).Signal(second, queue, first);
  Call(first), Later().Write(first, a), Later().Write(second, b);
  EXPECT_THAT(trace.Slice().hops.at(0).calls, IsEmpty());
}

TEST_F(LeftOnAThread, ARequestThatSharesAnothersCallLacksIt) {
  const Id future = trace.Object(ObjectKind::kFutex);
  Later().Await(worker, queue).Receive(first, a).Signal(first, queue, worker).Await(first, future);
  Later().Receive(second, b).Await(second, future);
  Call(worker), Later().Signal(worker, future, first).Signal(worker, future, second);
  Later().Write(first, a), Later().Write(second, b);
  const std::vector<Hop> hops = trace.Slice().hops;
  EXPECT_EQ(hops.at(0).calls.size(), 1);
  EXPECT_TRUE(hops.at(1).doubts.Has(Doubt::kUnclaimedCall));
}

// A worker writes each call, and the client's loop reads its answer.
TEST_F(LeftOnAThread, AClientsOwnLoopIsNotForgotten) {
  const Id server = trace.Outbound(80), loop = trace.Thread("selector");
  for (int request = 0; request < 1'500; ++request) {
    trace.At(now += 10'000).Receive(first, a);
    if (request < 10) trace.Await(worker, queue).Signal(first, queue, worker);
    Later().Write(worker, server), Later().Receive(loop, server), Later().Write(first, a);
    if (request == 10) now += 11'000'000;
  }
  const std::vector<Hop> hops = trace.Slice().hops;
  EXPECT_EQ(std::ranges::count_if(hops, [](const Hop& hop) { return hop.calls.empty(); }), 0);
}

struct LeftOnALoop : testing::Test {
  Trace& Sleep(int32_t ready = 1) {
    return trace.Block(loop, Op::kPoll).At(now += 1'000).Unblock(loop, ready);
  }
  void Call(Id server, Witness by) {
    trace.At(++now).Write(loop, server);
    trace.Add({0, loop, server, a, 0, Type::kServes, Op::kOther, static_cast<uint8_t>(by)});
  }
  void Ask(Id client) {
    Sleep().Receive(loop, client).Frame(loop, Framing::kHttp1, kFrameBegins | kFrameEnds);
  }
  void Reply(Id client, uint8_t part = kFrameBegins | kFrameEnds) {
    trace.At(++now).Write(loop, client).Frame(loop, Framing::kHttp1, part);
  }

  Trace trace;
  Nanos now = 0;
  const Id loop = trace.Thread("loop");
  const Id a = trace.Inbound(), b = trace.Inbound();
  const Id x = trace.Outbound(80), y = trace.Outbound(80), z = trace.Outbound(80);
};

TEST_F(LeftOnALoop, ATaskGoesOnForTheRequestThatStartedIt) {
  Ask(a), Call(x, Witness::kSpawner), Reply(a);
  Ask(a), Call(y, Witness::kTask);
  Sleep().Receive(loop, x), Call(z, Witness::kSpawner);
  Sleep().Receive(loop, y), Reply(a);
  const Hop next = trace.Slice().hops.at(1);
  EXPECT_THAT(Callees(next), ElementsAre(y));
  EXPECT_TRUE(next.doubts.empty());
}

TEST_F(LeftOnALoop, WithAnInputForEachRequestItMayBeEithers) {
  Ask(a), Call(x, Witness::kSpawner), Reply(a);
  Ask(a), Call(y, Witness::kTask);
  Sleep(2).Receive(loop, y).Receive(loop, x), Call(z, Witness::kSpawner), Reply(a);
  const Hop next = trace.Slice().hops.at(1);
  EXPECT_TRUE(next.doubts.Has(Doubt::kAmbiguous));
  EXPECT_EQ(next.calls.at(0).evidence, Evidence::kProven);
}

TEST_F(LeftOnALoop, ACallBetweenTwoTimersMayBeAnEarlierRequests) {
  Ask(a), Reply(a), Ask(a);
  Sleep(0).Write(loop, x), Sleep().Receive(loop, x), Sleep(0), Reply(a);
  const Hop next = trace.Slice().hops.at(1);
  EXPECT_TRUE(next.calls.empty() || next.doubts.Has(Doubt::kAmbiguous));
}

TEST_F(LeftOnALoop, ACallAfterAReplyMayFollowAnotherAnswer) {
  Ask(a), Reply(a), trace.At(++now).Write(loop, x);
  trace.Block(loop, Op::kPoll).At(now += 1'000).Unblock(loop, 2).Receive(loop, x).Receive(loop, b);
  trace.At(++now).Write(loop, b).At(++now).Write(loop, y);
  Sleep().Receive(loop, y);
  EXPECT_THAT(trace.Slice().hops.at(1).calls, IsEmpty());
}

TEST_F(LeftOnALoop, RepliesThatPauseTogetherHaveTheirOwnCallsOrADoubt) {
  Ask(a), Reply(a, kFrameBegins), Ask(b), Reply(b, kFrameBegins);
  Sleep(0).Write(loop, x).At(now += 500).Write(loop, y);
  Sleep().Receive(loop, x), Sleep().Receive(loop, y), Reply(b, kFrameEnds), Reply(a, kFrameEnds);
  for (const Hop& hop : trace.Slice().hops) {
    EXPECT_TRUE(hop.calls.size() < 2 || !hop.doubts.empty());
  }
}

TEST_F(LeftOnALoop, ARequestThatSharesAnothersCallHasItOrADoubt) {
  const Id producer = trace.Thread("producer"), bell = trace.Object(ObjectKind::kEventFd);
  const auto send_batch = [&] {
    trace.At(now += 100).Write(producer, x).At(now += 100).Receive(producer, x);
    trace.Write(producer, bell, 8), Sleep().Read(loop, bell, 8);
  };
  for (int round = 0; round < 200; ++round) {
    Ask(a), send_batch(), Reply(a);
    Ask(a), Ask(b), send_batch(), Reply(a), Reply(b);
  }
  const auto unmarked = [](const Hop& hop) { return hop.calls.empty() && hop.doubts.empty(); };
  EXPECT_EQ(std::ranges::count_if(trace.Slice().hops, unmarked), 0);
}

TEST_F(LeftOnALoop, TwoRequestsOfOnePollThatMayCallOutOfTurnAreNotComplete) {
  for (int round = 0; round < 100; ++round) {
    Sleep(2);
    for (const Id client : {a, b})
      trace.At(++now).Receive(loop, client).Frame(loop, Framing::kHttp1, kFrameBegins | kFrameEnds);
    trace.At(++now).Write(loop, x).At(++now).Write(loop, y);
    Sleep(2).Receive(loop, x).At(++now).Receive(loop, y), Reply(a), Reply(b);
  }
  // Any round's first call may have been for its second request.
  EXPECT_EQ(std::ranges::count_if(trace.Slice().hops, IsComplete), 0);
}

// The collector names each request's own call, and none of those between.
struct UnnamedCalls : LeftOnALoop {
  ptrdiff_t DoubtedOfTheLastHundred(const auto& is_made_in) {
    for (int round = 0; round < 600; ++round) {
      Ask(a), Ask(b), Call(x, Witness::kTask);
      if (is_made_in(round)) Sleep(0).Write(loop, z), Sleep().Receive(loop, z);
      Sleep().Receive(loop, x), Reply(a), Reply(b);
    }
    const std::vector<Hop> hops = trace.Slice().hops;
    return std::ranges::count_if(std::span(hops).last(100), [](const Hop& hop) {
      return hop.doubts.Has(Doubt::kUnclaimedCall);
    });
  }
};

TEST_F(UnnamedCalls, ThatKeepABeatAreNoRequests) {
  EXPECT_EQ(DoubtedOfTheLastHundred([](int round) { return round % 4 == 0; }), 0);
}

TEST_F(UnnamedCalls, ThatComeAtOddMomentsMayBeLeftByTheRequestsInHand) {
  EXPECT_GT(DoubtedOfTheLastHundred([](int round) { return round % 8 == 0 || round % 8 == 2; }),
            10);
}

TEST_F(UnnamedCalls, ThatComeOnceForEachRequestMayBeTheirsHoweverSteadily) {
  for (int round = 0; round < 600; ++round) {
    Ask(a), Call(x, Witness::kTask);
    Sleep(0).Write(loop, z), Sleep().Receive(loop, z), Sleep().Receive(loop, x), Reply(a);
  }
  const std::vector<Hop> hops = trace.Slice().hops;
  for (const Hop& hop : std::span(hops).last(100)) EXPECT_FALSE(hop.doubts.empty());
}

TEST_F(LeftOnALoop, ACalleeIsKeptHoweverSoonItsCallerGivesUp) {
  Ask(a);
  Sleep().State(a, SocketState::kPeerClosed).State(a, SocketState::kClosedAfter, loop);
  const std::vector<Hop> hops = trace.Slice().hops;
  ASSERT_EQ(hops.size(), 1);
  EXPECT_EQ(hops[0].outcome, Outcome::kGivenUp);
}

}  // namespace
}  // namespace stitch
