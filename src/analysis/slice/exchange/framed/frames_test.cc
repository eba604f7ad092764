#include <gmock/gmock.h>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
constexpr Framing kH2 = Framing::kHttp2;
constexpr Nanos kSeconds = kSecond / kUnit;

struct Frames : testing::Test {
  // Each hop's position, start and end.
  static std::vector<std::array<Nanos, 3>> Outlines(const Sliced& sliced) {
    std::vector<std::array<Nanos, 3>> outlines;
    outlines.reserve(sliced.hops.size());
    for (const Hop& hop : sliced.hops) {
      EXPECT_EQ(hop.flags & kHopUnsplit, 0);
      outlines.push_back({hop.link.position, Units(hop.start), Units(hop.end)});
    }
    std::ranges::sort(outlines);
    return outlines;
  }
  static Nanos Units(Nanos time) { return (time - kOrigin) / kUnit; }
  static std::array<Nanos, 3> Is(Nanos position, Nanos start, Nanos end) {
    return {position, start, end};
  }

  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id client = trace.Inbound();
  const Id server = trace.Outbound();
};

TEST_F(Frames, EachStreamIsAHopWhateverTheOrderOfReplies) {
  trace.At(10).Arrive(client).At(20).Arrive(client).At(30).Read(loop, client, 200);
  trace.Frame(loop, kH2, kWhole, 0, 1).Frame(loop, kH2, kWhole, 100, 3);
  trace.At(50).Write(loop, client).Frame(loop, kH2, kWhole, 0, 3, Status::kFailed);
  trace.At(60).Write(loop, client).Frame(loop, kH2, kFrameBegins, 0, 1, Status::kOk);
  trace.At(kSeconds).Write(loop, client).Frame(loop, kH2, kFrameEnds, 0, 1);
  const Sliced sliced = trace.Slice();
  EXPECT_THAT(Outlines(sliced), ElementsAre(Is(0, 10, kSeconds), Is(100, 20, 50)));
  EXPECT_EQ(sliced.hops[0].stream, 1);
  EXPECT_EQ(sliced.hops[0].status, Status::kOk);
  EXPECT_EQ(sliced.hops[1].status, Status::kFailed);
}

TEST_F(Frames, TheNthReplyAnswersTheNthRequest) {
  trace.At(10).Receive(loop, client, 90);
  for (const uint32_t at : {0, 30, 60}) trace.Frame(loop, Framing::kRedis, kWhole, at);
  trace.At(20).Write(loop, client, 10);
  for (const uint32_t at : {0, 5}) trace.Frame(loop, Framing::kRedis, kWhole, at);
  trace.At(40).Write(loop, client, 5).Frame(loop, Framing::kRedis, kWhole).At(kSeconds);
  EXPECT_THAT(Outlines(trace.Slice()), ElementsAre(Is(0, 10, 20), Is(30, 10, 20), Is(60, 10, 40)));
}

TEST_F(Frames, AnOlderPipelineIsUnsplitUntilItsCountHasOftenRunOut) {
  trace.Skip(client, 1000);
  for (Nanos round = 0; round < 10; ++round) {
    trace.At(10 + 100 * round).Receive(loop, client, 60);
    for (const uint32_t at : {0, 30}) trace.Frame(loop, Framing::kRedis, kWhole, at);
    trace.At(20 + 100 * round).Write(loop, client, 10);
    for (const uint32_t at : {0, 5}) trace.Frame(loop, Framing::kRedis, kWhole, at);
  }
  const Sliced sliced = trace.At(kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 20);
  EXPECT_EQ(sliced.hops[2].flags, kHopUnsplit);
  EXPECT_EQ(sliced.hops[19].flags, 0);
}

TEST_F(Frames, WhereRecordsAreSeenAMessageOfAnAlertsSizeIsARequest) {
  constexpr uint8_t kSetUp = kFrameInTls | kFrameControl;
  trace.At(5).Write(loop, server).Frame(loop, Framing::kUnknown, kSetUp);
  trace.Receive(loop, server).Frame(loop, Framing::kUnknown, kSetUp);
  trace.At(10).Receive(loop, client).Frame(loop, Framing::kUnknown, kSetUp);
  trace.At(20).Receive(loop, client, 31).Write(loop, server, 31);
  trace.At(30).Receive(loop, server).Write(loop, client);
  const Sliced sliced = trace.At(kSeconds).Slice();
  EXPECT_EQ(sliced.hops.at(0).flags, 0);
  EXPECT_EQ(sliced.hops.at(0).calls.at(0).size, 31);
}

TEST_F(Frames, CallsInOneWriteShareItsBytesAndEndByTheirStreams) {
  const Id other = trace.Inbound();
  trace.At(10).Poll(loop).Receive(loop, client).Receive(loop, other);
  trace.At(20).Write(loop, server, 200);
  trace.Frame(loop, kH2, kWhole, 13, 1).Frame(loop, kH2, kWhole, 120, 3);
  trace.At(50).Poll(loop).Receive(loop, server).Frame(loop, kH2, kWhole, 0, 3).Write(loop, other);
  trace.At(70).Poll(loop).Receive(loop, server).Frame(loop, kH2, kWhole, 0, 1).Write(loop, client);
  const Sliced sliced = trace.At(kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  for (const Hop& hop : sliced.hops) {
    ASSERT_EQ(hop.calls.size(), 1);
    const Call& call = hop.calls[0];
    const bool first = hop.link.connection == client;
    EXPECT_EQ(Units(call.end), first ? 70 : 50);
    EXPECT_EQ(call.evidence, Evidence::kInferred);
    EXPECT_LE(call.link.position, first ? 13 : 120);
    EXPECT_EQ(call.link.position + call.size, first ? 120 : 200);
  }
}

// The frames of a write may come too late for a hop that is filed, or never.
TEST_F(Frames, ACallThatIsOverDoesNotTakeTheBytesOfALaterWrite) {
  for (const bool lost : {false, true}) {
    const Nanos at = lost ? 1000 : 0;
    const Id callee = trace.Outbound();
    trace.At(at + 10).Receive(loop, client).Write(loop, callee).Frame(loop, kH2, kWhole, 0, 1);
    trace.At(at + 20).Receive(loop, callee).Frame(loop, kH2, kWhole, 0, 1).Write(loop, client);
    trace.At(at + 30).Write(loop, callee, 17).Frame(loop, kH2, kFrameControl);
    trace.At(at + 40).Write(loop, callee);
    if (lost) trace.Frame(loop, kH2, kFrameLost);
  }
  const Sliced sliced = trace.Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  for (const Hop& hop : sliced.hops) EXPECT_EQ(hop.calls.at(0).size, 117);
}

TEST_F(Frames, AnAnswerMayBeReadBeforeTheWriteOfItsCallReturns) {
  const Id reader = trace.Thread("reader");
  trace.At(5).Write(loop, server).Frame(loop, kH2, kFrameControl);
  trace.At(10).Receive(loop, client).At(20).Enter(loop, Op::kWrite, server);
  trace.At(30).Receive(reader, server).Frame(reader, kH2, kWhole, 0, 1);
  trace.At(40).Exit(loop, 100).Frame(loop, kH2, kWhole, 0, 1).At(50).Write(loop, client);
  const Sliced sliced = trace.At(kSeconds).Slice();
  ASSERT_EQ(sliced.hops.at(0).calls.size(), 1);
  const Call& call = sliced.hops[0].calls[0];
  EXPECT_TRUE(call.answered);
  EXPECT_EQ(std::pair(Units(call.start), Units(call.end)), std::pair(Nanos{20}, Nanos{30}));
}

TEST_F(Frames, ACancelledStreamEndsWithNoReply) {
  trace.At(10).Receive(loop, client).Frame(loop, kH2, kWhole, 0, 1);
  trace.At(50'000).Receive(loop, client).Frame(loop, kH2, kFrameReset, 0, 1).At(kSeconds);
  const Sliced sliced = trace.Slice();
  EXPECT_THAT(Outlines(sliced), ElementsAre(Is(0, 10, 50'000)));
  EXPECT_EQ(sliced.hops.at(0).flags, kHopNoReply);
}

TEST_F(Frames, PingsAndIdleStreamsAreNoRequests) {
  trace.At(10).Receive(loop, client).Frame(loop, kH2, kFrameControl);
  trace.At(20).Write(loop, client).Frame(loop, kH2, kFrameControl);
  trace.At(30).Receive(loop, client).Frame(loop, kH2, kFrameBegins, 0, 1);
  trace.At(kSeconds).Receive(loop, client).Frame(loop, kH2, kFrameMore, 0, 1).At(3 * kSeconds);
  const Sliced sliced = trace.Slice();
  EXPECT_THAT(sliced.hops, IsEmpty());
  EXPECT_THAT(sliced.open_hops, IsEmpty());
}

TEST_F(Frames, ASubscriptionLastsOnlyUntilItsFirstReply) {
  trace.At(10).Receive(loop, client).Frame(loop, kH2, kWhole, 0, 1);
  trace.At(20).Write(loop, client).Frame(loop, kH2, kFrameBegins, 0, 1);
  for (Nanos at = 1; at < 300; ++at)
    trace.At(at * kSeconds / 20).Write(loop, client).Frame(loop, kH2, kFrameMore, 0, 1);
  EXPECT_THAT(Outlines(trace.Slice()), ElementsAre(Is(0, 10, 20)));
}

TEST_F(Frames, AfterAnUpgradeNothingIsARequest) {
  trace.At(10).Receive(loop, client).Frame(loop, Framing::kHttp1, kWhole);
  trace.At(20).Write(loop, client).Frame(loop, Framing::kHttp1, kWhole);
  trace.Frame(loop, Framing::kPush, kFrameControl);
  trace.At(30).Write(loop, client).At(40).Receive(loop, client).At(kSeconds).Write(loop, client);
  EXPECT_THAT(Outlines(trace.Slice()), ElementsAre(Is(0, 10, 20)));
}

// Connections of TLS 1.3 whose plaintext is hidden, with frames for their records or without.
class Tickets : public Frames, public testing::WithParamInterface<bool> {
 protected:
  // The server writes tickets of these sizes, and replies at once or after a pause.
  void Serve(bool with_handshake, std::vector<int32_t> tickets, Nanos pause) {
    const Id socket = trace.Inbound();
    const auto control = [&] {
      if (GetParam()) trace.Frame(loop, Framing::kUnknown, kFrameInTls | kFrameControl);
    };
    trace.At(now_ += kSeconds).Receive(loop, socket, 517), control();
    trace.Write(loop, socket, 1500), control();
    trace.At(now_ + 10).Poll(loop).Arrive(socket, 80);
    if (with_handshake) {
      trace.Arrive(socket, 120).Read(loop, socket, 200);
    } else {
      trace.Read(loop, socket, 80), control();
    }
    for (const int32_t size : tickets) {
      trace.Write(loop, socket, size);
      if (!with_handshake) control();
    }
    if (!with_handshake) trace.Poll(loop).Receive(loop, socket, 120);
    if (pause != 0) trace.Poll(loop).At(now_ + 10 + pause).Poll(loop);
    trace.Write(loop, socket, 300).Poll(loop);
  }
  // The last request's duration, and whether its bounds are said to be a guess.
  std::pair<Nanos, bool> Last() {
    const Sliced sliced = trace.At(now_ + kSeconds).Slice();
    const Hop& hop = sliced.hops.back();
    EXPECT_EQ(hop.flags & kHopSetUp, 0);
    return {(hop.end - hop.start) / kUnit, hop.doubts.Has(Doubt::kGuessedBounds)};
  }

 private:
  Nanos now_ = 0;
};
INSTANTIATE_TEST_SUITE_P(, Tickets, testing::Bool());

TEST_P(Tickets, AreKnownByTheirSizeOnOtherConnections) {
  Serve(false, {287, 287}, 0);
  Serve(true, {287, 287}, kSeconds / 2);
  EXPECT_EQ(Last(), std::pair(kSeconds / 2, false));
}

TEST_P(Tickets, OfAServerThatIsNotKnownYetLeaveADoubt) {
  Serve(true, {574}, kSeconds / 2);
  EXPECT_TRUE(Last().second);
}

TEST_P(Tickets, AreNotExpectedOfAServerThatSendsNone) {
  Serve(false, {}, 0);
  Serve(true, {}, 0);
  EXPECT_EQ(Last(), std::pair(Nanos{0}, false));
}

TEST_F(Frames, AHandshakeAndAGoodbyeAreNoRequestsAndNoCalls) {
  const auto control = [&](uint8_t more = 0) {
    trace.Frame(loop, Framing::kUnknown, kFrameInTls | kFrameControl | more);
  };
  for (const Nanos at : {10, 20}) {
    trace.At(at).Receive(loop, client, 50), control();
    trace.Write(loop, client, 50), control();
  }
  trace.At(30).Receive(loop, client);
  trace.Write(loop, client, 50), control();  // A session ticket.
  for (const Nanos at : {40, 50}) {
    trace.At(at).Write(loop, server, 50), control();
    trace.At(at + 5).Receive(loop, server, 50), control();
  }
  trace.At(60).Write(loop, server).At(70).Receive(loop, server);
  trace.Write(loop, server, 40), control(kFrameGoodbye);
  trace.At(80).Write(loop, client).At(90).Receive(loop, client, 40), control(kFrameGoodbye);
  trace.Write(loop, client, 40), control(kFrameGoodbye);
  const Sliced sliced = trace.At(kSeconds).Slice();
  ASSERT_THAT(Outlines(sliced), ElementsAre(Is(100, 30, 80)));
  ASSERT_EQ(sliced.hops[0].calls.size(), 1);
  const Call& call = sliced.hops[0].calls[0];
  EXPECT_EQ(std::tuple(call.link.position, call.size, Units(call.start)), std::tuple(100, 100, 40));
}

TEST_F(Frames, ACommandWithNoReplyIsNoCallAndItsBytesGoWithTheNext) {
  const Id worker = trace.Thread("worker"), other = trace.Inbound();
  trace.At(10).Receive(loop, client).Write(loop, server).At(20).Receive(loop, server);
  trace.Write(loop, server, 9).Frame(loop, Framing::kUnknown, kFrameControl | kFrameGoodbye);
  trace.At(30).Receive(worker, other).Write(worker, server).At(40).Receive(worker, server);
  trace.Write(worker, other).At(50).Write(loop, client);
  const Sliced sliced = trace.At(kSeconds).Slice();
  EXPECT_EQ(sliced.hops.at(0).calls.size(), 1);
  ASSERT_EQ(sliced.hops.at(1).calls.size(), 1);
  const Call& call = sliced.hops[1].calls[0];
  EXPECT_EQ(std::tuple(call.link.position, call.size, Units(call.start)), std::tuple(100, 109, 30));
}

TEST_F(Frames, ACommandWithNoReplyShowsNoOverlap) {
  for (Nanos at = 0; at < 300; at += 100) {
    trace.At(at + 10).Receive(loop, client).At(at + 20).Arrive(client, 9);
    trace.At(at + 30).Write(loop, client).Read(loop, client, 9);
    trace.Frame(loop, Framing::kUnknown, kFrameControl | kFrameGoodbye);
  }
  const Sliced sliced = trace.At(kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 3);
  EXPECT_EQ(std::pair(sliced.hops[2].flags, Units(sliced.hops[2].start)),
            std::pair(uint8_t{0}, Nanos{210}));
}

TEST_F(Frames, LostFramesCutOpenStreamsShort) {
  trace.At(10).Receive(loop, client).Frame(loop, kH2, kWhole, 0, 1);
  trace.At(20'000).Receive(loop, client).Frame(loop, kH2, kFrameLost).At(kSeconds);
  EXPECT_EQ(trace.Slice().hops.at(0).flags & kHopTruncated, kHopTruncated);
}

TEST_F(Frames, AHungRequestStaysOpenAndKeepsItsEndpointsName) {
  const Id route = trace.Named(ObjectKind::kEndpoint, "GET /a");
  trace.At(10).Receive(loop, client).Frame(loop, Framing::kHttp1, kWhole);
  trace.Add({.thread = loop, .object = client, .position = route, .type = Type::kNote});
  trace.At(20).Lock(loop, trace.Object(ObjectKind::kFutex)).At(30);
  std::vector<std::string> batches = trace.Encode();
  Batch idle = {ReadBatchHeader(batches.back())};
  idle.header.last = false;
  batches.back() = ReplaceBatchHeader(batches.back(), idle.header);
  idle.header.first_event += std::exchange(idle.header.events, 0);
  while (idle.header.progress < kOrigin + 700 * kSecond) {
    ++idle.header.sequence;
    idle.header.begin = std::exchange(idle.header.progress, idle.header.progress + kSecond);
    batches.push_back(EncodeBatch(idle));
  }
  const Sliced sliced = SliceBatches(batches);
  ASSERT_FALSE(sliced.open_hops.empty());
  const Hop& last = sliced.open_hops.back();
  EXPECT_GT(last.end - last.start, 690 * kSecond);
  EXPECT_EQ(Longest(last).kind, Kind::kLock);
  EXPECT_EQ(last.route.name, "GET /a");
}

TEST_F(Frames, NotesGiveTheRouteAndTheTrace) {
  const Id route = trace.Named(ObjectKind::kEndpoint, "GET /a");
  const Id id = trace.Named(ObjectKind::kTrace, "0123456789abcdef");
  trace.At(10).Receive(loop, client).Frame(loop, Framing::kHttp1, kWhole);
  for (const Id named : {route, id})
    trace.Add({.thread = loop, .object = client, .position = named, .type = Type::kNote});
  trace.At(20).Write(loop, client).Frame(loop, Framing::kHttp1, kWhole, 0, 0, Status::kClientError);
  const Sliced sliced = trace.Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_EQ(std::tuple(hop.route.id, hop.route.name, hop.trace[15], hop.status),
            std::tuple(route, "GET /a", 'f', Status::kClientError));
}

}  // namespace
}  // namespace stitch
