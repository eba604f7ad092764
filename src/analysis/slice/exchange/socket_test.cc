#include <cerrno>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

struct Turns : testing::Test {
  Trace trace;
  const Id thread = trace.Thread("server");
  const Id client = trace.Inbound();
  const Id callee = trace.Outbound();
};

TEST_F(Turns, PartsOfARequestAndOfItsReplyAreOneHop) {
  trace.At(10).Arrive(client, 300).Call(thread, Op::kPeek, client, 300).Read(thread, client, 200);
  trace.Read(thread, client, 100).Read(thread, client, -EAGAIN);
  trace.At(20).Write(thread, client, 10).At(30).Write(thread, client, -EAGAIN);
  const Sliced sliced = trace.At(40).Write(thread, client, 5000).Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  EXPECT_EQ(sliced.hops[0].request_size, 300);
  EXPECT_EQ(sliced.hops[0].end, kOrigin + 40 * kUnit);
  EXPECT_EQ(sliced.hops[0].flags, 0);
}

TEST_F(Turns, AReplyMayPauseForLongerThanTheQuietTime) {
  trace.At(10).Receive(thread, client).Write(thread, client).Block(thread, Op::kSleep);
  const Sliced sliced = trace.At(400'010).Unblock(thread, 0).Write(thread, client).Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  EXPECT_EQ(Spent(sliced.hops[0], Kind::kSleep), 400'000);
}

TEST_F(Turns, OneRequestThenSilenceIsFiledInItsOwnWindow) {
  trace.At(10).Receive(thread, client).At(20).Write(thread, client);
  const Sliced sliced = trace.Block(thread, Op::kRead, client).At(5'000'000).Slice();
  EXPECT_EQ(sliced.windows[0].window, WindowOf(kOrigin));
  EXPECT_FALSE(Sliced({sliced.windows[0]}).hops.empty());
}

TEST_F(Turns, BytesWithWhichAProcessWakesItselfAreNoRequestAndNoCall) {
  const Id woken = trace.Inbound(), waker = trace.ClientOf(woken);
  trace.At(10).Receive(thread, client);
  trace.At(20).Write(thread, waker, 1).Arrive(woken, 1).Read(thread, woken, 1);
  trace.At(30).Write(thread, callee).At(40).Receive(thread, callee).Write(thread, client);
  const Sliced sliced = trace.At(5'000'000).Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  ASSERT_EQ(sliced.hops[0].calls.size(), 1);
  EXPECT_EQ(sliced.hops[0].calls[0].link.connection, callee);
}

TEST_F(Turns, AReplyShowsThatSuchBytesAreRequests) {
  const Id asker = trace.Thread("asker"), own = trace.ClientOf(client);
  for (const Nanos start : {10, 100, 200}) {
    trace.At(start).Write(asker, own, 1).Arrive(client, 1).Read(thread, client, 1);
    trace.At(start + 10).Write(thread, client).Receive(asker, own);
  }
  EXPECT_EQ(trace.Slice().hops.size(), 3);
}

TEST_F(Turns, AProcessMayCallItselfAndAnotherMayAskWithOneByte) {
  const Id second = trace.Inbound();
  trace.At(10).Write(trace.Thread("own"), trace.ClientOf(client), 5).Arrive(client, 5);
  trace.Read(thread, client, 1).Read(thread, client, 4).At(20).Write(thread, client);
  trace.At(30).Write(trace.Thread("other", 2), trace.ClientOf(second), 1).Arrive(second, 1);
  trace.Read(thread, second, 1).At(40).Write(thread, second);
  EXPECT_EQ(trace.Slice().hops.size(), 2);
}

TEST_F(Turns, PositionsWrap) {
  trace.Skip(client, UINT32_MAX - 150);
  for (const Nanos time : {10, 110, 210}) {
    trace.At(time).Arrive(client).At(time + 20).Read(thread, client).Write(thread, client);
  }
  const Sliced sliced = trace.Slice();
  ASSERT_EQ(sliced.hops.size(), 3);
  for (const Hop& hop : sliced.hops) EXPECT_EQ(hop.end - hop.start, 20 * kUnit);
}

TEST_F(Turns, AGreetingIsSetUp) {
  trace.At(5).Write(thread, client).At(10).Receive(thread, client).At(20).Write(thread, client);
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(sliced.hops.size(), 1);
  EXPECT_GT(sliced.Count(Unmatched::kSetUp), 0);
}

TEST_F(Turns, AHandshakeAndItsTicketsAreNoRequest) {
  trace.At(10).Receive(thread, client, 517).At(20).Write(thread, client, 1500);
  trace.At(100).Arrive(client, 80).At(110).Receive(thread, client, 0).Arrive(client, 120);
  trace.Read(thread, client, 200).Write(thread, client, 510);
  trace.At(120).Write(thread, callee).Block(thread, Op::kPoll);
  trace.At(300).Arrive(callee).Unblock(thread).Read(thread, callee).Write(thread, client);
  const Sliced sliced = trace.Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_EQ(sliced.hops[0].flags, kHopSetUp);
  EXPECT_EQ(sliced.hops[1].flags, 0);
  EXPECT_EQ(sliced.hops[1].link.position, 597);
  EXPECT_EQ(Spent(sliced.hops[1], Kind::kNetwork), 180);
}

TEST_F(Turns, AClientsHandshakeIsPartOfItsFirstCall) {
  trace.At(10).Receive(thread, client).At(20).Call(thread, Op::kConnect, callee);
  trace.At(30).Write(thread, callee, 517).At(90).Receive(thread, callee, 1500);
  trace.At(100).Write(thread, callee, 80).Write(thread, callee, 120).Block(thread, Op::kPoll);
  trace.At(200).Arrive(callee).Unblock(thread).Read(thread, callee).Write(thread, callee, 24);
  const Sliced sliced = trace.At(210).Write(thread, client).Slice();
  ASSERT_EQ(sliced.hops.at(0).calls.size(), 1);
  EXPECT_EQ(sliced.hops[0].calls[0].link.position, 597);
  EXPECT_EQ(Spent(sliced.hops[0], Kind::kNetwork), 180);
}

TEST_F(Turns, WhatLookedLikeAHelloDoesNotTakeAnotherThreadsCall) {
  const Id other = trace.Thread("server");
  const Id other_client = trace.Inbound();
  trace.At(10).Receive(thread, client).Write(thread, callee, 190).Receive(thread, callee, 800);
  trace.At(40).Receive(other, other_client).Write(other, callee).At(50).Write(thread, client);
  const Sliced sliced = trace.At(90).Receive(other, callee).Write(other, other_client).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_EQ(sliced.hops[0].calls.size(), 1);
  EXPECT_EQ(sliced.hops[1].calls.size(), 1);
}

TEST_F(Turns, WhatLookedLikeAHandshakeDoesNotTakeAnotherThreadsCall) {
  const Id other = trace.Thread("server");
  const Id other_client = trace.Inbound();
  trace.At(10).Receive(thread, client).Write(thread, callee, 190).Receive(thread, callee, 800);
  trace.At(20).Write(thread, callee, 126).At(30).Receive(thread, callee);
  trace.At(40).Receive(other, other_client).Write(other, callee).At(50).Write(thread, client);
  const Sliced sliced = trace.At(90).Receive(other, callee).Write(other, other_client).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_EQ(sliced.hops[0].calls.size(), 0);
  ASSERT_EQ(sliced.hops[1].calls.size(), 1);
  EXPECT_EQ(sliced.hops[1].calls[0].link.position, 316);
}

TEST_F(Turns, ACallThatTimesOutIsOnThePathBeforeItsRetry) {
  const Id retry = trace.Outbound();
  trace.At(10).Receive(thread, client).Write(thread, callee).Block(thread, Op::kPoll);
  trace.At(1010).Unblock(thread, 0).Call(thread, Op::kClose, callee).Write(thread, retry);
  trace.Block(thread, Op::kPoll).At(1100).Arrive(retry).Unblock(thread).Read(thread, retry);
  const Sliced sliced = trace.Write(thread, client).Slice();
  const Hop& hop = sliced.hops.at(0);
  ASSERT_EQ(hop.calls.size(), 2);
  EXPECT_FALSE(hop.calls[0].answered);
  EXPECT_TRUE(hop.calls[1].answered);
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 1090);
}

TEST_F(Turns, PipelinedRequestsAreFlaggedAndProveNothing) {
  trace.At(10).Receive(thread, client).At(12).Arrive(client).At(14).Write(thread, callee);
  trace.At(18).Receive(thread, callee).At(20).Write(thread, client).Read(thread, client);
  const Sliced sliced = trace.At(30).Write(thread, client).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  for (const Hop& hop : sliced.hops) EXPECT_EQ(hop.flags, kHopUnsplit);
  EXPECT_EQ(sliced.hops[0].calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(Turns, ALostReplyHurtsOnlyItsOwnRequest) {
  trace.At(10).Receive(thread, client).Write(thread, callee).At(50'010).Add({.type = Type::kGap});
  for (const Nanos time : {50'100, 50'200}) {
    trace.At(time).Receive(thread, client).At(time + 10).Write(thread, client);
  }
  const Sliced sliced = trace.Slice();
  ASSERT_EQ(sliced.hops.size(), 3);
  EXPECT_TRUE(sliced.hops[0].flags & kHopTouchesGap);
  EXPECT_GE(Spent(sliced.hops[0], Kind::kUnknown) + Spent(sliced.hops[0], Kind::kNetwork), 50'000);
  EXPECT_EQ(sliced.hops[2].flags, 0);
  EXPECT_EQ(sliced.hops[1].end - sliced.hops[1].start, 10 * kUnit);
}

TEST_F(Turns, TimeBeforeAMissedSwitchIsUnknownAndSaysWhy) {
  trace.At(10).Receive(thread, client).Off(thread, Off::kPreempted);
  const Sliced sliced = trace.At(50'010).Write(thread, client).Slice();
  const Segment segment = std::ranges::max(sliced.hops.at(0).segments, {}, &Segment::duration);
  EXPECT_EQ(std::tuple(segment.kind, segment.reason, segment.duration),
            std::tuple(Kind::kUnknown, Reason::kMissedSwitch, 50'000 * kUnit));
}

TEST_F(Turns, TimeInAGapIsBlamedOnNobody) {
  trace.At(10).Receive(thread, client).At(50'010).Add({.type = Type::kGap});
  const Sliced sliced = trace.At(50'020).Write(thread, client).Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kUnknown), 50'000);
  EXPECT_EQ(sliced.hops[0].flags, kHopTouchesGap);
}

TEST_F(Turns, ARequestThatStallsForAMinuteStaysWhole) {
  trace.At(10).Receive(thread, client).Write(thread, callee).Block(thread, Op::kRead, callee);
  trace.At(60'000'010).Arrive(callee).Unblock(thread, 100).Write(thread, client);
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kNetwork), 60'000'000);
  EXPECT_EQ(sliced.open_calls.size(), sliced.windows.size() - 1);
}

TEST_F(Turns, AOneWayStreamIsNoHang) {
  for (Nanos time = 10; time < 10'000'000; time += 100'000) trace.At(time).Receive(thread, client);
  const Sliced sliced = trace.Slice();
  EXPECT_TRUE(sliced.hops.empty());
  EXPECT_GT(sliced.Count(Unmatched::kNoReply), 0);
  EXPECT_LE(sliced.open_hops.size(), 6);
}

TEST_F(Turns, ALoopThatIsBusyBetweenConnectAndWriteIsNoSlowNetwork) {
  trace.At(10)
      .Receive(thread, client)
      .Call(thread, Op::kConnect, callee, -EINPROGRESS)
      .Poll(thread);
  trace.At(50'010).Poll(thread).Write(thread, callee).Block(thread, Op::kPoll);
  trace.At(50'110).Arrive(callee).Unblock(thread).Read(thread, callee).Write(thread, client);
  EXPECT_EQ(Spent(trace.Slice().hops.at(0), Kind::kNetwork), 100);
}

TEST_F(Turns, AConnectThatIsGivenUpAfterLongGotNoAnswer) {
  for (const Nanos wait : {250'000, 2'000}) {
    const Id peer = trace.Outbound();
    const Nanos start = wait == 2'000 ? 1'000'000 : 10;
    trace.At(start).Receive(thread, client).Call(thread, Op::kConnect, peer, -EINPROGRESS);
    trace.Block(thread, Op::kPoll).At(start + wait).Unblock(thread).Call(thread, Op::kClose, peer);
    trace.At(start + wait + 100).Write(thread, client);
  }
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(sliced.hops.at(0).calls.at(0).reason, Reason::kNoAnswer);
  EXPECT_EQ(sliced.hops.at(1).calls.at(0).reason, Reason::kNone);
}

TEST_F(Turns, ASlowConnectIsPartOfItsCall) {
  trace.At(10).Receive(thread, client).Call(thread, Op::kConnect, callee, -EINPROGRESS);
  trace.Block(thread, Op::kPoll).At(50'010).Unblock(thread).At(52'010).Write(thread, callee);
  trace.Receive(thread, callee).Write(thread, client);
  EXPECT_EQ(trace.Slice().hops.at(0).calls.at(0).start, kOrigin + 10 * kUnit);
}

}  // namespace
}  // namespace stitch
