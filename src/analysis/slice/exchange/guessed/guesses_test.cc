// Where the slicer must guess what a connection's bytes are.
#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <cerrno>

#include "analysis/slice/trace_test.h"
#include "base/core/known_bug.h"
#include "trace/event/socket_delay.h"

namespace stitch {
namespace {

using testing::ElementsAre;

constexpr Nanos kSeconds = kSecond / kUnit;

struct Guesses : testing::Test {
  std::vector<Nanos> DurationsUpTo(Nanos end) {
    std::vector<Nanos> durations;
    for (const Hop& hop : trace.At(end).Slice().hops)
      durations.push_back((hop.end - hop.start) / kUnit);
    return durations;
  }
  Trace& LoopAt(Nanos time) { return trace.At(time).Poll(loop); }
  // The loop reads a whole request, and sends its connection to another process.
  void PassOn() {
    trace.At(0).Receive(loop, client).Frame(loop, Framing::kHttp1, kFrameBegins | kFrameEnds);
    trace.Add({0, loop, channel, 0, 9, Type::kExit, Op::kWrite, 0, SYS_sendmsg});
    trace.At(10).Call(loop, Op::kClose, client).Poll(loop);
  }
  void Survey(Nanos second, SocketDelay state, int32_t written = 0) {
    trace.At(second * kSeconds)
        .Add({0, 0, client, 100, written, Type::kSocket, Op::kOther, static_cast<uint8_t>(state)});
  }

  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id client = trace.Inbound(), other = trace.Inbound();
  const Id channel = trace.Object(ObjectKind::kUnix);
};

TEST_F(Guesses, ARequestThatItsServerHangsUpOnHasFailed) {
  trace.At(0).Receive(loop, client).Write(loop, client);
  trace.At(1'000).Receive(loop, client).At(50'000).Call(loop, Op::kClose, client);
  const Sliced sliced = trace.At(2 * kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_EQ(sliced.hops[1].status, Status::kFailed);
}

TEST_F(Guesses, OneThatItsClientSendsAgainIsListedOnce) {
  const uint8_t whole = kFrameBegins | kFrameEnds;
  trace.At(0).Receive(loop, client).Frame(loop, Framing::kHttp1, whole);
  trace.Write(loop, client).Frame(loop, Framing::kHttp1, whole);
  trace.At(1'000).Arrive(client).At(301'000).Call(loop, Op::kClose, client);
  trace.At(302'000).Receive(loop, other).Frame(loop, Framing::kHttp1, whole);
  trace.Write(loop, other).Frame(loop, Framing::kHttp1, whole);
  const Sliced sliced = trace.At(2 * kSeconds).Slice();
  const auto is_request = [](const Hop& hop) { return !(hop.flags & kHopSetUp); };
  KnownBug("a request that is closed on unread and sent again is listed twice",
           [&] { EXPECT_EQ(std::ranges::count_if(sliced.hops, is_request), 2); });
}

bool IsListed(const Hop& hop) { return hop.flags == 0 || hop.doubts.Has(Doubt::kMayBeSetUp); }

TEST_F(Guesses, TheSizesOfAHandshakeDoNotMakeOne) {
  const auto requests = [](bool told, auto counts) {
    Trace plain;
    const Id thread = plain.Thread("server"), socket = plain.Inbound();
    plain.At(0).Receive(thread, socket, 300).At(10).Write(thread, socket, 900);
    if (told) plain.Frame(thread, Framing::kUnknown, 0);
    plain.At(20).Receive(thread, socket, 80).At(30).Write(thread, socket, 900);
    return std::ranges::count_if(plain.At(kSeconds).Slice().hops, counts);
  };
  EXPECT_EQ(requests(true, [](const Hop& hop) { return hop.flags == 0; }), 2);
  EXPECT_EQ(requests(false, IsListed), 2);
}

TEST_F(Guesses, TheyDoAtAPortThatHasShownTlsInAnotherWay) {
  Nanos now = 0;
  const auto shake = [&](uint16_t port, int32_t first_read) {
    const Id socket = trace.Inbound(port);
    trace.At(now += 1'000).Receive(loop, socket, 300).Write(loop, socket, 900);
    trace.At(now += 1'000).Arrive(socket, 80).Read(loop, socket, first_read);
    if (first_read < 80) trace.Read(loop, socket, 80 - first_read);
    trace.Write(loop, socket, 500);
    return socket;
  };
  const Id first = shake(443, 80);
  trace.Write(loop, first, 24).Call(loop, Op::kClose, first);
  shake(443, 80), shake(444, 5);
  const Id plain = shake(445, 80);
  std::vector<uint64_t> listed;
  for (const Hop& hop : trace.At(kSeconds).Slice().hops) {
    if (IsListed(hop)) listed.push_back(hop.link.connection);
  }
  EXPECT_THAT(listed, ElementsAre(plain, plain));
}

TEST_F(Guesses, SizesMakeNoHandshakeAtAPortThatHasSpokenPlainly) {
  const Id first = trace.Inbound(80), second = trace.Inbound(80);
  for (const Nanos time : {0, 20})
    trace.At(time).Receive(loop, first).At(time + 10).Write(loop, first);
  trace.At(100).Receive(loop, second, 300).At(110).Write(loop, second, 900);
  trace.At(120).Receive(loop, second, 80).At(130).Write(loop, second, 900);
  EXPECT_EQ(std::ranges::count(trace.At(kSeconds).Slice().hops, 0, &Hop::flags), 4);
}

TEST_F(Guesses, SizesMakeNoHandshakeAtThePlainPortsClients) {
  const Id first = trace.Outbound(80), second = trace.Outbound(80);
  Nanos time = 0;
  for (const auto& [server, size] :
       {std::pair(first, 100), {first, 100}, {second, 300}, {second, 80}}) {
    trace.At(time += 100).Receive(loop, client).Write(loop, server, size);
    trace.At(time + 50).Receive(loop, server, 900).Write(loop, client);
  }
  const Sliced sliced = trace.At(kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 4);
  for (const Hop& hop : sliced.hops) EXPECT_EQ(hop.calls.size(), 1);
}

// As in recordings older than 0.3.0, no event tells of the client's FIN.
TEST_F(Guesses, ARequestWhoseClientMayHaveLeftBeforeTheAcceptHasNotFailed) {
  trace.At(0).Arrive(client);
  LoopAt(50'000).Read(loop, client).Frame(loop, Framing::kHttp1, kFrameBegins | kFrameEnds);
  const auto sliced = trace.At(50'050).Call(loop, Op::kClose, client).At(kSeconds).Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_NE(hop.status, Status::kFailed);
  EXPECT_TRUE(hop.doubts.Has(Doubt::kWhoLeftUnseen));
}

TEST_F(Guesses, AMessageToAFeedIsARequestOnlyInDoubt) {
  trace.At(10).Receive(loop, client).At(30).Write(loop, client).Poll(loop);
  for (Nanos second = 1; second < 9; ++second)
    trace.At(second * kSeconds).Write(loop, client).Poll(loop);
  trace.At(6 * kSeconds + kSeconds / 2).Receive(loop, client).Poll(loop);
  const Sliced sliced = trace.At(12 * kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_TRUE(sliced.hops[0].doubts.empty());
  EXPECT_TRUE(sliced.hops[1].doubts.Has(Doubt::kGuessedBounds));
}

TEST_F(Guesses, AMessageToAFeedIsNoRequest) {
  trace.At(10).Receive(loop, client).At(30).Write(loop, client).Poll(loop);
  for (Nanos second = 1; second < 9; ++second)
    trace.At(second * kSeconds).Write(loop, client).Poll(loop);
  trace.At(6 * kSeconds + kSeconds / 2).Receive(loop, client).Poll(loop);
  const std::vector<Nanos> durations = DurationsUpTo(12 * kSeconds);
  KnownBug("a feed's next message passes for a reply",
           [&] { EXPECT_THAT(durations, ElementsAre(20)); });
}

TEST_F(Guesses, EachOfSeveralStreamedRepliesHasItsRequest) {
  constexpr size_t kRequests = 5;
  Nanos now = 0;
  for (size_t request = 0; request < kRequests; ++request) {
    LoopAt(now += 1'000).Receive(loop, client, 40);
    for (int part = 0; part < 40; ++part) LoopAt(now += 50'000).Write(loop, client);
  }
  const size_t listed = DurationsUpTo(now + 3 * kSeconds).size();
  EXPECT_EQ(listed, kRequests);
}

TEST_F(Guesses, TheCallAfterACommandWithNoReplyIsNotProven) {
  const Id pooled = trace.Outbound(3306);
  LoopAt(10).Receive(loop, other);
  LoopAt(12).Receive(loop, client).Write(loop, pooled);
  LoopAt(20).Receive(loop, pooled).Write(loop, pooled, 9);
  LoopAt(30).Write(loop, pooled);
  LoopAt(40).Receive(loop, pooled).Write(loop, other);
  const Sliced sliced = LoopAt(50).Write(loop, client).At(kSeconds).Slice();
  ASSERT_FALSE(sliced.hops.at(1).calls.empty());
  EXPECT_EQ(sliced.hops[1].calls.back().evidence, Evidence::kInferred);
}

TEST_F(Guesses, ARequestMayHangInTheProcessThatItWasPassedTo) {
  PassOn();
  const Id worker = trace.Thread("worker", 2);
  trace.Read(worker, channel, 9).Lock(worker, trace.Object(ObjectKind::kFutex));
  for (Nanos second = 1; second < 20; ++second) Survey(second, SocketDelay::kOpen);
  Survey(20, SocketDelay::kEnded);
  const Sliced sliced = trace.At(30 * kSeconds).Slice();
  ASSERT_GT(sliced.open_hops.size(), 30);
  EXPECT_LT(sliced.open_hops.back().end, kOrigin + 21 * kSecond);
  EXPECT_THAT(DurationsUpTo(30 * kSeconds), ElementsAre(20 * kSeconds));
}

TEST_F(Guesses, ThatProcessMayReplyAfterAMinute) {
  PassOn();
  const Id worker = trace.Thread("worker", 2);
  for (Nanos second = 1; second < 70; ++second) Survey(second, SocketDelay::kOpen);
  trace.At(70 * kSeconds).Write(worker, client);
  trace.Frame(worker, Framing::kHttp1, kFrameBegins | kFrameEnds);
  EXPECT_THAT(DurationsUpTo(72 * kSeconds), ElementsAre(70 * kSeconds));
}

TEST_F(Guesses, OneThatIsNotTracedEndsTheHangByItsReply) {
  PassOn();
  Survey(1, SocketDelay::kOpen);
  Survey(2, SocketDelay::kOpen, 100);
  for (const Hop& hop : trace.At(20 * kSeconds).Slice().open_hops)
    EXPECT_LE(hop.end, kOrigin + 2 * kSecond);
}

}  // namespace
}  // namespace stitch
