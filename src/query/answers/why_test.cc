#include <gtest/gtest.h>

#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

TEST(ThinnedWhy, ComparesNoSumWithItself) {
  struct Thinned : FakeResults {
    void Widen(std::span<WindowRange> ranges) override {
      const WindowRange first = Workload::Windows(0, 20);
      for (WindowRange& range : ranges)
        range = range.begin < first.end ? first : Workload::Windows(20, 40);
    }
  } results;
  results.Add(Calls({1, "GET /"}, 50), 0, 40);
  results.extent.thinned = results.extent.windows;
  EXPECT_THROW(results.Why({{"range", Between(10, 20)}, {"baseline", Between(0, 10)}}), UsageError);
  EXPECT_EQ(results.Why({{"range", Between(25, 35)}, {"baseline", Between(0, 10)}})["state"],
            "calm");
}

}  // namespace
}  // namespace stitch::testing
