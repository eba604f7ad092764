#include <gmock/gmock.h>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

using testing::ElementsAre;

constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;

struct Completeness : testing::Test {
  Trace& Later() { return trace.At(now += 100); }
  void Ask(Id thread, Id client) {
    Later().Receive(thread, client).Frame(thread, Framing::kHttp1, kWhole);
  }
  void Reply(Id thread, Id client) {
    Later().Write(thread, client).Frame(thread, Framing::kHttp1, kWhole);
  }
  void Call(Id thread) {
    const Id server = trace.Outbound(80);
    Later().Write(thread, server), Later().Receive(thread, server);
  }
  std::vector<bool> Complete() {
    std::vector<bool> complete;
    for (const Hop& hop : trace.At(now + 1'000'000).Slice().hops) {
      EXPECT_TRUE(hop.doubts.empty());
      complete.push_back(IsComplete(hop));
    }
    return complete;
  }

  Trace trace;
  Nanos now = 0;
  const Id first = trace.Thread("worker"), second = trace.Thread("worker");
  const Id a = trace.Inbound(), b = trace.Inbound();
};

TEST_F(Completeness, HoldsBesideCallsThatAreProvenToBeAnothers) {
  Ask(first, a), Ask(second, b), Call(first), Call(second), Reply(first, a), Reply(second, b);
  EXPECT_THAT(Complete(), ElementsAre(true, true));
}

TEST_F(Completeness, IsLostToACallOfNoRequestOnlyWhileTheRequestIsInHand) {
  Ask(first, a), Call(first), Reply(first, a);
  Ask(first, a), Call(first), Call(second), Reply(first, a);
  Ask(first, a), Call(first), Reply(first, a);
  EXPECT_THAT(Complete(), ElementsAre(true, false, true));
}

TEST_F(Completeness, IsNotLostToTheCallsOfAnotherProcess) {
  Ask(first, a), Call(first), Call(trace.Thread("neighbour", 2)), Reply(first, a);
  EXPECT_THAT(Complete(), ElementsAre(true));
}

TEST_F(Completeness, IsLostToACallWhoseOwnerIsGuessedAndFiledFirst) {
  Ask(first, a), Ask(second, b), Reply(second, b), Call(second);
  Ask(second, b), Reply(second, b);
  now += 1'000'000, Reply(first, a);
  EXPECT_THAT(Complete(), ElementsAre(false, false, true));
}

TEST_F(Completeness, IsLostToACallThatNothingKeepsInTheMiddleOfAReply) {
  // Requests move between these threads.
  for (int round = 0; round < 3; ++round) {
    const Id server = trace.Outbound(80);
    Ask(second, b), Reply(second, b);
    Ask(first, a), Later().Write(first, server), Later().Receive(second, server), Reply(second, a);
  }
  Ask(first, a);
  Later().Write(first, a).Frame(first, Framing::kHttp1, kFrameBegins), Call(second);
  Later().Write(first, a).Frame(first, Framing::kHttp1, kFrameEnds);
  const std::vector<Hop> hops = trace.Slice().hops;
  EXPECT_TRUE(hops.back().calls.empty() && hops.back().doubts.empty());
  EXPECT_FALSE(IsComplete(hops.back()));
}

TEST_F(Completeness, IsLostToAWaitForTheCallOfAnotherProcess) {
  const Id agent = trace.Thread("agent", 2), server = trace.Outbound(80);
  const Id done = trace.Object(ObjectKind::kFutex);
  Ask(first, a), Later().Await(first, done);
  Later().Write(agent, server).Block(agent, Op::kRead, server);
  trace.At(now += 50'000).Arrive(server).Unblock(agent, 100);
  Later().Signal(agent, done, first), Reply(first, a);
  EXPECT_THAT(Complete(), ElementsAre(false));
}

TEST_F(Completeness, NeedsFramesThatBoundTheRequest) {
  Later().Receive(first, a), Call(first), Later().Write(first, a);
  EXPECT_THAT(Complete(), ElementsAre(false));
}

}  // namespace
}  // namespace stitch
