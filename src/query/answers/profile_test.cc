#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

TEST(ExpiredProfile, SaysThatItsGainsAreWholeTimes) {
  FakeResults results;
  results.Add(Calls({1, "GET /"}, 50), 0, 10);
  const auto note = [&] {
    return AnswerProfile(results, {"profile"}, StartOf(results.extent.windows.end)).note;
  };
  EXPECT_EQ(note(), "");
  results.extent.graphs_from = results.extent.windows.end;
  EXPECT_THAT(note(), ::testing::HasSubstr("each gain is the whole time"));
}

}  // namespace
}  // namespace stitch::testing
