#include <gmock/gmock.h>
#include <sys/syscall.h>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

using testing::ElementsAre;

constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
constexpr uint8_t kMissed = kFrameLost | kFrameReset;
constexpr Framing kHttp = Framing::kHttp1;
constexpr Framing kSql = Framing::kPostgres;
constexpr Nanos kSeconds = kSecond / kUnit;

struct FramedTurns : testing::Test {
  std::vector<Nanos> Durations() {
    std::vector<Nanos> durations;
    for (const Hop& hop : trace.At(30 * kSeconds).Slice().hops) {
      EXPECT_EQ(hop.flags, 0);
      durations.push_back((hop.end - hop.start) / kUnit);
    }
    return durations;
  }
  Trace& Ask(Framing framing, uint8_t flags = kWhole) {
    return trace.At(0).Receive(loop, client).Frame(loop, framing, flags);
  }
  // The loop wakes and writes.
  Trace& WriteAt(Nanos time, int32_t size = 100) {
    return trace.At(time).Poll(loop).Write(loop, client, size).Poll(loop);
  }
  Trace& WriteAt(Nanos time, Framing framing, uint8_t flags) {
    return trace.At(time).Poll(loop).Write(loop, client).Frame(loop, framing, flags).Poll(loop);
  }
  // As a frame from inside TLS comes before its write.
  void Announce(uint32_t position, uint8_t flags) {
    trace.Add({0, loop, client, position, 0, Type::kFrame, Op::kWrite,
               static_cast<uint8_t>(flags | kFrameInTls), FrameDetail{kSql}.Pack()});
  }

  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id client = trace.Inbound();
  const Id server = trace.Outbound();
};

TEST_F(FramedTurns, AReplyLastsThroughItsPauses) {
  Ask(kHttp);
  WriteAt(10, kHttp, kFrameBegins);
  WriteAt(5 * kSeconds, kHttp, kFrameEnds);
  EXPECT_THAT(Durations(), ElementsAre(5 * kSeconds));
}

TEST_F(FramedTurns, AReplyWithNoLengthLastsUntilTheCloseThatEndsIt) {
  Ask(kHttp);
  WriteAt(10, kHttp, kFrameBegins);
  trace.At(kSeconds).Add(
      {0, loop, client, 0, 0, Type::kExit, Op::kClose, kEndsReply, SYS_shutdown});
  trace.At(2 * kSeconds).Add({0, loop, client, 0, 0, Type::kExit, Op::kClose, 0, SYS_close});
  EXPECT_THAT(Durations(), ElementsAre(kSeconds));
}

TEST_F(FramedTurns, AReplyWithNoLengthLastsUntilTheCloseAfterAHalfClose) {
  Ask(kHttp).Arrive(client, 0);
  WriteAt(10, kHttp, kFrameBegins);
  trace.At(kSeconds).Add({0, loop, client, 0, 0, Type::kExit, Op::kClose, kEndsReply, SYS_close});
  EXPECT_THAT(Durations(), ElementsAre(kSeconds));
}

TEST_F(FramedTurns, AHangUpByShutdownIsNotStretchedToTheClose) {
  const Id channel = trace.Object(ObjectKind::kUnix);
  Ask(kHttp).Add({0, loop, channel, 0, 9, Type::kExit, Op::kWrite, 0, SYS_sendmsg});
  trace.At(20'000).Add({0, loop, client, 0, 0, Type::kExit, Op::kClose, 0, SYS_shutdown});
  trace.At(50'000).Read(loop, client, 0).Call(loop, Op::kClose, client).At(kSeconds);
  const Hop hop = trace.Slice().hops.at(0);
  EXPECT_EQ(hop.status, Status::kFailed);
  EXPECT_EQ(hop.end - hop.start, 20'000 * kUnit);
}

TEST_F(FramedTurns, ARequestThatIsClosedOnUnreadHasFailed) {
  enum Unread { kRequest, kGoodbye, kRestOfUpload, kClientLeft, kPassedOn };
  const Id channel = trace.Object(ObjectKind::kUnix);
  for (const Unread unread : {kRequest, kGoodbye, kRestOfUpload, kClientLeft, kPassedOn}) {
    const Id socket = trace.Inbound();
    const Nanos at = unread * kSeconds;
    trace.At(at).Receive(loop, socket);
    trace.Frame(loop, kHttp, unread == kRestOfUpload ? kFrameBegins : kWhole);
    trace.Write(loop, socket).Frame(loop, kHttp, kWhole);
    trace.At(at + 1'000).Arrive(socket, unread == kGoodbye ? 5 : 100);
    if (unread == kClientLeft) trace.Arrive(socket, 0);
    if (unread == kPassedOn)
      trace.Add({0, loop, channel, 0, 9, Type::kExit, Op::kWrite, 0, SYS_sendmsg});
    trace.At(at + 301'000).Call(loop, Op::kClose, socket);
  }
  const Sliced sliced = trace.At(9 * kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 6);
  EXPECT_EQ(sliced.hops[1].status, Status::kFailed);
  EXPECT_EQ(sliced.hops[1].end - sliced.hops[1].start, 300'000 * kUnit);
  EXPECT_EQ(sliced.hops[1].flags, kHopNoReply);
}

TEST_F(FramedTurns, AnUnreadRequestThatIsSoonSentAgainCountsOnce) {
  Ask(kHttp).Write(loop, client).Frame(loop, kHttp, kWhole);
  trace.At(1'000).Arrive(client).At(51'000).Call(loop, Op::kClose, client);
  trace.At(52'000).Arrive(trace.Inbound());
  const Sliced sliced = trace.At(kSeconds).Slice();
  EXPECT_EQ(sliced.hops.at(1).flags, kHopNoReply | kHopSetUp);
}

TEST_F(FramedTurns, ARecordOfAnAlertsSizeIsNoGoodbyeIfItEndsARequest) {
  Ask(kHttp, kFrameBegins | kFrameInTls).Receive(loop, client, 24);
  trace.Frame(loop, kHttp, kFrameControl | kFrameGoodbye | kFrameInTls);
  trace.Frame(loop, kHttp, kFrameEnds | kFrameInTls).At(1'000).Call(loop, Op::kClose, client);
  EXPECT_EQ(trace.At(kSeconds).Slice().hops.at(0).status, Status::kFailed);
}

TEST_F(FramedTurns, TheRestOfARefusedUploadIsNoRequest) {
  Ask(kHttp, kFrameBegins).Write(loop, client).Frame(loop, kHttp, kWhole);
  trace.At(1'000).Receive(loop, client, 30'000).At(9'000).Arrive(client, 0).Read(loop, client, 0);
  // Node.js then writes a 400 for the body that was cut short.
  trace.Write(loop, client, 47).Frame(loop, kHttp, kFrameLost).Call(loop, Op::kClose, client);
  const auto is_request = [](const Hop& hop) { return !(hop.flags & kHopSetUp); };
  EXPECT_EQ(std::ranges::count_if(trace.At(kSeconds).Slice().hops, is_request), 1);
}

TEST_F(FramedTurns, ARequestMayComeInPlaceOfThatRest) {
  Ask(kHttp, kFrameBegins).Write(loop, client).Frame(loop, kHttp, kWhole);
  trace.At(1'000).Receive(loop, client).Frame(loop, kHttp, kWhole);
  WriteAt(1'010, kHttp, kWhole);
  EXPECT_THAT(Durations(), ElementsAre(0, 10));
}

TEST_F(FramedTurns, AReplyKeepsTheNumberOfItsStatusOrSaysThatItHadNone) {
  const Id endpoint = trace.Named(ObjectKind::kEndpoint, "GET /");
  for (const Status status : {Status::kOk, Status::kUnknown}) {
    const bool seen = status == Status::kOk;
    trace.At(seen ? 0 : 1'000).Receive(loop, client).Frame(loop, kHttp, kWhole);
    trace.Add({0, loop, client, endpoint, 0, Type::kNote}).Write(loop, client);
    const FrameDetail head{kHttp, status, true, false, false, false, uint16_t(seen ? 201 : 0)};
    trace.Add({0, loop, client, seen ? 0U : 200U, 0, Type::kFrame, Op::kWrite, kFrameBegins,
               head.Pack()});
    trace.Write(loop, client).Frame(loop, kHttp, kFrameEnds, 0, 0, status);
  }
  const std::vector<Hop> hops = trace.At(kSeconds).Slice().hops;
  EXPECT_EQ(hops.at(0).route.protocol.success, 201);
  EXPECT_TRUE(hops.at(0).doubts.empty());
  EXPECT_TRUE(hops.at(1).doubts.Has(Doubt::kGuessedOutcome));
}

TEST_F(FramedTurns, AnExchangeThatTheFramerMissedIsNotWhole) {
  Ask(kHttp).Write(loop, client).Frame(loop, kHttp, kFrameLost);
  trace.Frame(loop, Framing::kUnknown, kMissed).At(100).Receive(loop, client);
  trace.Frame(loop, Framing::kUnknown, kMissed).Write(loop, client);
  trace.At(200).Receive(loop, client).Frame(loop, kHttp, kWhole);
  std::vector<int> flags;
  for (const Hop& hop : WriteAt(210, kHttp, kWhole).At(kSeconds).Slice().hops)
    flags.push_back(hop.flags);
  EXPECT_THAT(flags, ElementsAre(kHopUnsplit, kHopUnsplit, 0));
}

TEST_F(FramedTurns, AnUploadThatBeganBeforeTheStreamIsNotWhole) {
  trace.Skip(client, 8000);
  for (Nanos part = 0; part < 10; ++part)
    trace.At(part * kSeconds / 10).Receive(loop, client, 8000);
  EXPECT_EQ(trace.Write(loop, client).At(2 * kSeconds).Slice().hops.at(0).flags, kHopTruncated);
}

TEST_F(FramedTurns, EarlyHintsDoNotBeginTheReply) {
  Ask(kHttp);
  WriteAt(10, kHttp, kFrameControl);
  WriteAt(15 * kSeconds, kHttp, kWhole);
  EXPECT_THAT(Durations(), ElementsAre(15 * kSeconds));
}

TEST_F(FramedTurns, EarlyHintsFramedInTheNextBatchDoNotBeginTheReply) {
  Ask(kHttp).At(10).Enter(loop, Op::kWrite, client);
  trace.At(kSeconds / 5).Exit(loop, 100).Frame(loop, kHttp, kFrameControl).Poll(loop);
  WriteAt(15 * kSeconds, kHttp, kWhole);
  EXPECT_THAT(Durations(), ElementsAre(15 * kSeconds));
}

TEST_F(FramedTurns, AQueryIsNeverASubscription) {
  Ask(kSql);
  WriteAt(10, kSql, kFrameBegins);
  WriteAt(15 * kSeconds, kSql, kFrameEnds);
  EXPECT_THAT(Durations(), ElementsAre(15 * kSeconds));
}

TEST_F(FramedTurns, AReplyThatTellsItsLengthIsNoSubscription) {
  Ask(kHttp).At(10).Write(loop, client);
  trace.Add({0, loop, client, 0, 0, Type::kFrame, Op::kWrite, kFrameBegins,
             FrameDetail{.framing = kHttp, .bounded = true}.Pack()});
  WriteAt(15 * kSeconds, kHttp, kFrameEnds);
  EXPECT_THAT(Durations(), ElementsAre(15 * kSeconds));
}

TEST_F(FramedTurns, ASteadyDownloadIsNoSubscription) {
  Ask(kHttp);
  WriteAt(10, kHttp, kFrameBegins);
  for (Nanos at = 1; at < 15; ++at) WriteAt(at * kSeconds, 1 << 16);
  WriteAt(15 * kSeconds, kHttp, kFrameEnds);
  EXPECT_THAT(Durations(), ElementsAre(15 * kSeconds));
}

TEST_F(FramedTurns, AWatchEndsWhereItsReplyBegins) {
  Ask(kHttp);
  WriteAt(10, kHttp, kFrameBegins);
  for (Nanos at = 1; at < 25; at += 4) WriteAt(at * kSeconds, 1 << 13);
  EXPECT_THAT(Durations(), ElementsAre(10));
}

TEST_F(FramedTurns, AnUploadThatIsEchoedIsOneRequest) {
  Ask(kHttp, kFrameBegins);
  WriteAt(10, kHttp, kFrameBegins);
  trace.At(20).Receive(loop, client).Write(loop, client);
  trace.At(30).Receive(loop, client).Frame(loop, kHttp, kFrameEnds, 99);
  WriteAt(40, kHttp, kFrameEnds);
  EXPECT_THAT(Durations(), ElementsAre(40));
}

TEST_F(FramedTurns, RowsThatFollowTheirStatementAreOfItsHopAndItsCall) {
  Ask(kSql).Write(loop, server).Frame(loop, kSql, kWhole);
  trace.At(10).Receive(loop, server).Frame(loop, kSql, kFrameBegins);
  WriteAt(10, kSql, kFrameBegins).At(20).Receive(loop, client).Write(loop, server);
  trace.At(30).Receive(loop, server).Frame(loop, kSql, kFrameEnds);
  WriteAt(40, kSql, kFrameEnds);
  ASSERT_THAT(Durations(), ElementsAre(40));
  const std::vector<Call> calls = trace.Slice().hops[0].calls;
  ASSERT_EQ(calls.size(), 1);
  EXPECT_EQ(calls[0].size, 200);
}

TEST_F(FramedTurns, TheRestOfARefusedUploadDoesNotBeginTheNextRequest) {
  Ask(kHttp, kFrameBegins);
  WriteAt(10, kHttp, kWhole).At(20).Receive(loop, client).Frame(loop, kHttp, kFrameEnds, 99);
  trace.At(5000).Receive(loop, client).Frame(loop, kHttp, kWhole);
  WriteAt(5030, kHttp, kWhole);
  EXPECT_THAT(Durations(), ElementsAre(10, 30));
}

TEST_F(FramedTurns, NoBytesBeforeARequestsFirstFrameBeginIt) {
  Ask(kSql);
  WriteAt(10, kSql, kWhole).At(20).Receive(loop, client);
  trace.At(kSeconds).Receive(loop, client).Frame(loop, kSql, kWhole);
  WriteAt(kSeconds + 30, kSql, kWhole);
  EXPECT_THAT(Durations(), ElementsAre(10, 30));
}

TEST_F(FramedTurns, APushLengthensNeitherAHopNorACall) {
  Ask(kSql).Write(loop, server).Frame(loop, kSql, kWhole);
  trace.At(10).Receive(loop, server).Frame(loop, kSql, kWhole);
  trace.At(20).Receive(loop, server).Frame(loop, kSql, kFrameControl);
  WriteAt(30, kSql, kWhole);
  for (Nanos at = 1; at < 40; ++at) WriteAt(at * kSeconds / 20, kSql, kFrameControl);
  ASSERT_THAT(Durations(), ElementsAre(30));
  const Call call = trace.Slice().hops[0].calls.at(0);
  EXPECT_EQ(call.end - call.start, 10 * kUnit);
}

TEST_F(FramedTurns, APushInsideTlsLengthensNeitherAHopNorACall) {
  Ask(kSql, kWhole | kFrameInTls);
  Announce(0, kWhole);
  WriteAt(10);
  WriteAt(20);
  Announce(200, kFrameControl);
  WriteAt(30);
  EXPECT_THAT(Durations(), ElementsAre(20));
}

TEST_F(FramedTurns, TicketsAreNoReplyToARequestThatCameWithTheHandshake) {
  const auto frame = [&](Op op, uint32_t position, Status status) {
    trace.Add({0, loop, client, position, 0, Type::kFrame, op, kWhole | kFrameInTls,
               FrameDetail{kHttp, status}.Pack()});
  };
  trace.At(0).Receive(loop, client, 134);
  frame(Op::kRead, 80, Status::kUnknown);
  WriteAt(10).At(kSeconds);
  frame(Op::kWrite, 100, Status::kFailed);
  const Sliced sliced = WriteAt(kSeconds + 10).At(2 * kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  EXPECT_EQ(sliced.hops[0].status, Status::kFailed);
  EXPECT_GT(sliced.hops[0].end - sliced.hops[0].start, kSecond);
}

TEST_F(FramedTurns, TicketsThatOvertakeARequestsFrameAreNoReply) {
  trace.At(0).Receive(loop, client, 134);
  WriteAt(10).Add({0, loop, client, 80, 0, Type::kFrame, Op::kRead, kWhole | kFrameInTls,
                   FrameDetail{kSql}.Pack()});
  Announce(100, kWhole);
  const auto is_request = [](const Hop& hop) { return !(hop.flags & kHopSetUp); };
  EXPECT_EQ(std::ranges::count_if(WriteAt(20).At(kSeconds).Slice().hops, is_request), 1);
}

TEST_F(FramedTurns, AnUpgradeIsAnsweredAsTheFirstStream) {
  Ask(kHttp);
  WriteAt(10, Framing::kHttp2, kFrameControl).At(20).Receive(loop, client);
  trace.Frame(loop, Framing::kHttp2, kFrameControl);
  trace.At(kSeconds).Write(loop, client).Frame(loop, Framing::kHttp2, kWhole, 0, 1);
  EXPECT_THAT(Durations(), ElementsAre(kSeconds));
}

TEST_F(FramedTurns, SettingsThatOvertakeThePrefaceAreNoReply) {
  const auto frame = [&](Op op, uint32_t position, int32_t stream, uint8_t flags) {
    trace.Add({0, loop, client, position, stream, Type::kFrame, op,
               static_cast<uint8_t>(flags | kFrameInTls), FrameDetail{Framing::kHttp2}.Pack()});
  };
  trace.At(0).Receive(loop, client, 200);
  trace.At(5).Write(loop, client, 60);
  frame(Op::kRead, 0, 0, kFrameControl);
  frame(Op::kRead, 100, 1, kWhole);
  trace.At(20);
  frame(Op::kWrite, 60, 1, kWhole);
  trace.Write(loop, client);
  const auto is_request = [](const Hop& hop) { return !(hop.flags & kHopSetUp); };
  EXPECT_EQ(std::ranges::count_if(trace.At(30 * kSeconds).Slice().hops, is_request), 1);
}

TEST_F(FramedTurns, ALoginIsNoRequestByItself) {
  trace.At(0).Receive(loop, client);
  trace.Add({0, loop, client, 0, 0, Type::kFrame, Op::kRead, kWhole,
             FrameDetail{.framing = Framing::kRedis, .incidental = true}.Pack()});
  WriteAt(10, Framing::kRedis, kWhole).At(20).Receive(loop, client);
  trace.Frame(loop, Framing::kRedis, kWhole);
  const Sliced sliced = WriteAt(30, Framing::kRedis, kWhole).At(kSeconds).Slice();
  EXPECT_EQ(sliced.hops.at(0).flags, kHopSetUp);
  EXPECT_EQ(sliced.hops.at(1).flags, 0);
}

TEST_F(FramedTurns, AnotherProcessMayReplyAfterTheReaderHasClosed) {
  const Id worker = trace.Thread("worker", 2);
  const Id channel = trace.Object(ObjectKind::kUnix);
  Ask(kHttp).Add({0, loop, channel, 0, 9, Type::kExit, Op::kWrite, 0, SYS_sendmsg});
  trace.At(10).Call(loop, Op::kClose, client);
  trace.At(kSeconds).Write(worker, client).Frame(worker, kHttp, kWhole, 0, 0, Status::kOk);
  ASSERT_THAT(Durations(), ElementsAre(kSeconds));
  EXPECT_EQ(trace.Slice().hops[0].status, Status::kOk);
}

TEST_F(FramedTurns, AForkedChildMayReplyAfterTheReaderHasClosed) {
  const Id child = trace.Thread("child", 2);
  Ask(kHttp).Add({.thread = loop, .object = child, .type = Type::kFork});
  trace.At(10).Call(loop, Op::kClose, client);
  trace.At(kSeconds).Write(child, client).Frame(child, kHttp, kWhole);
  EXPECT_THAT(Durations(), ElementsAre(kSeconds));
}

TEST_F(FramedTurns, AHangUpBesideAChildThatNeverRepliesHasFailed) {
  for (const Type step : {Type::kExec, Type::kEnd}) {
    const Nanos at = step == Type::kExec ? 0 : kSeconds;
    const Id child = trace.At(at).Thread("child", 2 + at), socket = trace.Inbound();
    trace.Receive(loop, socket).Frame(loop, kHttp, kWhole);
    trace.Add({.thread = loop, .object = child, .type = Type::kFork});
    trace.At(at + (step == Type::kExec ? 10 : 240'000)).Add({.thread = child, .type = step});
    trace.At(at + 200'000).Call(loop, Op::kClose, socket);
  }
  const Sliced sliced = trace.At(3 * kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  for (const Hop& hop : sliced.hops) {
    EXPECT_EQ(hop.status, Status::kFailed);
    EXPECT_EQ(hop.end - hop.start, 200'000 * kUnit);
  }
}

TEST_F(FramedTurns, AHangUpAfterItsOwnCallWasRefusedOrResetHasFailed) {
  enum Ending { kRefused, kReset, kClientLeft, kClientLeftADial };
  for (const Ending ending : {kRefused, kReset, kClientLeft, kClientLeftADial}) {
    const bool dials = ending == kRefused || ending == kClientLeftADial;
    const Id in = trace.Inbound(), out = dials ? trace.Unconnected() : trace.Outbound();
    const Nanos at = ending * kSeconds;
    trace.At(at).Receive(loop, in).Frame(loop, kHttp, kWhole);
    trace.Call(loop, Op::kConnect, out, -EINPROGRESS);
    if (!dials) trace.Write(loop, out);
    trace.Block(loop, Op::kPoll).At(at + (ending == kRefused ? 5'000 : 100'000)).Unblock(loop);
    if (ending == kReset) trace.Read(loop, out, -ECONNRESET);
    trace.Call(loop, Op::kClose, out).Poll(loop).Call(loop, Op::kClose, in);
  }
  std::vector<bool> failed;
  for (const Hop& hop : trace.At(9 * kSeconds).Slice().hops)
    failed.push_back(hop.status == Status::kFailed);
  EXPECT_THAT(failed, ElementsAre(true, true, false, false));
}

TEST_F(FramedTurns, ARingLeavesRequestsInDoubtOnlyIfItIsForSockets) {
  const auto flags = [&](Nanos at) {
    trace.At(at).Write(loop, client).Frame(loop, kHttp, kWhole).At(at + kSeconds);
    return trace.Slice().hops.back().flags;
  };
  Ask(kHttp).Block(trace.Thread("files"), Op::kUring).Block(loop, Op::kUring).At(50).Unblock(loop);
  EXPECT_EQ(flags(100), 0);
  trace.Receive(loop, client).Frame(loop, kHttp, kWhole);
  trace.Add({0, loop, server, 0, 9, Type::kExit, Op::kWrite, 0, SYS_io_uring_enter});
  EXPECT_EQ(flags(2 * kSeconds), kHopUnsplit);
}

TEST_F(FramedTurns, ARingInWhichTheLoopWaitsLeavesRequestsInDoubt) {
  Ask(kHttp).Write(loop, client).Frame(loop, kHttp, kWhole).Block(loop, Op::kUring);
  trace.At(kSeconds).Unblock(loop).Receive(loop, client).Frame(loop, kHttp, kWhole);
  trace.Write(loop, client).Frame(loop, kHttp, kWhole).At(2 * kSeconds);
  EXPECT_EQ(trace.Slice().hops.back().flags, kHopUnsplit);
}

TEST_F(FramedTurns, WorkAfterTheReplyDoesNotMakeItsHopLate) {
  Ask(kHttp).At(1'000).Write(loop, client).Frame(loop, kHttp, kWhole).Block(loop, Op::kSleep);
  const Sliced sliced = trace.At(5 * kSeconds).Slice();
  EXPECT_LE(sliced.last_filed, WindowOf(sliced.hops.at(0).end) + kSkewWindows);
}

TEST_F(FramedTurns, AReplyThatIsBrokenOffLastsUntilThen) {
  for (const bool client_leaves : {false, true}) {
    const Id socket = trace.Inbound();
    const Nanos at = client_leaves ? 2 * kSeconds : 0;
    trace.At(at).Receive(loop, socket).Frame(loop, kSql, kWhole).Write(loop, socket);
    trace.Frame(loop, kSql, kFrameBegins).At(at + kSeconds).Call(loop, Op::kPoll);
    if (client_leaves) trace.Read(loop, socket, 0);
    trace.Call(loop, Op::kClose, socket);
  }
  ASSERT_THAT(Durations(), ElementsAre(kSeconds, kSeconds));
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(sliced.hops[0].status, Status::kFailed);
  EXPECT_EQ(sliced.hops[1].status, Status::kUnknown);
}

TEST_F(FramedTurns, AReplyWithNoLengthEndsWithItsLastWrite) {
  Ask(kHttp);
  WriteAt(10, kHttp, kFrameBegins).At(kSeconds).Call(loop, Op::kClose, client);
  ASSERT_THAT(Durations(), ElementsAre(10));
  EXPECT_EQ(trace.Slice().hops[0].status, Status::kUnknown);
}

TEST_F(FramedTurns, AReplyWhoseWriteFindsItsClientGoneHasNotFailed) {
  Ask(kSql).Write(loop, client).Frame(loop, kSql, kFrameBegins);
  trace.At(20).Write(loop, client, -EPIPE).Call(loop, Op::kClose, client).At(kSeconds);
  EXPECT_EQ(trace.Slice().hops.at(0).status, Status::kUnknown);
}

TEST_F(FramedTurns, AChildMayFinishTheReply) {
  const Id child = trace.Thread("child", 2);
  Ask(kSql).Write(loop, client).Frame(loop, kSql, kFrameBegins);
  trace.Add({.thread = loop, .object = child, .type = Type::kFork}).Call(loop, Op::kClose, client);
  trace.At(kSeconds).Write(child, client).Frame(child, kSql, kFrameEnds);
  EXPECT_THAT(Durations(), ElementsAre(kSeconds));
}

TEST_F(FramedTurns, AGrandchildThatRunsANewProgramMayReply) {
  const Id child = trace.Thread("child", 2), program = trace.Thread("program", 3);
  Ask(kHttp).Add({.thread = loop, .object = child, .type = Type::kFork});
  trace.At(10).Add({.thread = child, .object = program, .type = Type::kFork});
  trace.Add({.thread = program, .type = Type::kExec}).At(20).Call(loop, Op::kClose, client);
  trace.Call(child, Op::kClose, client).Add({.thread = child, .type = Type::kEnd});
  trace.At(kSeconds).Write(program, client).Frame(program, kHttp, kWhole);
  EXPECT_THAT(Durations(), ElementsAre(kSeconds));
}

TEST_F(FramedTurns, ACallLastsUntilItsAnswerBreaksOff) {
  Ask(kHttp).Write(loop, server).Frame(loop, kSql, kWhole);
  trace.At(10).Receive(loop, server).Frame(loop, kSql, kFrameBegins);
  trace.At(kSeconds).Read(loop, server, 0).Call(loop, Op::kClose, server);
  WriteAt(kSeconds + 10, kHttp, kWhole);
  const Call call = trace.Slice().hops.at(0).calls.at(0);
  EXPECT_EQ(call.end - call.start, kSeconds * kUnit);
  EXPECT_TRUE(call.answered);
}

TEST_F(FramedTurns, AWholeReplyDoesNotWaitOutOtherConnectionsPauses) {
  const Id other = trace.Inbound();
  trace.At(0).Receive(loop, other).Write(loop, other).Poll(loop);
  trace.At(kSeconds / 2).Write(loop, other).At(kSeconds).Receive(loop, client);
  trace.Frame(loop, kHttp, kWhole);
  WriteAt(kSeconds + 10, kHttp, kWhole).At(5 * kSeconds);
  const Sliced sliced = trace.Slice();
  for (const SlicedWindow& window : sliced.windows) {
    HostWindow::Decode(window.records.view()).ForEachHop([&](PackedHop, bool) {
      EXPECT_LE(window.window, WindowOf(sliced.hops.back().end));
    });
  }
}

TEST_F(FramedTurns, AReplyThatOutlastsTheStreamIsTruncated) {
  Ask(kHttp);
  EXPECT_EQ(WriteAt(10, kHttp, kFrameBegins).Slice().hops.at(0).flags, kHopTruncated);
}

}  // namespace
}  // namespace stitch
