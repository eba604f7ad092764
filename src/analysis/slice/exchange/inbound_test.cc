// Requests whose clients give up, or go on sending after the reply.
#include <gtest/gtest.h>

#include <cerrno>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

using enum SocketState;

constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
constexpr Framing kHttp = Framing::kHttp1;

struct Inbound : testing::Test {
  Inbound() { trace.State(trace.Outbound(81), kConnected); }

  void Ask(uint8_t flags = 0) {
    trace.Receive(loop, client, 100).Frame(loop, kHttp, kWhole | flags);
  }
  void Tell(Op op, uint32_t position, uint8_t flags, Status status = Status::kUnknown) {
    trace.Add({0, loop, client, position, 0, Type::kFrame, op, flags,
               FrameDetail{.framing = kHttp, .status = status, .bounded = true}.Pack()});
  }
  void ReadGoodbye() {
    trace.Read(loop, client, 24);
    Tell(Op::kRead, 100, kFrameInTls | kFrameControl | kFrameGoodbye);
  }
  void ReplyInTls() { Tell(Op::kWrite, 0, kWhole | kFrameInTls), trace.Write(loop, client); }
  void CloseInTls(SocketState state) {
    trace.Write(loop, client, 24).Frame(loop, kHttp, kFrameInTls | kFrameControl | kFrameGoodbye);
    trace.State(client, state, loop).Call(loop, Op::kClose, client);
  }
  void ResetAll(uint32_t bytes = 124) {
    trace.Add({0, 0, client, bytes, 0, Type::kState, Op::kOther, static_cast<uint8_t>(kAllReset)});
  }
  const Hop& Last() {
    sliced = trace.At(3 * kSecond / kUnit).Slice();
    return sliced.hops.at(sliced.hops.size() - 1);
  }

  Trace trace;
  const Id loop = trace.Thread("loop");
  Id client = trace.Inbound(80, 1);
  Sliced sliced{{}};
};

TEST_F(Inbound, AReplyIsTooLateThoughOnlyItsHeadCouldBeWritten) {
  Ask(), trace.At(30'000).State(client, kPeerClosed);
  trace.At(80'000).State(client, kPeerReset).Write(loop, client), Tell(Op::kWrite, 0, kFrameBegins);
  trace.At(80'100).Write(loop, client, -EPIPE).Call(loop, Op::kClose, client);
  EXPECT_EQ(Last().outcome, Outcome::kGivenUp);
}

TEST_F(Inbound, AClientMayGiveUpWithAGoodbye) {
  Ask(kFrameInTls), trace.At(30'000).Arrive(client, 24).State(client, kPeerClosed), ReadGoodbye();
  trace.At(80'000), Tell(Op::kWrite, 0, kWhole | kFrameInTls);
  trace.State(client, kPeerReset).Write(loop, client).Call(loop, Op::kClose, client);
  EXPECT_EQ(Last().outcome, Outcome::kGivenUp);
}

TEST_F(Inbound, OneThatHalfClosesSoAtOnceReadsOn) {
  Ask(kFrameInTls), trace.At(100).Arrive(client, 24).State(client, kPeerClosed);
  trace.At(30'000), ReadGoodbye();
  trace.At(80'000), Tell(Op::kWrite, 0, kWhole | kFrameInTls);
  trace.Write(loop, client).State(client, kClosedAfter, loop).Call(loop, Op::kClose, client);
  EXPECT_EQ(Last().outcome, Outcome::kReplied);
}

TEST_F(Inbound, AGoodbyeIsNotTheRestOfARequest) {
  Ask(kFrameInTls), trace.At(100).Block(loop, Op::kPoll);
  trace.At(50'000).Arrive(client, 24).Unblock(loop), ReadGoodbye();
  trace.At(50'100).State(client, kClosedAfter, loop).Call(loop, Op::kClose, client);
  const Hop& hop = Last();
  EXPECT_EQ(hop.request_size, 100);
  for (const Segment& segment : hop.segments) EXPECT_NE(segment.reason, Reason::kSlowSender);
}

TEST_F(Inbound, ARequestMayComeUnframedBehindTheBodyOfOneThatHasHadItsReply) {
  trace.Receive(loop, client, 100), Tell(Op::kRead, 0, kFrameBegins);
  trace.At(100).Write(loop, client), Tell(Op::kWrite, 0, kWhole);
  trace.At(10'000).Poll(loop).Receive(loop, client, 4'000);
  trace.At(20'000).Poll(loop).Receive(loop, client, 2'045);
  Tell(Op::kRead, 6'099, kFrameEnds), Tell(Op::kRead, 4'100, kFrameLost);
  trace.At(60'000).Write(loop, client);
  const Hop& hop = Last();
  EXPECT_FALSE(hop.flags & kHopSetUp);
  EXPECT_EQ(hop.request_size, 45);
  EXPECT_EQ(hop.end - hop.start, 40'000 * kUnit);
  EXPECT_TRUE(hop.doubts.Has(Doubt::kFramesLost));
}

TEST_F(Inbound, AClientHasGivenUpWhoseResetComesAfterTheServersClose) {
  Ask(), trace.At(300'000).State(client, kPeerClosed);
  trace.At(800'000).Write(loop, client), Tell(Op::kWrite, 0, kWhole);
  trace.At(800'100).State(client, kClosedAfter, loop).Call(loop, Op::kClose, client);
  EXPECT_EQ(Last().outcome, Outcome::kClientLeft);  // An older collector tells no more.
  trace.At(810'000).State(client, kPeerReset);
  EXPECT_EQ(Last().outcome, Outcome::kGivenUp);
  EXPECT_EQ(Last().end - Last().start, 800'000 * kUnit);
}

TEST_F(Inbound, ALateResetFromAfarInsideTlsShowsThatTheClientGaveUp) {
  client = trace.InboundFromAfar();
  Ask(kFrameInTls), trace.At(30'000).Arrive(client, 24).State(client, kPeerClosed), ReadGoodbye();
  trace.At(80'000), ReplyInTls(), trace.At(80'050), CloseInTls(kClosedAfter);
  trace.At(380'000).State(client, kPeerReset).At(380'050), ResetAll();
  EXPECT_EQ(Last().outcome, Outcome::kGivenUp);
}

TEST_F(Inbound, AClientHasGivenUpThoughItsGoodbyeIsReadAfterTheReply) {
  client = trace.InboundFromAfar();
  Ask(kFrameInTls), trace.At(30'000).Arrive(client, 24).State(client, kPeerClosed);
  trace.At(80'000), ReplyInTls(), trace.At(81'000), ReadGoodbye();
  trace.State(client, kClosedAfter, loop).Call(loop, Op::kClose, client);
  trace.At(90'000).State(client, kPeerReset), Last();
  EXPECT_EQ(sliced.hops[0].outcome, Outcome::kGivenUp);
  EXPECT_EQ(sliced.hops[0].end - sliced.hops[0].start, 80'000 * kUnit);
}

TEST_F(Inbound, ALateResetShowsThatTheClientGaveUpWithNoFrames) {
  trace.Receive(loop, client).At(30'000).State(client, kPeerClosed).At(80'000).Write(loop, client);
  trace.State(client, kClosedAfter, loop).Call(loop, Op::kClose, client);
  trace.At(90'000).State(client, kPeerReset);
  EXPECT_EQ(Last().outcome, Outcome::kGivenUp);
}

TEST_F(Inbound, OneThatHalfClosesLateAndAcknowledgesItsReplyHasHadIt) {
  Ask(), trace.At(30'000).State(client, kPeerClosed);
  trace.At(80'000).Write(loop, client), Tell(Op::kWrite, 0, kWhole);
  trace.At(80'100).State(client, kClosedAfter, loop).Call(loop, Op::kClose, client);
  trace.At(90'000).State(client, kDelivered);
  EXPECT_EQ(Last().outcome, Outcome::kReplied);
}

TEST_F(Inbound, AClientThatHalfClosesLateHasNotHadAReplyThatWasBrokenOff) {
  Ask(), trace.At(30'000).State(client, kPeerClosed);
  trace.At(80'000).Write(loop, client), Tell(Op::kWrite, 0, kFrameBegins);
  trace.At(80'100).State(client, kClosedAfter, loop).Call(loop, Op::kClose, client);
  trace.At(90'000).State(client, kDelivered);
  EXPECT_EQ(Last().outcome, Outcome::kClientLeft);
}

TEST_F(Inbound, OneWhoseGoodbyeHasNoFinBehindItReadsOn) {
  Ask(kFrameInTls), trace.At(30'000).Arrive(client, 24), ReadGoodbye();
  trace.At(80'000), ReplyInTls(), trace.At(80'050), CloseInTls(kClosed);
  EXPECT_EQ(Last().outcome, Outcome::kReplied);
}

TEST_F(Inbound, ItMayThenCloseFirstAndResetTheServersGoodbye) {
  client = trace.InboundFromAfar();
  Ask(kFrameInTls), trace.At(30'000).Arrive(client, 24), ReadGoodbye();
  trace.At(80'000), ReplyInTls(), trace.At(80'200).State(client, kPeerClosed);
  trace.At(80'250), CloseInTls(kClosedAfter), trace.At(80'400).State(client, kPeerReset);
  EXPECT_EQ(Last().outcome, Outcome::kReplied);
}

TEST_F(Inbound, NextDoorAResetThatFollowsTheWriteIsOfThatGoodbye) {
  Ask(kFrameInTls), trace.At(30'000).State(client, kPeerClosed);
  trace.At(80'000), ReplyInTls(), trace.At(80'050).State(client, kPeerReset);
  trace.Write(loop, client, 24).Call(loop, Op::kClose, client);
  EXPECT_EQ(Last().outcome, Outcome::kReplied);
}

TEST_F(Inbound, AResetFromAfarMayBeOfTheServersGoodbye) {
  client = trace.InboundFromAfar();
  Ask(kFrameInTls), trace.At(30'000).State(client, kPeerClosed);
  trace.At(80'000), ReplyInTls(), trace.At(81'000), CloseInTls(kClosedAfter);
  trace.At(81'100).State(client, kPeerReset);
  EXPECT_TRUE(Last().doubts.Has(Doubt::kGuessedOutcome));
  EXPECT_EQ(Last().outcome, Outcome::kReplied);
}

TEST_F(Inbound, OnlyAResetOfTheReplyItselfIsAFailureWhateverTheClientSaid) {
  Nanos at = 0;
  for (const bool says_goodbye : {false, true}) {
    for (const uint32_t all_reset : {0, 24, 124}) {
      client = trace.InboundFromAfar();
      trace.At(at), Ask(kFrameInTls), trace.At(at + 30'000);
      if (says_goodbye) trace.Arrive(client, 24), ReadGoodbye();
      trace.State(client, kPeerClosed).At(at + 80'000);
      Tell(Op::kWrite, 0, kWhole | kFrameInTls, Status::kOk), trace.Write(loop, client);
      trace.At(at + 81'000), CloseInTls(kClosedAfter);
      trace.At(at + 90'000).State(client, kPeerReset).At(at + 91'000);
      if (all_reset != 0) ResetAll(all_reset);
      const Hop& hop = Last();
      EXPECT_EQ(hop.outcome, all_reset > 24 ? Outcome::kGivenUp : Outcome::kReplied);
      EXPECT_EQ(hop.doubts.Has(Doubt::kGuessedOutcome), all_reset <= 24);
      EXPECT_EQ(hop.status, all_reset > 24 ? Status::kOk : Status::kUnknown);
      at += 100'000;
    }
  }
}

TEST_F(Inbound, AGoodbyeAfterOnlyAHandshakeIsNoRequestThoughItsAnswerFails) {
  for (const int32_t size : {517, 80}) {
    trace.Receive(loop, client, size).Frame(loop, Framing::kUnknown, kFrameInTls | kFrameControl);
    trace.Write(loop, client, 800).Frame(loop, Framing::kUnknown, kFrameInTls | kFrameControl);
  }
  trace.At(50'000).Arrive(client, 24).State(client, kPeerReset).Read(loop, client, 24);
  trace.At(50'500).Write(loop, client, -ECONNRESET).Call(loop, Op::kClose, client);
  EXPECT_TRUE(Last().flags & kHopSetUp);
}

// Such a close sends a reset itself, and leaves no socket to hear the client's.
TEST_F(Inbound, AServerMayCloseOnItsClientsGoodbyeUnread) {
  const auto outcome = [&](Id socket, Nanos at, bool reset = false) {
    client = socket;
    trace.At(at), Ask(kFrameInTls);
    trace.At(at + 30'000).Arrive(client, 24).State(client, kPeerClosed);
    trace.At(at + 80'000), ReplyInTls();
    trace.State(client, kClosedAfter, loop).Call(loop, Op::kClose, client);
    if (reset) trace.At(at + 90'000), ResetAll(100);
    return Last().outcome;
  };
  EXPECT_EQ(outcome(client, 0), Outcome::kReplied);  // Next door, or a reset would have come.
  EXPECT_EQ(outcome(trace.InboundFromAfar(), 1'000'000, true), Outcome::kGivenUp);
  EXPECT_EQ(outcome(trace.InboundFromAfar(), 2'000'000), Outcome::kReplied);
  EXPECT_TRUE(Last().doubts.Has(Doubt::kGuessedOutcome));
}

}  // namespace
}  // namespace stitch
