#include <random>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

// A request computes, sleeps and calls for 6 s, and then hangs on a call.
TEST(OpenPaths, ALongRequestHasAllOfItsTimeSoFarInEachWindow) {
  Trace trace;
  const Id worker = trace.Thread("worker"), client = trace.Inbound(), server = trace.Outbound();
  std::mt19937 random(1);
  std::vector<std::tuple<Nanos, Nanos, Kind>> spent;
  Nanos now = 0;
  const auto spend = [&](Kind kind, Nanos length) -> Trace& {
    spent.emplace_back(now, now + length, kind);
    return trace.At(now += length);
  };
  const auto draw = [&] { return static_cast<Nanos>(1'000 + random() % 10'000); };
  trace.Receive(worker, client);
  while (now < 6'000'000) {
    spend(Kind::kCpu, draw()).Block(worker, Op::kSleep);
    spend(Kind::kSleep, draw()).Unblock(worker, 0);
    trace.Write(worker, server).Block(worker, Op::kRead, server);
    spend(Kind::kNetwork, draw()).Arrive(server).Unblock(worker, 100);
  }
  trace.Write(worker, server).Block(worker, Op::kRead, server);
  const Sliced sliced = spend(Kind::kNetwork, 3'000'000).Slice();
  ASSERT_GT(sliced.open_hops.size(), 15);
  for (const Hop& hop : sliced.open_hops) {
    const Nanos end = (hop.end - kOrigin) / kUnit;
    std::map<Kind, Nanos> truth;
    for (const auto& [from, to, kind] : spent)
      truth[kind] += std::max<Nanos>(std::min(to, end) - from, 0);
    for (const auto& [kind, time] : truth) EXPECT_NEAR(Spent(hop, kind), time, 1) << end;
    for (const Segment& segment : hop.segments) {
      if (segment.call == kNone) continue;
      const Call& call = hop.calls.at(segment.call);
      ASSERT_EQ(segment.duration, call.end - call.start);
    }
  }
  EXPECT_EQ(sliced.open_hops.back().segments.back().call + 1, sliced.open_hops.back().calls.size());
}

}  // namespace
}  // namespace stitch
