#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

// 600 requests wait through the same 1,000 turns of 40 threads, of which 30 are called `many`.
class CoarsePaths : public testing::Test {
 protected:
  static constexpr int kRequests = 600;
  static constexpr Nanos kTurns = 1000, kTurn = 200;

  CoarsePaths() {
    for (int i = 0; i < 40; ++i) rivals.push_back(trace.Thread(i % 4 == 0 ? "few" : "many"));
    for (int i = 0; i < kRequests; ++i) clients.push_back(trace.Inbound());
  }

  void ExpectFairAndMostlyShort(Kind kind) {
    const Sliced sliced = trace.At(1'000'000).Slice();
    ASSERT_EQ(sliced.hops.size(), kRequests);
    double many = 0, few = 0;
    int whole = 0, brief = 0;
    for (const Hop& hop : sliced.hops) {
      Nanos sum = 0;
      for (const Segment& segment : hop.segments) sum += segment.duration;
      EXPECT_EQ(sum, hop.end - hop.start);
      many += Spent(hop, kind, "many");
      few += Spent(hop, kind, "few");
      whole += hop.actors.size() > rivals.size();
      brief += hop.segments.size() <= 12;
    }
    EXPECT_NEAR((many + few) / (kRequests * kTurns * kTurn), 1, 0.03);
    EXPECT_NEAR(few / (many + few), 0.25, 0.03);
    EXPECT_GT(whole, 10);
    EXPECT_GT(brief, kRequests / 5);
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
  ExpectFairAndMostlyShort(Kind::kLock);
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
  ExpectFairAndMostlyShort(Kind::kRunqueue);
}

}  // namespace
}  // namespace stitch
