// The first sentence has what to fix.
#include <gmock/gmock.h>

#include "analysis/explain/estate_test.h"
#include "query/answers/fake_results_test.h"
#include "query/answers/sentence.h"

namespace stitch::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

void Ask(Draft& request, std::string_view host, std::string_view operation, Nanos duration) {
  const uint32_t callee = request.CallHost(0, host, host.size(), 0, duration);
  request.hop(callee).route = {HashBytes(operation), operation};
  request.Spend(callee, {duration, Kind::kCpu});
}

TEST(FirstSentence, SaysThatACacheBesideTheCallerStopsAnswering) {
  for (const bool fills : {true, false}) {
    const Estate estate([&](Draft& request, int, bool incident) {
      Ask(request, "cache-1", "GET", Ms(0.2));
      if (!incident) return;
      Ask(request, "db-1", "select", Ms(fills ? 10 : 100));
      request.Spend(0, {Ms(30), Kind::kCpu});
      if (fills) Ask(request, "cache-1", "SETEX", Ms(0.2));
    });
    const std::string text = Describe(estate.Why().causes.at(0));
    EXPECT_THAT(text, HasSubstr("making 1 calls to db a request, was 0"));
    EXPECT_EQ(text.find("its cache in cache stops answering (it fills that 1 times") != text.npos,
              fills)
        << text;
  }
}

TEST(FirstSentence, SaysThatACacheInFrontStopsAnswering) {
  for (const std::string_view asked : {"GET /page", "GET /flags"}) {
    const Estate estate([&](Draft& request, int number, bool incident) {
      request.hop(0).route = {HashBytes("GET /page"), "GET /page"};
      if (incident || number % 200 == 0) Ask(request, "app-1", asked, Ms(40));
    });
    const std::string text = Describe(estate.Why().causes.at(0));
    EXPECT_EQ(text.find("a cache stops answering (it answers 0% of requests itself") != text.npos,
              asked == "GET /page")
        << text;
  }
}

TEST(FirstSentence, SaysWhatAnImprovementCameOf) {
  FakeResults results;
  results.Add(Calls({1, "GET /"}, 100, 100 * kMillisecond), 0, 30)
      .Add(Calls({1, "GET /"}, 100), 30, 60);
  const Json why = results.Why({{"baseline", Between(0, 29)}, {"range", Between(31, 58)}});
  EXPECT_EQ(why["state"], "calm");
  EXPECT_THAT(why["verdict"],
              ::testing::ContainsRegex("baseline: it fell by [0-9.]+ ms; [0-9]+% of "
                                       "that was ledger .* waiting for the disk$"));
}

TEST(FirstSentence, TellsTheImprovementOfOneEndpointAndNoneOfACalm) {
  FakeResults results;
  results.Add(Calls({1, "GET /"}, 100, 200 * kMillisecond), 0, 90);
  results.Add(Calls({2, "GET /cart"}, 50, 50 * kMillisecond), 0, 30)
      .Add(Calls({2, "GET /cart"}, 50), 30, 90);
  EXPECT_THAT(results.Why({{"baseline", Between(0, 29)}, {"range", Between(31, 58)}})["verdict"],
              HasSubstr("p99 of GET /cart fell by"));
  EXPECT_THAT(results.Why({{"baseline", Between(31, 58)}, {"range", Between(60, 88)}})["verdict"],
              Not(HasSubstr("fell")));
}

}  // namespace
}  // namespace stitch::testing
