#include <gmock/gmock.h>

#include "analysis/slice/trace_test.h"
#include "trace/event/sight.h"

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

// A stalled write is counted after one that followed it, which the collector cannot always flag.
TEST_F(Completeness, NeverRestsOnWhichOfTwoWritesCameFirstInAPipe) {
  const Id pipe = trace.Object(ObjectKind::kPipe), for_a = trace.Outbound(),
           for_b = trace.Outbound();
  const std::array workers = {trace.Thread("worker"), trace.Thread("worker")};
  const auto work = [&](Id worker, Id server) {
    Later().Read(worker, pipe, 8), Later().Write(worker, server), Later().Receive(worker, server);
  };
  for (const bool swapped : {false, false, true, false}) {
    Ask(first, a), Ask(second, b);
    Later().Write(first, pipe, 8).Poll(first), Later().Write(second, pipe, 8).Poll(second);
    work(workers[0], swapped ? for_b : for_a), work(workers[1], swapped ? for_a : for_b);
    Reply(workers[swapped ? 1 : 0], a), Reply(workers[swapped ? 0 : 1], b);
  }
  const std::vector<Hop> hops = trace.At(now + 1'000'000).Slice().hops;
  EXPECT_TRUE(IsComplete(hops.at(2)) && IsComplete(hops.at(3)));
  for (const Hop& hop : hops)
    EXPECT_THAT(Callees(hop), ElementsAre(hop.link.connection == a ? for_a : for_b));
}

TEST_F(Completeness, NorOnThatOrderWhereWorkersHandTheirResultsBack) {
  const Id pipe = trace.Object(ObjectKind::kPipe);
  const std::array readers = {first, second}, clients = {a, b};
  const std::array workers = {trace.Thread("worker"), trace.Thread("worker")};
  const std::array servers = {trace.Outbound(), trace.Outbound()};
  const std::array inboxes = {trace.Object(ObjectKind::kPipe), trace.Object(ObjectKind::kPipe)};
  for (const int swapped : {0, 0, 1, 0}) {
    for (const int i : {0, 1}) Ask(readers[i], clients[i]);
    for (const int i : {0, 1}) Later().Write(readers[i], pipe, 8).Poll(readers[i]);
    for (const int i : {0, 1}) {
      Later().Read(workers[i], pipe, 8), Later().Write(workers[i], servers[i ^ swapped]);
      Later().Receive(workers[i], servers[i ^ swapped]).Write(workers[i], inboxes[i ^ swapped], 8);
    }
    for (const int i : {0, 1})
      Later().Read(readers[i], inboxes[i], 8), Reply(readers[i], clients[i]);
  }
  const std::vector<Hop> hops = trace.At(now + 1'000'000).Slice().hops;
  ASSERT_EQ(hops.size(), 8);
  for (const Hop& hop : hops) {
    const uint64_t own = servers[hop.link.connection == a ? 0 : 1];
    EXPECT_TRUE(Callees(hop) == std::vector{own} || !IsComplete(hop));
    for (const stitch::Call& call : hop.calls)
      EXPECT_TRUE(call.link.connection == own || call.evidence == Evidence::kInferred);
  }
}

TEST_F(Completeness, IsLostOnAUnixSocketOnceARingMayHaveWrittenThereUnseen) {
  const Id local = trace.Object(ObjectKind::kUnix);
  trace.Call(first, Op::kUring, 0, 1);
  Ask(first, a), Later().Write(first, local), Later().Receive(first, local), Reply(first, a);
  Ask(first, a), Call(first), Reply(first, a);
  EXPECT_THAT(Complete(), ElementsAre(true, true));
  trace.blind = BitOf(Blind::kIoUring);
  const std::vector<Hop> hops = trace.Slice().hops;
  EXPECT_TRUE(hops.at(0).doubts.Has(Doubt::kHiddenSteps));
  EXPECT_EQ(hops[0].calls.at(0).evidence, Evidence::kInferred);
  EXPECT_TRUE(IsComplete(hops.at(1)));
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
