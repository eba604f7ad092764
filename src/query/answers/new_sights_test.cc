// The collectors behind the gateway start later than its own.
#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

// The ledger's disk takes 5 ms.
Workload Traced(Nanos extra = 0) { return Calls({1, "GET /"}, 100, 5 * kMillisecond + extra); }

Workload OnlyTheGateway() {
  return With(Traced(), [](Nanos, Request& request) {
    const Nanos latency = std::exchange(request.latency, 0);
    request.nodes.resize(1);
    request.path.clear();
    Workload::Spend(request, 0, {.duration = 100'000, .kind = Kind::kCpu, .actor = 0});
    Workload::Spend(request, 0, {.duration = latency - 100'000, .kind = Kind::kNetwork, .call = 0});
    request.path.back().kind = Kind::kExternal;
  });
}

TEST(NewSights, DoNotDateALaterIncidentOrBecomeItsBaseline) {
  for (const double seen : {8, 21, 70}) {
    FakeResults results;
    results.Add(OnlyTheGateway(), 0, seen).Add(Traced(), seen, 150);
    const Json why = results.Add(Traced(10 * kMillisecond), 150, 180).Why();
    ASSERT_EQ(why["state"], "rise") << seen;
    EXPECT_NEAR(Seconds(why["began_ns"]), 150, 1) << why["verdict"];
    EXPECT_GT(Seconds(why["baseline"]["from_ns"]), seen) << why["verdict"];
    EXPECT_EQ(why["causes"][0]["kind"], "disk") << why["verdict"];
    EXPECT_FALSE(why["causes"][0].contains("calls")) << why["verdict"];
  }
}

TEST(NewSights, DoNotDateTheIncidentOfOneEndpoint) {
  FakeResults results;
  results.Add(OnlyTheGateway(), 0, 8).Add(Traced(), 8, 90).Add(Traced(10 * kMillisecond), 90, 120);
  const Json why = results.Why({{"endpoint", "GET /"}});
  EXPECT_NEAR(Seconds(why["began_ns"]), 90, 1) << why["verdict"];
}

TEST(NewSights, HideNoRiseThatComesWithThem) {
  FakeResults results;
  const Json why =
      results.Add(OnlyTheGateway(), 0, 60).Add(Traced(50 * kMillisecond), 60, 90).Why();
  ASSERT_EQ(why["state"], "rise");
  EXPECT_NEAR(Seconds(why["began_ns"]), 60, 1) << why["verdict"];
}

}  // namespace
}  // namespace stitch::testing
