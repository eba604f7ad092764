// No request reaches a server for a while, though it goes on listening.
#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"
#include "query/answers/local_answerer.h"

namespace stitch::testing {
namespace {

Workload Payments() { return Calls({2, "POST /pay"}, 100); }

FakeResults& At(double now, FakeResults& results) {
  results.extent.windows.end = Workload::Windows(0, now).end;
  results.extent.final_before = results.extent.windows.end - 2;
  return results;
}

size_t CountIncidents(FakeResults& results) {
  LocalAnswerer answerer(results, {}, 1, [&] { return StartOf(results.extent.windows.end); });
  size_t count = 0;
  ForEachLine(answerer, {"incidents"}, [&](auto) { ++count; });
  return count;
}

TEST(NetworkCut, StaysListedOnceItHasEnded) {
  FakeResults results;
  EXPECT_EQ(CountIncidents(At(80, results.Add(Payments(), 0, 60))), 1);
  results.Add(Payments(), 80, 100);
  EXPECT_EQ(CountIncidents(results), 1);
}

TEST(NetworkCut, HidesNoLaterStopHoweverLongItWas) {
  const auto state_after = [](double cut) {
    FakeResults results;
    results.Add(Payments(), 0, 60).Add(Payments(), 60 + cut, 80 + cut);
    return At(100 + cut, results).Why()["state"].get<std::string>();
  };
  EXPECT_EQ(state_after(20), "stopped");
  EXPECT_EQ(state_after(120), "stopped");
}

}  // namespace
}  // namespace stitch::testing
