#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

// 400 requests wait through the same 1,000 turns of 40 threads, of which 30 are called `many`.
class CoarsePaths : public testing::Test {
 protected:
  static constexpr int kRequests = 400;
  static constexpr Nanos kTurns = 1000, kTurn = 1700;

  CoarsePaths() {
    for (int i = 0; i < 40; ++i) rivals.push_back(trace.Thread(i % 4 == 0 ? "few" : "many"));
    for (int i = 0; i < kRequests; ++i) clients.push_back(trace.Inbound());
  }

  struct Found {
    double few = 0;   // Its part of all the holders' time.
    double held = 0;  // That time's part of the hops'.
    size_t whole = 0;
  };
  Found Sum(const std::vector<Hop>& hops, Kind kind) const {
    double all = 0, many = 0, few = 0;
    size_t whole = 0;
    for (const Hop& hop : hops) {
      Nanos sum = 0;
      for (const Segment& segment : hop.segments) sum += segment.duration;
      EXPECT_EQ(sum, hop.end - hop.start);
      all += static_cast<double>(sum) / kUnit;
      many += static_cast<double>(Spent(hop, kind, "many"));
      few += static_cast<double>(Spent(hop, kind, "few"));
      whole += hop.actors.size() > rivals.size() / 2;
    }
    return {few / (many + few), (many + few) / all, whole};
  }

  void ExpectOnlyNoticesSampled(Kind kind) {
    const Sliced sliced = trace.At(kTurns * kTurn + 1'000'000).Slice();
    EXPECT_EQ(Sum(sliced.hops, kind).whole, kRequests);
    ASSERT_GE(sliced.open_hops.size(), kRequests);
    const Found open = Sum(sliced.open_hops, kind);
    EXPECT_NEAR(open.held, 1, 0.07);
    EXPECT_NEAR(open.few, 0.25, 0.02);
    EXPECT_GT(open.whole, 0);
    EXPECT_LT(open.whole, sliced.open_hops.size() / 4);
  }

  Trace trace;
  std::vector<Id> rivals;
  std::vector<Id> clients;
};

TEST_F(CoarsePaths, ShareALocksHoldersFairly) {
  const Id lock = trace.Object(ObjectKind::kFutex);
  std::vector<Id> waiters;
  for (const Id rival : rivals) trace.On(rival);
  for (const Id client : clients) {
    waiters.push_back(trace.Thread("waiter"));
    trace.Receive(waiters.back(), client).Lock(waiters.back(), lock);
  }
  for (Nanos turn = 1; turn <= kTurns; ++turn)
    trace.At(turn * kTurn).Call(rivals[turn % rivals.size()], Op::kFutexWake, lock);
  for (int i = 0; i < kRequests; ++i)
    trace.Signal(rivals[1], lock, waiters[i]).Write(waiters[i], clients[i]);
  ExpectOnlyNoticesSampled(Kind::kLock);
}

TEST_F(CoarsePaths, ShareThoseWhoTookALoopsCpuFairly) {
  const Id loop = trace.Thread("loop");
  trace.On(loop);
  for (const Id client : clients) trace.Arrive(client);
  for (Nanos turn = 0; turn < kTurns; ++turn) {
    const Id rival = rivals[turn % rivals.size()];
    trace.At(turn * kTurn + 1).Off(loop, Off::kPreempted, rival).On(rival);
    trace.At((turn + 1) * kTurn).Off(rival, Off::kPreempted, loop);
    trace.Add({.thread = loop, .object = rival, .type = Type::kSwitchIn});
  }
  for (const Id client : clients) trace.Read(loop, client).Write(loop, client);
  ExpectOnlyNoticesSampled(Kind::kRunqueue);
}

}  // namespace
}  // namespace stitch
