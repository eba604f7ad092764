#include "analysis/explain/reconnects.h"

#include <gtest/gtest.h>

#include "analysis/explain/estate_test.h"

namespace stitch::testing {
namespace {

// Each computes and then asks the database. One in `every` does so on a connection of its own.
std::vector<Request> Queries(Nanos computes, int every, Nanos served = Ms(1)) {
  std::vector<Request> requests;
  for (uint32_t number = 1; number <= 100; ++number) {
    Draft request;
    request.nodes = {{.hop = {.host = "web-1", .tier = "web"}}};
    request.Spend(0, {computes, Kind::kCpu});
    request.hop(request.CallHost(0, "db-1", 1, computes, served)).route = {1, "select"};
    request.Spend(0, {.duration = served, .kind = Kind::kNetwork, .call = 0});
    request.hop(0).calls[0].link =
        number % every == 0 ? Link{1 + number, 900} : Link{1, number * 40};
    requests.push_back(request);
  }
  return requests;
}
constexpr int kNever = 1000;

Verdict Judged(const std::vector<Request>& range) {
  Verdict verdict{.causes = {{.owner = {.route = "web", .kind = Kind::kCpu}, .share = 0.6},
                             {.owner = {.route = "db", .kind = Kind::kCpu}, .share = 0.3},
                             {.owner = {.route = "db", .kind = Kind::kDisk}, .share = 0.1}}};
  if (const auto found = FindReconnects("web", range, Queries(Ms(1), kNever)))
    BlameReconnects(*found, verdict);
  return verdict;
}

TEST(Reconnects, TakeTheComputingAtBothEnds) {
  const Verdict verdict = Judged(Queries(Ms(12), 1));
  ASSERT_EQ(verdict.causes.size(), 2);
  EXPECT_NEAR(verdict.causes[0].share, 0.9, 1e-9);
  const Reconnects found = verdict.causes[0].reconnects.value_or(Reconnects());
  EXPECT_EQ(found.callee, "db");
  EXPECT_EQ(found.baseline, 0);
  EXPECT_EQ(found.range, 1);
  EXPECT_EQ(found.cost, Ms(11));
}

TEST(Reconnects, AreOnlyToldBesideASlowerServer) {
  const Verdict verdict = Judged(Queries(Ms(12), 1, Ms(50)));
  EXPECT_FALSE(verdict.causes[0].reconnects);
  EXPECT_TRUE(verdict.reconnects);
}

TEST(Reconnects, DoNotTakeWorkThatAlsoComesBeforeCallsOnKeptConnections) {
  const Verdict verdict = Judged(Queries(Ms(12), 2));
  EXPECT_FALSE(verdict.causes[0].reconnects);
  EXPECT_FALSE(verdict.reconnects);
}

TEST(Reconnects, AreNoNewsWhereNoConnectionWasEverKept) {
  EXPECT_FALSE(FindReconnects("web", Queries(Ms(12), 1), Queries(Ms(1), 1)));
}

}  // namespace
}  // namespace stitch::testing
