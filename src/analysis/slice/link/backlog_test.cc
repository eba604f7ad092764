#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr int kRequests = 600;

// A proxy that reads all of a backlog, and then takes each step for all of it in order.
struct Backlog : testing::Test {
  template <typename Step>
  void ForEach(Step step) {
    constexpr int kPerTurn = 100;
    for (int i = 0; i < kRequests; ++i) {
      trace.At(++now);
      if (i % kPerTurn == 0) trace.Poll(loop);
      step(i);
    }
  }
  // How many requests get their own call.
  int WorkOff() {
    std::vector<Id> in, out;
    const auto size = [](int i) { return 100 + i % 7; };
    ForEach([&](int i) { trace.Receive(loop, in.emplace_back(trace.Inbound()), size(i)); });
    ForEach([&](int i) { trace.Write(loop, out.emplace_back(trace.Outbound(81)), size(i)); });
    ForEach([&](int i) { trace.Receive(loop, out[i]); });
    ForEach([&](int i) { trace.Write(loop, in[i]); });
    const Sliced sliced = trace.Slice();
    int right = 0;
    for (int i = 0; i < kRequests; ++i)
      right += Callees(sliced.hops.end()[i - kRequests]) == std::vector<uint64_t>{out[i]};
    return right;
  }

  Trace trace;
  Nanos now = 0;
  const Id loop = trace.Thread("loop");
};

TEST_F(Backlog, AProxyThatIsFarBehindWorksInOrder) {
  const Id client = trace.Inbound(), server = trace.Outbound(81);
  for (int request = 0; request < 50; ++request) {
    trace.At(now += 10).Poll(loop).Receive(loop, client).Write(loop, server);
    trace.At(now += 10).Poll(loop).Receive(loop, server).Write(loop, client);
  }
  EXPECT_EQ(WorkOff(), kRequests);
}

TEST_F(Backlog, AProxyThatWasNeverSeenToKeepUpWorksInOrder) { EXPECT_EQ(WorkOff(), kRequests); }

}  // namespace
}  // namespace stitch
