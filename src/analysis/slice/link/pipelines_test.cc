#include <gmock/gmock.h>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

using testing::ElementsAreArray;

constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
constexpr Nanos kSeconds = kSecond / kUnit;
constexpr uint32_t kSize = 100;

// A thread with one connection, which blocks in each read.
struct Pipelines : testing::Test {
  void Pass(Nanos units = 10) { trace.At(now += units); }
  void Await(Id socket, uint32_t size, Nanos units) {
    polls ? trace.Block(thread, Op::kPoll) : trace.Block(thread, Op::kRead, socket);
    Pass(units);
    const auto value = static_cast<int32_t>(size);
    trace.Arrive(socket, size).Unblock(thread, polls ? 1 : value);
    if (polls) trace.Read(thread, socket, value);
  }
  void Take(uint32_t requests) {
    Await(client, requests * kSize, 5000);
    for (uint32_t i = 0; i < requests; ++i) trace.Frame(thread, Framing::kHttp1, kWhole, i * kSize);
    made.resize(made.size() + requests);
  }
  void CallFor(size_t request) { CallFor(request, trace.Outbound()); }
  void CallFor(size_t request, Id server) {
    made[request].push_back(server);
    Pass();
    trace.Write(thread, server);
    Await(server, kSize, 100);
  }
  void Reply(uint32_t requests = 1, uint8_t flags = kWhole) {
    Pass();
    trace.Write(thread, client, static_cast<int32_t>(requests * kSize));
    for (uint32_t i = 0; i < requests; ++i) trace.Frame(thread, Framing::kHttp1, flags, i * kSize);
  }
  void Serve(std::initializer_list<int> calls_of_each) {
    size_t request = made.size();
    Take(calls_of_each.size());
    for (const int calls : calls_of_each) {
      for (int i = 0; i < calls; ++i) CallFor(request);
      Reply();
      ++request;
    }
  }
  // After these, no number of calls is odd enough to raise a doubt by itself.
  void ServeUnlikeRequests() {
    for (int i = 0; i < 60; ++i) Serve({i % 3});
  }
  std::vector<Hop> Hops() {
    sliced.emplace(trace.At(now + kSeconds).Slice());
    std::vector<Hop> hops = sliced->hops;
    std::ranges::sort(hops, {}, [](const Hop& hop) { return hop.link.position; });
    EXPECT_EQ(hops.size(), made.size());
    return hops;
  }
  void ExpectEachHasItsCalls() {
    for (size_t i = 0; const Hop& hop : Hops())
      EXPECT_THAT(Callees(hop), ElementsAreArray(made.at(i++))) << "request " << i;
  }
  void ExpectEachRightOrInDoubt() {
    for (size_t i = 0; const Hop& hop : Hops()) {
      EXPECT_TRUE(Callees(hop) == made.at(i) || hop.doubts.Has(Doubt::kAmbiguous)) << i;
      ++i;
    }
  }

  Trace trace;
  const Id thread = trace.Thread("server");
  const Id client = trace.Inbound();
  Nanos now = 0;
  bool polls = false;  // Before each read.
  std::vector<std::vector<uint64_t>> made;
  std::optional<Sliced> sliced;
};

TEST_F(Pipelines, ABlockingThreadCallsForTheOldestRequest) {
  Serve({2, 2, 2});
  Serve({1});
  Serve({1, 0, 3});
  Serve({0, 1, 1});
  ExpectEachHasItsCalls();
}

TEST_F(Pipelines, ABlockingThreadIsAsSureOfItsLaterRequestsAsBefore) {
  Serve({1, 1, 1});
  Serve({2});
  const Hop later = Hops().at(3);
  EXPECT_EQ(later.doubts.bits, 0);
  ASSERT_EQ(later.calls.size(), 2);
  for (const Call& call : later.calls) EXPECT_EQ(call.evidence, Evidence::kProven);
}

TEST_F(Pipelines, AConnectionThatWasOpenedAheadGoesToItsFirstUser) {
  const Id server = trace.Outbound();
  trace.Call(thread, Op::kConnect, server);
  Take(2);
  CallFor(0, server);
  Reply();
  CallFor(1, server);
  Reply();
  ExpectEachHasItsCalls();
}

TEST_F(Pipelines, AnotherThreadKeepsTheConnectionThatItOpensBeforeItsFirstRequest) {
  Serve({1, 1});
  Take(1);
  const Id other = trace.Thread("server"), its_client = trace.Inbound(), server = trace.Outbound();
  Pass();
  trace.Call(other, Op::kConnect, server);
  Pass();
  trace.Receive(other, its_client).Write(other, server);
  Pass();
  trace.Receive(other, server).Write(other, its_client);
  CallFor(2);
  Reply();
  const Sliced all = trace.At(now + kSeconds).Slice();
  ASSERT_EQ(all.hops.size(), 4);
  EXPECT_EQ(Callees(all.hops[2]), made[2]);
  EXPECT_EQ(Callees(all.hops[3]), std::vector<uint64_t>{server});
}

TEST_F(Pipelines, APollBeforeEachReadMakesNoLoop) {
  polls = true;
  Serve({2, 2, 2});
  Serve({1, 0, 3});
  ExpectEachHasItsCalls();
}

TEST_F(Pipelines, ALoopMayBeginThemAllAtOnce) {
  polls = true;
  Take(3);
  for (auto& calls : made) {
    Pass();
    trace.Write(thread, calls.emplace_back(trace.Outbound()));
  }
  for (const auto& calls : made) {
    Await(calls[0], kSize, 100);
    Reply();
  }
  ExpectEachHasItsCalls();
}

TEST_F(Pipelines, AHelperMayCallForEach) {
  const Id helper = trace.Thread("helper");
  const Id queue = trace.Object(ObjectKind::kFutex), result = trace.Object(ObjectKind::kFutex);
  trace.Await(helper, queue);
  Take(3);
  for (auto& calls : made) {
    const Id server = trace.Outbound();
    calls.push_back(server);
    Pass();
    trace.Signal(thread, queue, helper).Await(thread, result);
    Pass();
    trace.Write(helper, server);
    Pass(100);
    trace.Receive(helper, server).Signal(helper, result, thread).Await(helper, queue);
    Reply();
  }
  ExpectEachHasItsCalls();
}

TEST_F(Pipelines, ARequestKeepsItsTurnUntilItsReplyHasEnded) {
  Take(2);
  Reply(1, kFrameBegins);
  CallFor(0);
  Reply(1, kFrameEnds);
  CallFor(1);
  Reply();
  ExpectEachHasItsCalls();
}

TEST_F(Pipelines, RepliesThatWereHeldBackAreRightOrInDoubt) {
  for (const bool one_write : {true, false}) {
    const size_t first = made.size();
    Take(3);
    for (size_t i = 0; i < 3; ++i) CallFor(first + i);
    for (int i = 0; i < (one_write ? 1 : 3); ++i) Reply(one_write ? 3 : 1);
  }
  ExpectEachRightOrInDoubt();
}

TEST_F(Pipelines, HeldBackRepliesOfAPipelineWithOneCallAreRightOrInDoubt) {
  ServeUnlikeRequests();
  Take(3);
  CallFor(made.size() - 2);
  for (int i = 0; i < 3; ++i) Reply();
  ExpectEachRightOrInDoubt();
}

TEST_F(Pipelines, RequestsWhoseCallsAreOutAtAnEarlierReplyAreRightOrInDoubt) {
  ServeUnlikeRequests();
  Serve({1, 1});
  Take(2);
  Pass();
  trace.Write(thread, made.back().emplace_back(trace.Outbound()));
  Reply();
  Await(made.back()[0], kSize, 100);
  Reply();
  ExpectEachRightOrInDoubt();
}

TEST_F(Pipelines, ARequestWithNoCallRaisesNoDoubtOnceTurnsAreShown) {
  ServeUnlikeRequests();
  const size_t first = made.size();
  Serve({1, 0});
  Serve({1, 1});
  for (int i = 0; i < 4; ++i) Serve({1, 0, 0});
  const std::vector<Hop> hops = Hops();
  for (size_t i = first; i < hops.size(); ++i) {
    EXPECT_EQ(Callees(hops[i]), made.at(i)) << i;
    EXPECT_EQ(hops[i].doubts.Has(Doubt::kAmbiguous), i < first + 2) << i;
  }
}

TEST_F(Pipelines, RepliesHeldBackAfterWorkInTurnAreRightOrNotComplete) {
  ServeUnlikeRequests();
  Serve({1, 1});
  Take(2);
  CallFor(made.size() - 1);
  Reply();
  Reply();
  const Hop last = Hops().back();
  EXPECT_TRUE(!last.calls.empty() || !IsComplete(last));
}

}  // namespace
}  // namespace stitch
