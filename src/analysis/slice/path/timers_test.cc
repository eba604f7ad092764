// A loop calls a server that answers after 80 ms, and replies when a timer runs out at 100 ms.
#include <sys/syscall.h>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;

struct LoopTimer : testing::Test {
  // `limit` is the first poll's timeout, and `age` what the collector tells of the timer.
  Hop Reply(int32_t limit, uint32_t age, Status status = Status::kOk) {
    const Id loop = trace.Thread("loop"), client = trace.Inbound(), server = trace.Outbound(80);
    const auto poll = [&](int32_t timeout, Nanos until, int32_t ready) {
      trace.Add({0, loop, 0, 0, timeout, Type::kEnter, Op::kPoll, kTimed, SYS_epoll_wait});
      trace.Off(loop, Off::kSleeping).At(until).Wake(loop).On(loop);
      trace.Add(
          {0, loop, 0, ready == 0 ? age : 0, ready, Type::kExit, Op::kPoll, 0, SYS_epoll_wait});
    };
    poll(4096, 1'000, 1);
    trace.Receive(loop, client).Frame(loop, Framing::kHttp1, kWhole);
    trace.Write(loop, server).At(79'000).Arrive(server).At(1'000);
    poll(limit, 79'000, 1);
    trace.Read(loop, server);
    poll(16, 98'700, 0);
    trace.Write(loop, client).Frame(loop, Framing::kHttp1, kWhole, 0, 0, status);
    sliced = trace.Slice();
    return sliced.hops.at(0);
  }

  Trace trace;
  Sliced sliced{{}};
};

TEST_F(LoopTimer, ThatWasSetBeforeTheAnswerCameDidNotAwaitIt) {
  const Hop hop = Reply(64, 100);
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 0);
  EXPECT_EQ(Spent(hop, Kind::kSleep), 97'700);
  EXPECT_EQ(Longest(hop).kind_evidence, Evidence::kProven);
}

TEST_F(LoopTimer, ThatWasSetAfterItLeavesTheCallProven) {
  const Hop hop = Reply(4096, 20);
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 78'000);
  EXPECT_EQ(Longest(hop).kind_evidence, Evidence::kProven);
}

TEST_F(LoopTimer, ThatANearerTimerHidLeavesTheCallInDoubt) {
  const Hop hop = Reply(64, 20);
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 78'000);
  EXPECT_EQ(Longest(hop).kind_evidence, Evidence::kInferred);
}

TEST_F(LoopTimer, ThatFailsTheRequestMayBeATimeLimit) {
  EXPECT_EQ(Longest(Reply(64, 100, Status::kFailed)).kind_evidence, Evidence::kInferred);
}

}  // namespace
}  // namespace stitch
