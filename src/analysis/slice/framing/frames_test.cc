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

TEST_F(Frames, LostFramesCutOpenStreamsShort) {
  trace.At(10).Receive(loop, client).Frame(loop, kH2, kWhole, 0, 1);
  trace.At(20'000).Receive(loop, client).Frame(loop, kH2, kFrameLost).At(kSeconds);
  EXPECT_EQ(trace.Slice().hops.at(0).flags & kHopTruncated, kHopTruncated);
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
