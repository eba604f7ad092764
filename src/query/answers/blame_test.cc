#include <gtest/gtest.h>

#include <ranges>
#include <set>

#include "query/answers/answers.h"
#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

TEST(Blame, AWaitThatLeadsBackToACallerMakesNoRoute) {
  FakeResults results;
  const auto trouble = [](Nanos, Request& request) {
    const Hop writer = request.nodes[0].hop;
    Workload::Spend(request, 2, {20 * kMillisecond, Kind::kWait, 0});
    Workload::Follow(request, {0, Kind::kSleep, 0}, &writer);
  };
  results.Add({.workers = 1000, .rate = 100, .trouble = trouble}, 0, 4);
  const std::string lines = AnswerBlame(results, {"blame"}, 0).lines;
  std::set<Json> routes;
  for (const auto line : std::views::split(lines, '\n')) {
    const Json row = line.empty() ? Json::object() : Json::parse(line.begin(), line.end());
    if (row.value("kind", "") == "sleep") routes.insert(row["route"]);
  }
  EXPECT_EQ(routes, std::set{Json::array({"gateway"})});
}

}  // namespace
}  // namespace stitch::testing
