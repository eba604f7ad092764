#include <gmock/gmock.h>
#include <sys/syscall.h>

#include "analysis/slice/trace_test.h"
#include "base/core/known_bug.h"

namespace stitch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Nanos kSeconds = kSecond / kUnit;
constexpr Framing kHttp = Framing::kHttp1;
constexpr FrameDetail kWithLength = {.framing = kHttp, .bounded = true};
constexpr FrameDetail kChunked = {.framing = kHttp, .chunked = true};
constexpr Framing kHttp2 = Framing::kHttp2;
constexpr FrameDetail kShortStream = {.framing = kHttp2, .bounded = true};
constexpr FrameDetail kStreamed = {.framing = kHttp2, .chunked = true};

struct InMidReply : testing::Test {
  // The thread reads a request, and writes the head of its reply.
  void Begin(Id socket, FrameDetail detail, uint8_t flags = 0) {
    trace.Receive(thread, socket).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
    trace.Write(thread, socket);
    trace.Add({0, thread, socket, 0, 0, Type::kFrame, Op::kWrite,
               static_cast<uint8_t>(kFrameBegins | flags), detail.Pack()});
  }
  void BeginStream(int32_t stream, FrameDetail detail) {
    trace.Receive(thread, client).Frame(thread, kHttp2, kFrameBegins | kFrameEnds, 0, stream);
    trace.Write(thread, client);
    trace.Add(
        {0, thread, client, 0, stream, Type::kFrame, Op::kWrite, kFrameBegins, detail.Pack()});
  }
  void End(Id socket) { trace.Write(thread, socket).Frame(thread, kHttp, kFrameEnds); }
  Trace& Glance() { return trace.Call(thread, Op::kPoll); }
  Trace& SleepUntil(Nanos time, int32_t ready = 1) {
    return trace.Block(thread, Op::kPoll).At(time).Unblock(thread, ready);
  }
  Sliced SliceAt(Nanos time) { return trace.At(time).Slice(); }

  Trace trace;
  const Id thread = trace.Thread("server");
  const Id client = trace.Inbound(), other = trace.Inbound();
  const Id x = trace.Outbound(81), y = trace.Outbound(81);
};

TEST_F(InMidReply, ALoopsCallsGoToTheRepliesThatFollowTheirAnswers) {
  Begin(client, kChunked), Begin(other, kChunked);
  SleepUntil(40'000, 0).Write(thread, x);
  SleepUntil(41'000, 0).Write(thread, y);
  SleepUntil(42'000).Receive(thread, y), Glance(), End(client);
  SleepUntil(43'000).Receive(thread, x), Glance(), End(other);
  for (const Hop& hop : SliceAt(kSeconds).hops)
    EXPECT_THAT(Callees(hop), ElementsAre(hop.link.connection == client ? y : x));
}

TEST_F(InMidReply, ALoopKeepsEachOfSeveralCallsInARow) {
  Begin(client, kChunked);
  trace.At(10).Write(thread, x);
  SleepUntil(1'000).Receive(thread, x).At(1'010).Write(thread, y);
  SleepUntil(2'000).Receive(thread, y), End(client);
  EXPECT_THAT(Callees(SliceAt(kSeconds).hops.at(0)), ElementsAre(x, y));
}

// The join keeps only an unanswered call for a callee that ends long after it.
struct InMidAnswer : InMidReply {
  void Send() {
    trace.Receive(thread, client).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
    trace.Write(thread, x).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
  }
  void Ask(FrameDetail detail) {
    Send(), SleepUntil(1'000).Receive(thread, x);
    trace.Add({0, thread, x, 0, 0, Type::kFrame, Op::kRead, kFrameBegins, detail.Pack()});
  }
  void Relay() { trace.Write(thread, client).Frame(thread, kHttp, kFrameBegins); }
  void Close() { trace.Call(thread, Op::kClose, x).Call(thread, Op::kClose, client); }
  bool Answered(Nanos time = kSeconds) { return SliceAt(time).hops.at(0).calls.at(0).answered; }
  Outcome Ending() { return SliceAt(kSeconds).hops.at(0).calls.at(0).outcome; }
};

TEST_F(InMidAnswer, ACallThatIsClosedIsGivenUp) {
  Ask(kChunked), Relay(), SleepUntil(100'000), Close();
  EXPECT_FALSE(Answered());
}

TEST_F(InMidAnswer, AClosedCallWhoseAnswerHasNoLengthIsGivenUp) {
  Ask({.framing = kHttp}), Relay(), SleepUntil(100'000), Close();
  EXPECT_FALSE(Answered());
}

TEST_F(InMidAnswer, ACallThatStaysOpenWhenItsClientHasLeftIsGivenUp) {
  Ask(kChunked), Relay(), SleepUntil(100'000).Call(thread, Op::kClose, client);
  EXPECT_FALSE(Answered());
}

TEST_F(InMidAnswer, ACallThatTheEndOfTracingCutsOffIsGivenUp) {
  Ask(kWithLength);
  EXPECT_FALSE(Answered());
}

TEST_F(InMidAnswer, ACallOfWhichOnlyTheHeadIsWantedIsAnswered) {
  Ask({.framing = kHttp});
  trace.Call(thread, Op::kClose, x)
      .Write(thread, client)
      .Frame(thread, kHttp, kFrameBegins | kFrameEnds);
  EXPECT_TRUE(Answered());
}

TEST_F(InMidAnswer, ASubscriptionIsAnswered) {
  Ask({.framing = kHttp}), Relay();
  EXPECT_TRUE(Answered(15 * kSeconds));
}

TEST_F(InMidAnswer, ACallerThatClosesOnItsHeadLeavesItUnread) {
  Ask(kWithLength), Close();
  EXPECT_EQ(Ending(), Outcome::kLeftUnread);
}

TEST_F(InMidAnswer, ACallerThatClosesLaterWithMoreAtHandLeavesItUnread) {
  Ask(kWithLength), trace.Arrive(x), SleepUntil(100'000), Close();
  EXPECT_EQ(Ending(), Outcome::kLeftUnread);
}

TEST_F(InMidAnswer, ACallerThatRepliesAndNeverClosesLeavesItUnread) {
  Ask(kWithLength), trace.Write(thread, client).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
  EXPECT_EQ(Ending(), Outcome::kLeftUnread);
}

TEST_F(InMidAnswer, ACallerThatRejectsAPartOfTheHeadLeavesItUnread) {
  Send(), SleepUntil(1'000).Arrive(x, 5000).Read(thread, x, 4096), Close();
  EXPECT_EQ(Ending(), Outcome::kLeftUnread);
}

TEST_F(InMidAnswer, OneWhoseAnswerTricklesInHasTimedOut) {
  Ask(kWithLength), SleepUntil(100'000).Receive(thread, x), Close();
  EXPECT_EQ(Ending(), Outcome::kClientLeft);
}

TEST_F(InMidAnswer, ACallWhoseAnswerComesJustAsItClosesHasTimedOut) {
  Send(), SleepUntil(100'000, 0).Arrive(x), Close();
  EXPECT_EQ(Ending(), Outcome::kClientLeft);
}

struct BesideADownload : InMidReply {
  // A reply goes on by the clock. Between two of its writes a timer makes a call, perhaps after
  // another request's reply.
  std::vector<uint64_t> CalleesOfReply(int32_t part, bool busy) {
    Begin(client, kWithLength);
    SleepUntil(1'000, 0).Write(thread, client, part);
    if (busy) {
      SleepUntil(2'000).Receive(thread, other).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
      trace.Write(thread, other).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
    }
    SleepUntil(3'000, 0).Write(thread, x);
    SleepUntil(4'000).Receive(thread, x);
    SleepUntil(40'000, 0), End(client);
    return Callees(SliceAt(kSeconds).hops.at(0));
  }
};

TEST_F(BesideADownload, ACallAfterAnotherReplyIsNotItsOwn) {
  EXPECT_THAT(CalleesOfReply(10'000, true), IsEmpty());
}

TEST_F(BesideADownload, ACallWithNoOtherRequestIsItsOwn) {
  EXPECT_THAT(CalleesOfReply(10'000, false), ElementsAre(x));
}

TEST_F(BesideADownload, AShortReplyMayHaveSleptAfterItsCall) {
  EXPECT_THAT(CalleesOfReply(100, true), ElementsAre(x));
}

TEST_F(BesideADownload, OneThatHasGoneOnWithNoCallTakesNoneWhoseAnswerComesJustAsItWrites) {
  Begin(client, kChunked);
  for (const Nanos time : {500, 1'000}) SleepUntil(time).Write(thread, client, 10'000);
  SleepUntil(2'000).Receive(thread, other).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
  trace.Write(thread, other).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
  SleepUntil(3'000, 0).Write(thread, x);
  SleepUntil(4'000).Receive(thread, x), End(client);
  EXPECT_THAT(Callees(SliceAt(kSeconds).hops.at(0)), IsEmpty());
}

TEST_F(BesideADownload, AnExportThatATimerPacesKeepsItsCalls) {
  Begin(client, kChunked);
  SleepUntil(100, 0).Write(thread, y), SleepUntil(200).Receive(thread, y);
  for (const Nanos time : {200, 1'000}) SleepUntil(time, 0).Write(thread, client, 10'000);
  SleepUntil(2'000).Receive(thread, other).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
  trace.Write(thread, other).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
  SleepUntil(3'000, 0).Write(thread, x);
  SleepUntil(4'000).Receive(thread, x), End(client);
  const Hop hop = SliceAt(kSeconds).hops.at(0);
  EXPECT_TRUE(hop.calls.size() == 2 || !hop.doubts.empty());
  KnownBug("it loses the calls that follow a write with none",
           [&] { EXPECT_THAT(Callees(hop), ElementsAre(y, x)); });
}

TEST_F(InMidReply, AConnectAndItsFirstWriteAreOneCall) {
  Begin(client, kWithLength);
  trace.At(10).Call(thread, Op::kConnect, x).At(20).Write(thread, x).At(90).Receive(thread, x);
  End(client);
  EXPECT_THAT(Callees(SliceAt(kSeconds).hops.at(0)), ElementsAre(x));
}

TEST_F(InMidReply, AReplyWithALengthThatStallsIsAHang) {
  Begin(client, kWithLength);
  trace.Lock(thread, trace.Object(ObjectKind::kFutex));
  const Sliced sliced = SliceAt(20 * kSeconds);
  ASSERT_FALSE(sliced.open_hops.empty());
  EXPECT_GT(Spent(sliced.open_hops.back(), Kind::kLock), 0);
}

TEST_F(InMidReply, AChunkedReplyThatStallsOnACallIsAHangAndLastsToItsEnd) {
  Begin(client, kChunked);
  SleepUntil(40'000, 0).Write(thread, x);
  SleepUntil(20 * kSeconds).Receive(thread, x), End(client);
  const Sliced sliced = SliceAt(21 * kSeconds);
  ASSERT_GT(sliced.open_hops.size(), 30);
  EXPECT_EQ(Longest(sliced.open_hops.back()).call, 0);
  EXPECT_EQ(sliced.hops.at(0).end - sliced.hops[0].start, 20 * kSeconds * kUnit);
}

TEST_F(InMidReply, AReplyThatStallsInAStreamIsAHang) {
  BeginStream(1, kStreamed);
  trace.Write(thread, x).Block(thread, Op::kRead, x).At(20 * kSeconds).Unblock(thread, 100);
  trace.Write(thread, client).Frame(thread, kHttp2, kFrameEnds, 0, 1);
  const Sliced sliced = SliceAt(21 * kSeconds);
  ASSERT_GT(sliced.open_hops.size(), 30);
  EXPECT_EQ(Longest(sliced.open_hops.back()).call, 0);
  EXPECT_EQ(sliced.hops.at(0).end - sliced.hops[0].start, 20 * kSeconds * kUnit);
}

TEST_F(InMidReply, AStreamWithALengthHangsAmongOthersUntilItIsCancelled) {
  BeginStream(1, kShortStream);
  for (int32_t second = 1; second < 20; ++second) {
    SleepUntil(second * kSeconds), BeginStream(2 * second + 1, kStreamed);
    trace.Write(thread, client).Frame(thread, kHttp2, kFrameEnds, 0, 2 * second + 1);
  }
  SleepUntil(20 * kSeconds).Receive(thread, client).Frame(thread, kHttp2, kFrameReset, 0, 1);
  const Sliced sliced = SliceAt(21 * kSeconds);
  ASSERT_FALSE(sliced.open_hops.empty());
  for (const Hop& hop : sliced.open_hops) EXPECT_EQ(hop.stream, 1);
  EXPECT_EQ(sliced.hops.at(0).end - sliced.hops[0].start, 20 * kSeconds * kUnit);
  EXPECT_NE(sliced.hops[0].status, Status::kFailed);
}

TEST_F(InMidReply, StreamsThatIdleOrFlowAreNoHangs) {
  BeginStream(1, kStreamed), BeginStream(3, kShortStream), BeginStream(5, kStreamed);
  trace.Write(thread, x);
  for (Nanos half = 1; half < 60; ++half) {
    SleepUntil(half * kSeconds / 2, 0).Write(thread, client).Frame(thread, kHttp2, 0, 0, 5);
    if (half % 6 == 0) trace.Write(thread, client).Frame(thread, kHttp2, 0, 0, 3);
  }
  const Sliced sliced = SliceAt(30 * kSeconds);
  EXPECT_THAT(sliced.open_hops, IsEmpty());
  for (const Hop& hop : sliced.hops) EXPECT_EQ(hop.end == hop.start, hop.stream != 3);
}

TEST_F(InMidReply, EveryStreamThatItsServerBreaksOffHasFailed) {
  BeginStream(1, kStreamed), BeginStream(3, {kHttp2});
  SleepUntil(300'000, 0).Call(thread, Op::kClose, client);
  const Sliced sliced = SliceAt(kSeconds);
  ASSERT_EQ(sliced.hops.size(), 2);
  for (const Hop& hop : sliced.hops) {
    EXPECT_EQ(hop.status, Status::kFailed);
    EXPECT_EQ(hop.end - hop.start, 300'000 * kUnit);
  }
}

TEST_F(InMidReply, AStreamHasNotFailedIfItsClientHasSaidGoodbye) {
  BeginStream(1, kStreamed), BeginStream(3, {kHttp2});
  trace.At(300'000)
      .Receive(thread, client, 24)
      .Frame(thread, kHttp2, kFrameControl | kFrameGoodbye);
  const Sliced sliced = trace.Call(thread, Op::kClose, client).At(kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  for (const Hop& hop : sliced.hops) EXPECT_NE(hop.status, Status::kFailed);
}

TEST_F(InMidReply, AStreamHasNotFailedIfItsServerClosesLongAfterAGoaway) {
  BeginStream(1, kStreamed);
  trace.Receive(thread, client, 17).Frame(thread, kHttp2, kFrameControl | kFrameGoodbye);
  trace.At(900'000).Call(thread, Op::kClose, client);
  EXPECT_NE(SliceAt(2 * kSeconds).hops.at(0).status, Status::kFailed);
}

TEST_F(InMidReply, AStreamHasNotFailedIfItsServerClosesLongAfterAnAlert) {
  BeginStream(1, kStreamed);
  trace.Receive(thread, client, 24);
  trace.Frame(thread, kHttp2, kFrameControl | kFrameGoodbye | kFrameInTls);
  trace.At(50'000).Call(thread, Op::kClose, client);
  EXPECT_NE(SliceAt(kSeconds).hops.at(0).status, Status::kFailed);
}

TEST_F(InMidReply, OneWithALengthBreaksOffInsideTlsUnlessItsBodyPassesNoProbe) {
  Begin(client, kWithLength, kFrameInTls), trace.At(10), Begin(other, kWithLength, kFrameInTls);
  trace.Add({0, thread, other, 100, 900, Type::kExit, Op::kWrite, 0, SYS_sendfile});
  trace.At(300'000).Call(thread, Op::kClose, client).Call(thread, Op::kClose, other);
  const Sliced sliced = SliceAt(kSeconds);
  EXPECT_EQ(sliced.hops.at(0).status, Status::kFailed);
  EXPECT_EQ(sliced.hops[0].end - sliced.hops[0].start, 300'000 * kUnit);
  EXPECT_NE(sliced.hops.at(1).status, Status::kFailed);
}

TEST_F(InMidReply, OneThatPausesOverAGapIsNotWhole) {
  Begin(client, kWithLength);
  trace.At(200'000).Poll(thread).At(210'000).Add({.type = Type::kGap});
  SleepUntil(kSeconds), End(client);
  EXPECT_TRUE(SliceAt(2 * kSeconds).hops.at(0).flags & kHopTouchesGap);
}

TEST_F(InMidReply, AClientThatWaitsOnAfterItsGoodbyeMayHang) {
  BeginStream(1, kShortStream);
  trace.Receive(thread, client, 17).Frame(thread, kHttp2, kFrameControl | kFrameGoodbye);
  SleepUntil(20 * kSeconds, 0).Call(thread, Op::kClose, client);
  const Sliced sliced = SliceAt(21 * kSeconds);
  EXPECT_THAT(sliced.open_hops, testing::Contains(testing::Field(&Hop::stream, 1)));
}

TEST_F(InMidReply, AFailureThatItsServerWritesForAClientThatHasLeftIsNone) {
  BeginStream(1, {kHttp2});
  trace.Receive(thread, client).Frame(thread, kHttp2, kFrameBegins | kFrameEnds, 0, 3);
  trace.Receive(thread, client).Frame(thread, kHttp2, kFrameBegins | kFrameEnds, 0, 5);
  trace.At(300'000).Read(thread, client, 0).Write(thread, client);
  trace.Frame(thread, kHttp2, kFrameEnds, 0, 1, Status::kFailed);
  trace.Frame(thread, kHttp2, kFrameBegins | kFrameEnds, 0, 3, Status::kFailed);
  trace.Frame(thread, kHttp2, kFrameReset, 0, 5);
  const Sliced sliced = SliceAt(2 * kSeconds);
  ASSERT_EQ(sliced.hops.size(), 3);
  for (const Hop& hop : sliced.hops) {
    EXPECT_EQ(hop.status, Status::kUnknown);
    EXPECT_EQ(hop.flags, hop.stream == 1 ? 0 : kHopNoReply);
  }
}

TEST_F(InMidReply, OneThatItWritesMuchLaterIsItsOwn) {
  BeginStream(1, {kHttp2});
  trace.At(300'000).Read(thread, client, 0).At(900'000).Write(thread, client);
  trace.Frame(thread, kHttp2, kFrameEnds, 0, 1, Status::kFailed);
  const Sliced sliced = SliceAt(2 * kSeconds);
  ASSERT_EQ(sliced.hops.size(), 1);
  EXPECT_EQ(sliced.hops[0].status, Status::kFailed);
}

TEST_F(InMidReply, AReadThatASignalInterruptsIsNoSignOfThat) {
  BeginStream(1, {kHttp2});
  trace.Block(thread, Op::kRead, client).At(100).Unblock(thread, -EINTR).Write(thread, client);
  trace.Frame(thread, kHttp2, kFrameEnds, 0, 1, Status::kFailed);
  EXPECT_EQ(SliceAt(kSeconds).hops.at(0).status, Status::kFailed);
}

TEST_F(InMidReply, AStreamThatItsServerTurnsAwayIsNoRequest) {
  trace.Receive(thread, client).Frame(thread, kHttp2, kFrameBegins | kFrameEnds, 0, 1);
  trace.At(100).Write(thread, client).Frame(thread, kHttp2, kFrameReset | kFrameGoodbye, 0, 1);
  EXPECT_THAT(SliceAt(kSeconds).hops, IsEmpty());
}

TEST_F(InMidReply, AStreamThatItsClientLeavesWhileItFlowsWasAFeed) {
  BeginStream(1, kStreamed);
  for (Nanos part = 1; part < 8; ++part)
    SleepUntil(part * 400'000, 0).Write(thread, client).Frame(thread, kHttp2, 0, 0, 1);
  SleepUntil(3 * kSeconds).Receive(thread, client).Frame(thread, kHttp2, kFrameReset, 0, 1);
  const Hop hop = SliceAt(4 * kSeconds).hops.at(0);
  EXPECT_EQ(hop.end, hop.start);
}

TEST_F(InMidReply, AFeedThatWaitsForWorkIsNoHang) {
  Begin(other, kChunked), trace.Write(thread, y);
  const auto pop = [&](Id store) {
    trace.Add({0, thread, store, 0, 0, Type::kFrame, Op::kWrite, kFrameBegins | kFrameEnds,
               FrameDetail{.framing = Framing::kRedis, .incidental = true}.Pack()});
  };
  pop(y), BeginStream(1, kStreamed), trace.Write(thread, x), pop(x);
  const Sliced sliced = trace.Block(thread, Op::kPoll).At(20 * kSeconds).Slice();
  EXPECT_THAT(sliced.open_hops, IsEmpty());
  for (const Hop& hop : sliced.hops) EXPECT_EQ(hop.end, hop.start);
}

// A watch that awaits its next event in a blocking call has the very same events, but never ends.
TEST_F(InMidReply, AGrpcStreamMayHangToo) {
  const Id method = trace.Named(ObjectKind::kEndpoint, "POST /Rows/Export");
  const Id watch = trace.Named(ObjectKind::kEndpoint, "POST /Rows/Watch");
  const auto begin = [&](Id endpoint, int32_t stream) {
    trace.Receive(thread, client).Frame(thread, kHttp2, kFrameBegins | kFrameEnds, 0, stream);
    trace.Add({0, thread, client, endpoint, stream, Type::kNote});
    trace.Write(thread, client).Frame(thread, kHttp2, kFrameBegins, 0, stream);
    trace.Write(thread, client).Frame(thread, kHttp2, kFrameMore, 0, stream);
  };
  for (int32_t stream = 1; stream < 16; stream += 2) {
    trace.At(100 * stream), begin(method, stream);
    trace.Write(thread, client).Frame(thread, kHttp2, kFrameEnds, 0, stream);
  }
  trace.At(2'000), begin(watch, 17), trace.Write(thread, y);
  SleepUntil(3'000), begin(method, 19);
  trace.Write(thread, x).Block(thread, Op::kRead, x);
  const Sliced sliced = SliceAt(20 * kSeconds);
  ASSERT_FALSE(sliced.open_hops.empty());
  for (const Hop& hop : sliced.open_hops) EXPECT_EQ(hop.stream, 19);
}

TEST_F(InMidReply, AHangKeepsItsCallThoughAnotherStreamEndsRightAfterThat) {
  BeginStream(1, kStreamed), SleepUntil(2'000, 0).Write(thread, x);
  SleepUntil(3'000), BeginStream(3, kStreamed);
  SleepUntil(5'000, 0).Call(thread, Op::kConnect, y, -EINPROGRESS);
  trace.At(6'000).Poll(thread).Receive(thread, x).Call(thread, Op::kClose, x).Write(thread, y);
  trace.Write(thread, client).Frame(thread, kHttp2, kFrameEnds, 0, 1).Block(thread, Op::kPoll);
  const Sliced sliced = SliceAt(5 * kSeconds);
  ASSERT_FALSE(sliced.open_hops.empty());
  EXPECT_EQ(sliced.open_hops.back().stream, 3);
  EXPECT_THAT(Callees(sliced.open_hops.back()), ElementsAre(y));
}

TEST_F(InMidReply, OneKeepsItsCallThoughAnothersIsWrittenBetweenItsAnswerAndItsEnd) {
  BeginStream(1, kStreamed), SleepUntil(2'000, 0).Write(thread, x);
  SleepUntil(3 * kSeconds), BeginStream(3, kStreamed);
  SleepUntil(3 * kSeconds + 2'000, 0).Call(thread, Op::kConnect, y, -EINPROGRESS);
  trace.At(3 * kSeconds + 3'000).Poll(thread).Receive(thread, x).Write(thread, y);
  trace.Write(thread, client).Frame(thread, kHttp2, kFrameEnds, 0, 1);
  SleepUntil(3 * kSeconds + 4'000).Receive(thread, y);
  trace.Write(thread, client).Frame(thread, kHttp2, kFrameEnds, 0, 3);
  const Sliced sliced = SliceAt(5 * kSeconds);
  EXPECT_THAT(Callees(sliced.hops.at(0)), ElementsAre(x));
  EXPECT_THAT(Callees(sliced.hops.at(1)), ElementsAre(y));
}

TEST_F(InMidReply, TheFirstGrpcStreamOfItsMethodMayHang) {
  BeginStream(1, {kHttp2});
  trace.Write(thread, x).Block(thread, Op::kRead, x);
  const Sliced sliced = SliceAt(20 * kSeconds);
  EXPECT_FALSE(sliced.open_hops.empty());
  for (const Hop& hop : sliced.open_hops) EXPECT_TRUE(hop.doubts.Has(Doubt::kSubscription));
  EXPECT_GT(sliced.open_hops.back().end, kOrigin + 19 * kSecond);
}

TEST_F(InMidReply, AProxyAwaitsTheRestOfItsAnswer) {
  trace.Receive(thread, client).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
  trace.Write(thread, x).Frame(thread, kHttp, kFrameBegins | kFrameEnds);
  SleepUntil(1'000).Receive(thread, x);
  trace.Add({0, thread, x, 0, 0, Type::kFrame, Op::kRead, kFrameBegins, kWithLength.Pack()});
  trace.Write(thread, client);
  trace.Add({0, thread, client, 0, 0, Type::kFrame, Op::kWrite, kFrameBegins, kWithLength.Pack()});
  trace.Block(thread, Op::kPoll);
  const Sliced sliced = SliceAt(15 * kSeconds);
  ASSERT_FALSE(sliced.open_hops.empty());
  EXPECT_EQ(Longest(sliced.open_hops.back()).call, 0);
}

TEST_F(InMidReply, ADownloadThatItsServerPacesIsNoHang) {
  Begin(client, kWithLength);
  for (Nanos second = 3; second < 30; second += 3)
    SleepUntil(second * kSeconds, 0).Write(thread, client);
  EXPECT_THAT(SliceAt(30 * kSeconds).open_hops, IsEmpty());
}

TEST_F(InMidReply, AServerThatTakesOrAwaitsMoreFromItsClientIsNoHang) {
  Begin(client, kWithLength);
  for (Nanos second = 1; second < 20; ++second) trace.At(second * kSeconds).Receive(thread, client);
  trace.Read(thread, client, -EAGAIN).Block(thread, Op::kPoll);
  EXPECT_THAT(SliceAt(40 * kSeconds).open_hops, IsEmpty());
}

TEST_F(InMidReply, AFeedThatIdlesIsNoHang) {
  Begin(other, kChunked);
  Glance().At(2 * kSeconds), Begin(client, kChunked, kFrameMore);
  trace.Write(thread, x).Block(thread, Op::kPoll);
  EXPECT_THAT(SliceAt(20 * kSeconds).open_hops, IsEmpty());
}

TEST_F(InMidReply, AThreadThatPollsOnlyForItsAnswerAndHangsUpHasFailed) {
  Begin(client, kChunked);
  trace.At(100).Write(thread, x).Arrive(x).At(200).Poll(thread).At(210).Read(thread, x);
  trace.At(300).Call(thread, Op::kClose, client);
  EXPECT_EQ(SliceAt(kSeconds).hops.at(0).status, Status::kFailed);
}

TEST_F(InMidReply, ALoopThatGivesItsCallUpAtATimeOutHasFailed) {
  Begin(client, kChunked);
  trace.At(100).Write(thread, x);
  SleepUntil(500'000, 0).Call(thread, Op::kClose, x).Call(thread, Op::kClose, client);
  EXPECT_EQ(SliceAt(kSeconds).hops.at(0).status, Status::kFailed);
}

TEST_F(InMidReply, APollThatFoundMoreMayHaveToldOfItsClientsLeaving) {
  Begin(client, kChunked);
  trace.At(100).Write(thread, x).Arrive(x).At(200).Call(thread, Op::kPoll, 0, 2);
  trace.At(210).Read(thread, x).At(300).Call(thread, Op::kClose, client);
  EXPECT_NE(SliceAt(kSeconds).hops.at(0).status, Status::kFailed);
}

}  // namespace
}  // namespace stitch
