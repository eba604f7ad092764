// Where the slicer must guess what a connection's bytes are, and guesses wrong.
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

TEST_F(Guesses, ARequestThatALoopLosesIsAHang) {
  LoopAt(0).Receive(loop, client).Write(loop, client);
  LoopAt(1'000).Receive(loop, client);
  LoopAt(2'000).Receive(loop, other).Write(loop, other).Poll(loop);
  const Sliced sliced = trace.At(20 * kSeconds).Slice();
  KnownBug("with no frames, a request that a loop loses is no hang",
           [&] { EXPECT_FALSE(sliced.open_hops.empty()); });
}

TEST_F(Guesses, ARequestThatItsServerHangsUpOnHasFailed) {
  trace.At(0).Receive(loop, client).Write(loop, client);
  trace.At(1'000).Receive(loop, client).At(50'000).Call(loop, Op::kClose, client);
  const Sliced sliced = trace.At(2 * kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  KnownBug("with no frames, a hang-up is no failure",
           [&] { EXPECT_EQ(sliced.hops[1].status, Status::kFailed); });
}

// A process that has given the connection to another makes the same calls.
TEST_F(Guesses, SoHasTheFirstOfAConnectionThatIsClosedUnread) {
  trace.At(0).Arrive(client).At(300'000).Call(loop, Op::kClose, client);
  const std::vector<Nanos> durations = DurationsUpTo(2 * kSeconds);
  KnownBug("a first request that is closed on unread is not listed",
           [&] { EXPECT_THAT(durations, ElementsAre(300'000)); });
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

TEST_F(Guesses, AndOneThatIsRefusedBeforeItIsRead) {
  trace.At(0).Arrive(client).At(150'000).Write(loop, client);
  trace.Read(loop, client).Frame(loop, Framing::kHttp1, kFrameBegins | kFrameEnds);
  trace.At(151'000).Read(loop, client, 0).Call(loop, Op::kClose, client);
  const Sliced sliced = trace.At(2 * kSeconds).Slice();
  KnownBug("a reply that precedes the read of its request is missed",
           [&] { EXPECT_FALSE(sliced.hops.at(0).flags & kHopNoReply); });
}

TEST_F(Guesses, TheSizesOfAHandshakeDoNotMakeOne) {
  const auto requests = [](bool told) {
    Trace plain;
    const Id thread = plain.Thread("server"), socket = plain.Inbound();
    plain.At(0).Receive(thread, socket, 300).At(10).Write(thread, socket, 900);
    if (told) plain.Frame(thread, Framing::kUnknown, 0);
    plain.At(20).Receive(thread, socket, 80).At(30).Write(thread, socket, 900);
    return std::ranges::count(plain.At(kSeconds).Slice().hops, 0, &Hop::flags);
  };
  EXPECT_EQ(requests(true), 2);
  const auto untold = requests(false);
  KnownBug("with no byte read, plain requests pass for a handshake", [&] { EXPECT_EQ(untold, 2); });
}

TEST_F(Guesses, AHangUpAfterASlowRefusalHasFailed) {
  const Id refused = trace.Unconnected();
  trace.At(0).Receive(loop, client).Frame(loop, Framing::kHttp1, kFrameBegins | kFrameEnds);
  trace.Call(loop, Op::kConnect, refused, -EINPROGRESS).Block(loop, Op::kPoll);
  trace.At(50'000).Unblock(loop).Call(loop, Op::kClose, refused);
  const Sliced sliced = trace.Poll(loop).Call(loop, Op::kClose, client).At(kSeconds).Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  KnownBug("a hang-up after a slow refusal passes for a client that left",
           [&] { EXPECT_EQ(sliced.hops[0].status, Status::kFailed); });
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
  KnownBug("requests between streamed replies are not listed",
           [&] { EXPECT_EQ(listed, kRequests); });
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

TEST_F(Guesses, ARequestThatIsPassedOnWithNoSurveyMayHangToo) {
  PassOn();
  const Sliced sliced = trace.At(20 * kSeconds).Slice();
  KnownBug("a hang after a connection was passed on is reported only by a survey",
           [&] { EXPECT_FALSE(sliced.open_hops.empty()); });
}

// A preview ends a resting stream where it stands, and an id sums the request's events.
TEST_F(Guesses, APauseOfItsCollectorLeavesARequestItsId) {
  trace.At(0).Receive(loop, client).At(10).Write(loop, client);
  const Hop previewed = trace.Slice().hops.at(0);
  ASSERT_EQ(previewed.flags, 0);
  const Tally whole = trace.At(20).Write(loop, client).Slice().hops.at(0).events;
  KnownBug("a paused collector's last request gets another id",
           [&] { EXPECT_EQ(previewed.events, whole); });
}

}  // namespace
}  // namespace stitch
