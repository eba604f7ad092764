// How exchanges end, where the collector reports the states of sockets.
#include <gmock/gmock.h>

#include <cerrno>

#include "analysis/slice/trace_test.h"
#include "trace/event/socket_delay.h"

namespace stitch {
namespace {

using enum SocketState;
using testing::ElementsAre;

constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
constexpr Framing kHttp = Framing::kHttp1;
constexpr Nanos kSeconds = kSecond / kUnit;

Nanos Length(const Hop& hop) { return (hop.end - hop.start) / kUnit; }

// The parameter says whether the kernel closes a socket only after `close` has returned.
struct Ends : testing::TestWithParam<bool> {
  Ends() { trace.State(server, kConnected); }

  Trace& Ask() { return trace.Receive(loop, client).Frame(loop, kHttp, kWhole); }
  Trace& Reply() { return trace.Write(loop, client).Frame(loop, kHttp, kWhole); }
  Trace& Close(Id socket, SocketState state = kClosed) {
    if (GetParam()) return trace.Call(loop, Op::kClose, socket).State(socket, state, loop);
    return trace.State(socket, state, loop).Call(loop, Op::kClose, socket);
  }
  Trace& Tell(Type type, Id socket, uint32_t position) {
    return trace.Add({0, loop, socket, position, 0, type});
  }
  // Twenty small writes a second.
  void Stream(Nanos seconds) {
    for (Nanos part = 1; part <= 20 * seconds; ++part)
      trace.At(part * kSeconds / 20).Poll(loop).Write(loop, client, 20);
  }
  void BeginChunks() {
    Ask().At(10).Write(loop, client);
    trace.Add({0, loop, client, 0, 0, Type::kFrame, Op::kWrite, kFrameBegins,
               FrameDetail{.framing = kHttp, .chunked = true}.Pack()});
  }
  const Hop& Last(Nanos seconds = 3) {
    sliced = trace.At(seconds * kSeconds).Slice();
    return sliced.hops.at(sliced.hops.size() - 1);
  }

  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id client = trace.Inbound(80, 1), server = trace.Outbound(81);
  Sliced sliced{{}};
};
INSTANTIATE_TEST_SUITE_P(, Ends, testing::Bool());

TEST_P(Ends, AServerThatClosesFirstHasFailedWhateverItPolled) {
  Ask().At(50'000).Poll(loop).Poll(loop), Close(client);
  const Hop& hop = Last();
  EXPECT_EQ(hop.outcome, Outcome::kServerClosed);
  EXPECT_EQ(hop.status, Status::kFailed);
  EXPECT_TRUE(hop.doubts.empty());
  EXPECT_EQ(Length(hop), 50'000);
}

TEST_P(Ends, AServerThatClosesFirstHasFailedAfterItsClientsGoaway) {
  trace.Receive(loop, client).Frame(loop, Framing::kHttp2, kWhole, 0, 1);
  trace.Receive(loop, client, 17).Frame(loop, Framing::kHttp2, kFrameControl | kFrameGoodbye);
  trace.At(50'000), Close(client);
  EXPECT_EQ(Last().status, Status::kFailed);
}

TEST_P(Ends, OneThatClosesSecondHasNotThoughItNeverLooked) {
  Ask().At(40'000).State(client, kPeerClosed).At(50'000), Close(client, kClosedAfter);
  EXPECT_EQ(Last().outcome, Outcome::kGivenUp);
  EXPECT_EQ(Last().status, Status::kUnknown);
}

TEST_P(Ends, AfterAResetNoStateTellsOfTheClose) {
  Ask().At(40'000).State(client, kPeerReset).At(50'000).Call(loop, Op::kClose, client);
  EXPECT_EQ(Last().outcome, Outcome::kGivenUp);
  EXPECT_EQ(Length(Last()), 50'000);
}

TEST_P(Ends, AReplyComesTooLateUnlessItsClientOnlyClosedItsOwnSide) {
  const Id half = trace.Inbound();
  trace.Receive(loop, half).State(half, kPeerClosed).At(50'000).Write(loop, half);
  Ask().At(90'000).State(client, kPeerClosed).At(99'000), Reply();
  EXPECT_EQ(Last().outcome, Outcome::kClientLeft);
  EXPECT_EQ(sliced.hops[0].outcome, Outcome::kReplied);
}

TEST_P(Ends, OnlyAResetShowsThatItWasNotRead) {
  Ask().At(90'000).State(client, kPeerClosed).At(99'000);
  GetParam() ? Reply().At(99'500).State(client, kPeerReset)
             : (trace.State(client, kPeerReset), Reply());
  EXPECT_EQ(Last().outcome, Outcome::kGivenUp);
}

TEST_P(Ends, AClientMayCloseOnAReplyBeforeItsWriteIsReported) {
  const Framing framing = GetParam() ? kHttp : Framing::kHttp2;
  const int32_t stream = GetParam() ? 0 : 1;
  trace.Receive(loop, client).Frame(loop, framing, kWhole, 0, stream);
  trace.At(90'000).State(client, kPeerClosed);
  trace.At(90'020).Write(loop, client).Frame(loop, framing, kWhole, 0, stream);
  EXPECT_EQ(Last().outcome, Outcome::kReplied);
  if (stream != 0) return;  // Its hop is over with its last frame.
  trace.At(90'500).State(client, kPeerReset);
  EXPECT_EQ(Last().outcome, Outcome::kGivenUp);
}

TEST_P(Ends, AClientHasNotHadAReplyThatFollowsFromItsClose) {
  Ask().At(90'000).State(client, kPeerClosed).At(90'010);
  GetParam() ? trace.Poll(loop) : trace.Read(loop, client, 0);
  trace.At(90'020), Reply();
  EXPECT_EQ(Last().outcome, Outcome::kClientLeft);
}

TEST_P(Ends, OnAUnixSocketAPollLeavesInDoubtWhoLeft) {
  const Id local = trace.Object(ObjectKind::kUnix, true);
  trace.Receive(loop, local).Frame(loop, kHttp, kWhole);
  trace.At(50'000).Poll(loop).Call(loop, Op::kClose, local);
  EXPECT_EQ(Last().outcome, Outcome::kUnknown);
  EXPECT_TRUE(Last().doubts.Has(Doubt::kWhoLeftUnseen));
}

TEST_P(Ends, AFirstRequestThatIsClosedOnUnreadHasFailed) {
  trace.Arrive(client).At(300), Close(client);
  const Hop& hop = Last();
  EXPECT_EQ(hop.outcome, Outcome::kDroppedUnread);
  EXPECT_EQ(hop.status, Status::kFailed);
  EXPECT_EQ(Length(hop), 300);
}

TEST_P(Ends, ALaterRequestThatIsClosedOnUnreadAndNotSentAgainHasFailed) {
  Ask(), Reply().At(1'000).Arrive(client).At(1'300), Close(client);
  EXPECT_EQ(Last().outcome, Outcome::kDroppedUnread);
  EXPECT_EQ(Last().flags, kHopNoReply);
  trace.At(90'000).Arrive(trace.Inbound(80, 1));
  EXPECT_EQ(Last().flags, kHopNoReply | kHopSetUp);
}

TEST_P(Ends, OneThatIsPassedOnUnreadHasNot) {
  trace.Arrive(client).At(300'000).Call(loop, Op::kClose, client);
  EXPECT_THAT(trace.At(kSeconds).Slice().hops, testing::IsEmpty());
}

TEST_P(Ends, ARefusalMayPrecedeTheReadOfItsRequest) {
  trace.Arrive(client).At(150'000).Write(loop, client);
  Tell(Type::kCode, client, 503).Frame(loop, Framing::kUnknown, kFrameLost | kFrameReset);
  trace.At(150'100).Read(loop, client).Frame(loop, kHttp, kWhole);
  trace.At(190'000).State(client, kPeerClosed), Close(client, kClosedAfter);
  const Hop& hop = Last();
  EXPECT_EQ(sliced.hops.size(), 1);
  EXPECT_EQ(std::tuple(hop.outcome, hop.status, hop.code, Length(hop)),
            std::tuple(Outcome::kReplied, Status::kFailed, 503U, 150'000));
}

TEST_P(Ends, InsideTlsAReplyWithNoLengthLastsUntilItsFin) {
  trace.Receive(loop, client).Frame(loop, kHttp, kWhole | kFrameInTls);
  trace.Add({0, loop, client, 0, 0, Type::kFrame, Op::kWrite, kFrameBegins | kFrameInTls,
             FrameDetail{kHttp}.Pack()});
  trace.Write(loop, client).At(kSeconds), Close(client);
  EXPECT_EQ(Length(Last()), kSeconds);
  EXPECT_EQ(Last().outcome, Outcome::kReplied);
}

TEST_P(Ends, InsideTlsAReplyWithNoLengthMayEndAtItsGoodbye) {
  trace.Receive(loop, client).Frame(loop, kHttp, kWhole | kFrameInTls);
  trace.Add({0, loop, client, 0, 0, Type::kFrame, Op::kWrite, kFrameBegins | kFrameInTls,
             FrameDetail{kHttp}.Pack()});
  trace.Write(loop, client).At(kSeconds).Write(loop, client, 24);
  trace.Frame(loop, kHttp, kFrameInTls | kFrameControl | kFrameGoodbye);
  trace.At(kSeconds + 100).State(client, kPeerClosed), Close(client, kClosedAfter);
  EXPECT_EQ(Length(Last()), kSeconds);
  EXPECT_EQ(Last().outcome, Outcome::kReplied);
}

TEST_P(Ends, AClientHasLeftWhoseAlertIsReadWithItsGoaway) {
  trace.Receive(loop, client).Frame(loop, Framing::kHttp2, kWhole | kFrameInTls, 0, 1).At(50'000);
  GetParam() ? trace.Arrive(client, 63) : trace.Arrive(client, 39).Arrive(client, 24);
  trace.Read(loop, client, 63);
  trace.Frame(loop, Framing::kHttp2, kFrameInTls | kFrameControl | kFrameGoodbye), Close(client);
  EXPECT_EQ(Last().outcome, Outcome::kGivenUp);
}

TEST_P(Ends, ATurnHasTheStatusAndOperationThatAreToldOfIt) {
  const auto fail = [&](Id socket, Code code) {
    Tell(Type::kCode, socket, code).Frame(loop, Framing::kUnknown, 0, 0, 0, Status::kFailed);
  };
  trace.Receive(loop, client).At(10).Write(loop, server);
  Tell(Type::kNote, server, trace.Named(ObjectKind::kEndpoint, "SELECT"));
  trace.At(20).Receive(loop, server), fail(server, 1205);
  trace.At(30).Write(loop, client), fail(client, 1213);
  const Hop& hop = Last();
  const Call& call = hop.calls.at(0);
  EXPECT_EQ(std::pair(hop.status, hop.code), std::pair(Status::kFailed, 1213U));
  EXPECT_EQ(std::tuple(call.status, call.code, call.operation.name),
            std::tuple(Status::kFailed, 1205U, "SELECT"));
}

TEST_P(Ends, AReplyMayShowThatItsRequestWasOnlyAWaitForWork) {
  trace.Receive(loop, client).Frame(loop, Framing::kMongo, kWhole).At(50'000).Write(loop, client);
  trace.Add({0, loop, client, 0, 0, Type::kFrame, Op::kWrite, kWhole,
             FrameDetail{.framing = Framing::kMongo, .incidental = true}.Pack()});
  EXPECT_EQ(Last().flags, kHopSetUp);
}

TEST_P(Ends, WhatSeemsAnAlertIsAReplyUnlessACloseFollows) {
  trace.Receive(loop, client).Frame(loop, Framing::kUnknown, kFrameInTls | kFrameControl);
  for (const Nanos at : {Nanos{1'000}, Nanos{2'000}, kSeconds}) {
    trace.At(at).Receive(loop, client).At(at + 300).Write(loop, client, 24);
    trace.Frame(loop, Framing::kUnknown, kFrameInTls | kFrameControl | kFrameGoodbye);
  }
  Close(client), Last();
  std::vector<Outcome> outcomes;
  for (const Hop& hop : sliced.hops) {
    outcomes.push_back(hop.outcome);
    EXPECT_EQ(Length(hop), 300);
  }
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kReplied, Outcome::kReplied, Outcome::kServerClosed));
}

TEST_P(Ends, AClientThatClosesOnItHasNotGivenUp) {
  trace.Receive(loop, client).Frame(loop, Framing::kUnknown, kFrameInTls | kFrameControl);
  trace.At(1'000).Receive(loop, client).At(21'000).Write(loop, client, 24);
  trace.Frame(loop, Framing::kUnknown, kFrameInTls | kFrameControl | kFrameGoodbye);
  trace.At(21'100).State(client, kPeerClosed).At(21'300), Close(client, kClosedAfter);
  EXPECT_TRUE(Last().doubts.Has(Doubt::kWhoLeftUnseen));
  trace.At(21'200).Write(loop, client, 24);
  EXPECT_EQ(Last().outcome, Outcome::kReplied);
}

TEST_P(Ends, AnUnreadRequestHangsForAsLongAsItsClientWaits) {
  Ask(), Reply().Lock(loop, trace.Object(ObjectKind::kFutex)).At(1'000).Arrive(client);
  for (Nanos second = 2; second < 90; second += 8)
    trace.At(second * kSeconds).State(client, kUnread);
  trace.At(90 * kSeconds).State(client, kPeerClosed), Last(95);
  ASSERT_FALSE(sliced.open_hops.empty());
  EXPECT_NEAR(Length(sliced.open_hops.back()), 90 * kSeconds, kSeconds);
}

TEST_P(Ends, ARequestPassedOnWithNoFramesHangsWhileItsClientWaits) {
  trace.Receive(loop, client).At(10).Call(loop, Op::kClose, client).Poll(loop);
  for (Nanos second = 2; second < 70; second += 8)
    trace.At(second * kSeconds).State(client, kAwaited);
  trace.At(70 * kSeconds).State(client, kPeerClosed);
  const Hop& hop = Last(72);
  EXPECT_EQ(std::pair(hop.outcome, Length(hop)), std::pair(Outcome::kClientLeft, 70 * kSeconds));
  EXPECT_GT(sliced.open_hops.size(), 130);
}

TEST_P(Ends, AnUntracedHeirsReplyIsNoFailure) {
  Ask().At(10).Call(loop, Op::kClose, client).Skip(client, 50);
  trace.At(50'000).State(client, kClosed);
  EXPECT_THAT(trace.At(kSeconds).Slice().hops, testing::IsEmpty());
}

TEST_P(Ends, WithNoFramesALostRequestHangsWhereAllOthersHaveHadReplies) {
  const Id other = trace.Inbound();
  for (Nanos at = 0; at < 100; ++at)
    trace.At(at).Poll(loop).Receive(loop, other).Write(loop, other);
  trace.At(1'000).Poll(loop).Receive(loop, client);
  trace.At(2'000).Poll(loop).Receive(loop, other).Write(loop, other).Poll(loop);
  trace.At(2 * kSeconds).State(client, kAwaited), Last(4);
  EXPECT_FALSE(sliced.open_hops.empty());

  // Its server takes messages that need no reply too.
  const Id notices = trace.Inbound();
  for (const Nanos at : {Nanos{1'500}, kSeconds})
    trace.At(at).Poll(loop).Receive(loop, notices).Poll(loop);
  Last(4);
  for (const Hop& hop : sliced.open_hops) EXPECT_NE(hop.link.connection, client);
}

TEST_P(Ends, AStreamThatEndsByItselfIsARequestOfItsWholeLength) {
  BeginChunks(), Stream(12), trace.Frame(loop, kHttp, kFrameEnds);
  const Hop& hop = Last(14);
  EXPECT_EQ(std::pair(hop.outcome, Length(hop)), std::pair(Outcome::kReplied, 12 * kSeconds));
  EXPECT_TRUE(hop.doubts.empty());
}

TEST_P(Ends, OneThatItsClientLeavesWasASubscription) {
  BeginChunks(), Stream(12), trace.State(client, kPeerClosed).Frame(loop, kHttp, kFrameEnds);
  const Hop& hop = Last(14);
  EXPECT_EQ(std::pair(hop.outcome, Length(hop)), std::pair(Outcome::kClientLeft, Nanos{10}));
  EXPECT_TRUE(hop.doubts.Has(Doubt::kSubscription));
}

TEST_P(Ends, WithNoFramesAStreamEndsByDryingUp) {
  trace.Receive(loop, client), Stream(3);
  EXPECT_EQ(Length(Last(5)), 3 * kSeconds);
  trace.At(3 * kSeconds + 20'000).State(client, kPeerClosed);
  EXPECT_EQ(Length(Last(5)), kSeconds / 20);
}

TEST_P(Ends, EachRefusedConnectIsACall) {
  const Id blocking = trace.Unconnected(), quick = trace.Unconnected(), slow = trace.Unconnected();
  Ask().At(10).State(blocking, kRefused).Call(loop, Op::kConnect, blocking, -ECONNREFUSED);
  trace.Call(loop, Op::kClose, blocking).At(20).State(quick, kRefused);
  trace.Call(loop, Op::kConnect, quick, -EINPROGRESS).Call(loop, Op::kClose, quick);
  trace.At(30).Call(loop, Op::kConnect, slow, -EINPROGRESS).Block(loop, Op::kPoll);
  trace.At(40'000).State(slow, kRefused).Unblock(loop).Call(loop, Op::kClose, slow);
  trace.Poll(loop), Close(client);
  const Hop& hop = Last();
  EXPECT_EQ(hop.status, Status::kFailed);
  ASSERT_EQ(hop.calls.size(), 3);
  for (const Call& call : hop.calls) EXPECT_EQ(call.outcome, Outcome::kRefused);
}

TEST_P(Ends, EachWriteThatFindsAKeptConnectionBrokenIsACall) {
  for (const Nanos at : {10, 20}) trace.At(at), Ask().Write(loop, server, -EPIPE), Reply();
  ASSERT_EQ(Last().calls.size(), 1);
  const Call& call = Last().calls[0];
  EXPECT_EQ(call.outcome, Outcome::kServerClosed);
  EXPECT_EQ(call.server.port, 81);
}

TEST_P(Ends, OthersExchangesOnAYoungConnectionAreNotACallsHandshakeNorItsDelay) {
  const Id other = trace.Thread("other");
  const auto send = [&](Id thread) { trace.Write(thread, server).Frame(thread, kHttp, kWhole); };
  const auto receive = [&] { trace.Unblock(loop).Read(loop, server).Frame(loop, kHttp, kWhole); };
  send(other), Ask().At(10), send(loop);
  trace.Block(loop, Op::kPoll).At(20'000).Arrive(server), receive();
  trace.Block(loop, Op::kPoll).At(30'000), send(other);
  for (const auto& [at, delay] :
       {std::pair(30'000, SocketDelay::kHeldBack), {49'000, SocketDelay::kSent}})
    trace.At(at).Add({0, 0, server, 0, 0, Type::kSocket, Op::kOther, static_cast<uint8_t>(delay)});
  trace.At(50'000).Arrive(server), receive(), Reply();
  EXPECT_EQ(Last().calls.at(0).start, kOrigin + 10 * kUnit);
  for (const Segment& segment : Last().segments) EXPECT_EQ(segment.reason, Reason::kNone);
}

TEST_P(Ends, ACallHasItsOutcomeAndWhatItsFramesSay) {
  const Id closing = trace.Outbound(82), silent = trace.Outbound(83);
  Ask().At(10).Write(loop, server).Frame(loop, kHttp, kWhole);
  Tell(Type::kNote, server, trace.Named(ObjectKind::kEndpoint, "GET /a"))
      .At(20)
      .Receive(loop, server);
  Tell(Type::kCode, server, 503).Frame(loop, kHttp, kWhole, 0, 0, Status::kFailed);
  trace.At(30).Write(loop, closing).Frame(loop, kHttp, kWhole);
  trace.At(40).State(closing, kPeerClosed), Close(closing, kClosedAfter);
  trace.At(50).Write(loop, silent).Frame(loop, kHttp, kWhole).At(60), Close(silent), Reply();
  const std::vector<Call>& calls = Last().calls;
  ASSERT_EQ(calls.size(), 3);
  EXPECT_EQ(std::tuple(calls[0].outcome, calls[0].status, calls[0].code, calls[0].operation.name),
            std::tuple(Outcome::kReplied, Status::kFailed, 503U, "GET /a"));
  EXPECT_EQ(calls[1].outcome, Outcome::kServerClosed);
  EXPECT_EQ(calls[2].outcome, Outcome::kClientLeft);
}

}  // namespace
}  // namespace stitch
