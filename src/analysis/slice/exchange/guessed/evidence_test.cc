#include <gmock/gmock.h>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr Nanos kSeconds = kSecond / kUnit;

struct WithNoFrames : testing::Test {
  std::vector<Nanos> Durations() {
    std::vector<Nanos> durations;
    for (const Hop& hop : trace.Slice().hops) durations.push_back((hop.end - hop.start) / kUnit);
    return durations;
  }

  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id client = trace.Inbound();
};

TEST_F(WithNoFrames, AGoodbyeIsNoRequestHoweverSlowlyTheServerCloses) {
  trace.At(10).Arrive(client, 5).At(20).Arrive(client, 0).At(30).Read(loop, client, 5);
  trace.At(40'000).Call(loop, Op::kClose, client).At(kSeconds);
  EXPECT_THAT(Durations(), testing::IsEmpty());
}

TEST_F(WithNoFrames, ACallersGoodbyeAwaitsNoCallee) {
  for (const bool waits : {false, true}) {
    const Id server = trace.Outbound(80);
    const Nanos at = waits ? 100'000 : 0;
    trace.At(at).Receive(loop, client).Write(loop, server).At(at + 10).Receive(loop, server);
    trace.At(at + 20).Write(loop, server, 3).At(at + 50'000);
    if (waits) trace.Call(loop, Op::kRead, server, -EAGAIN);
    trace.Call(loop, Op::kClose, server).Write(loop, client);
  }
  const Sliced sliced = trace.At(kSeconds).Slice();
  EXPECT_EQ(sliced.hops.at(0).calls.at(1).server.port, 0);
  EXPECT_EQ(sliced.hops.at(1).calls.at(1).server.port, 80);
}

TEST_F(WithNoFrames, AnAlertAfterAHandshakeIsNoRequestHoweverSlowlyTheServerCloses) {
  constexpr uint8_t kSetUp = kFrameInTls | kFrameControl;
  trace.At(10).Receive(loop, client).Frame(loop, Framing::kUnknown, kSetUp);
  trace.At(20).Receive(loop, client, 24).At(40'000).Write(loop, client, 24);
  trace.Frame(loop, Framing::kUnknown, kSetUp | kFrameGoodbye).Call(loop, Op::kClose, client);
  trace.At(kSeconds);
  EXPECT_THAT(Durations(), testing::IsEmpty());
}

TEST_F(WithNoFrames, AClientThatWaitedBeforeItLeftMadeARequest) {
  trace.At(10).Receive(loop, client, 5).At(30'000).Arrive(client, 0);
  trace.At(40'010).Call(loop, Op::kClose, client).At(kSeconds);
  EXPECT_THAT(Durations(), testing::ElementsAre(40'000));
}

TEST_F(WithNoFrames, PushesNeitherLengthenARequestNorAnswerAPong) {
  trace.At(10).Receive(loop, client).At(30).Write(loop, client);
  for (Nanos at = 1; at < 200; ++at) {
    trace.At(at * kSeconds / 20).Poll(loop).Write(loop, client);
    if (at % 40 == 0) trace.At(at * kSeconds / 20 + 500).Poll(loop).Receive(loop, client, 6);
  }
  trace.At(11 * kSeconds).Poll(loop).Receive(loop, client);
  trace.At(11 * kSeconds + 40).Write(loop, client).At(12 * kSeconds);
  EXPECT_THAT(Durations(), testing::ElementsAre(20, 40));
}

TEST_F(WithNoFrames, RequestsGoOnAfterAStreamedReply) {
  trace.At(10).Receive(loop, client).At(30).Write(loop, client);
  for (Nanos at = 1; at < 40; ++at) trace.At(at * 50'000).Poll(loop).Write(loop, client);
  for (Nanos at = 40; at < 43; ++at) {
    trace.At(at * 50'000 - 30'000).Poll(loop).Receive(loop, client);
    trace.At(at * 50'000).Poll(loop).Write(loop, client);
  }
  EXPECT_THAT(Durations(), testing::ElementsAre(20, 30'000, 30'000, 30'000));
}

TEST_F(WithNoFrames, AFeedThatGoesOnDoesNotAnswerItsClientsMessages) {
  trace.At(10).Receive(loop, client).At(30).Write(loop, client).Poll(loop);
  for (Nanos at = 1; at < 20; ++at) {
    trace.At(at * kSeconds).Write(loop, client).Poll(loop);
    if (at > 4 && at % 2 == 0)
      trace.At(at * kSeconds + kSeconds / 2).Receive(loop, client).Poll(loop);
  }
  EXPECT_THAT(Durations(), testing::SizeIs(2)) << "only the first has the benefit of the doubt";
}

TEST_F(WithNoFrames, AStreamsAcknowledgementsAreNoReplies) {
  for (Nanos at = 1; at < 110; ++at) {
    trace.At(at * 100'000).Poll(loop).Receive(loop, client, 40);
    if (at % 30 == 0) trace.At(at * 100'000 + 50'000).Poll(loop).Write(loop, client, 3);
  }
  trace.At(12 * kSeconds).Call(loop, Op::kClose, client);
  EXPECT_THAT(Durations(), testing::IsEmpty());
}

TEST_F(WithNoFrames, ASlowUploadIsARequestOnceItHasAReply) {
  for (Nanos at = 0; at < 20; ++at) trace.At(at * 100'000).Poll(loop).Receive(loop, client, 500);
  trace.At(2'000'000).Poll(loop).Write(loop, client);
  EXPECT_THAT(Durations(), testing::ElementsAre(2'000'000));
}

TEST_F(WithNoFrames, AHopIsFiledWhileItsCallerIsStillKnown) {
  trace.At(0).Receive(loop, client).Write(loop, client).Poll(loop);
  trace.At(kSeconds / 2).Write(loop, client).At(kSeconds * 149 / 100).Receive(loop, client);
  const Sliced sliced = trace.Write(loop, client).Poll(loop).At(5 * kSeconds).Slice();
  EXPECT_LE(sliced.last_filed, WindowOf(sliced.hops.back().end) + kSkewWindows);
}

TEST_F(WithNoFrames, AHopThatMustWaitLongerIsToldAsOpenAndAsNoRequest) {
  trace.At(0).Receive(loop, client).At(1'000).Write(loop, client).Block(loop, Op::kSleep);
  const Sliced sliced = trace.At(5 * kSeconds).Slice();
  EXPECT_TRUE(sliced.open_hops.empty());
  EXPECT_EQ(sliced.late_hops.size(), sliced.last_filed - WindowOf(sliced.hops.at(0).end));
  EXPECT_EQ(sliced.late_hops.at(0).end, sliced.hops.at(0).end);
}

TEST_F(WithNoFrames, ASlowDownloadIsOneRequest) {
  trace.At(10).Receive(loop, client);
  for (Nanos at = 1; at <= 60; ++at)
    trace.At(10 + at * 50'000).Poll(loop).Write(loop, client, 1 << 16);
  EXPECT_THAT(Durations(), testing::ElementsAre(60 * 50'000));
}

}  // namespace
}  // namespace stitch
