#include "analysis/explain/estate_test.h"
#include "analysis/explain/why_test.h"
#include "analysis/graph/doubts.h"

namespace stitch::testing {
namespace {

// One request in 25 asked the database, and now all do. Each query then has `more` there.
Estate Flood(const Segment& more) {
  return Estate([&](Draft& request, int number, bool incident) {
    if (!incident && number % 25 != 0) return;
    const uint32_t db = request.CallHost(0, "db-1", 1);
    request.hop(db).actors = {{"postgres", 1, 1}, {"backup", 2, 2}};
    request.Spend(db, {Ms(2), Kind::kCpu, 0});
    if (incident) request.Spend(db, more);
  });
}

TEST(MoreCalls, AreTheCauseOfTheirCalleesLackOfCpus) {
  for (const Kind kind : {Kind::kRunqueue, Kind::kThrottled}) {
    const Cause first = Flood({Ms(100), kind, 0}).Why().causes.at(0);
    EXPECT_EQ(first.calls.value_or(Cause::Calls()).range, 1);
    EXPECT_GT(first.share, 0.9);
  }
}

TEST(MoreCalls, LeaveANoisyNeighbourItsShare) {
  EXPECT_THAT(Flood({.duration = Ms(100),
                     .kind = Kind::kRunqueue,
                     .actor = 0,
                     .holder = 1,
                     .doing = Kind::kCpu})
                  .Why()
                  .causes.at(0),
              Blames(Kind::kRunqueue, "db", "db-1"));
}

TEST(MoreCalls, AreTheCauseOnlyWhileTheyAreByFarTheGreaterChange) {
  EXPECT_TRUE(Flood({Ms(6), Kind::kCpu, 0}).Why().causes.at(0).calls);
  EXPECT_FALSE(Flood({Ms(60), Kind::kCpu, 0}).Why().causes.at(0).calls);
}

TEST(MoreCalls, AreNoCauseIfTheyAreQuickAndTheUsualOneGotSlow) {
  const Estate estate([](Draft& request, int, bool incident) {
    const auto call = [&](const Route& operation, Nanos duration) {
      const uint32_t store = request.CallHost(0, "store-1", 1, 0, duration);
      request.hop(store).route = operation;
      request.Spend(store, {duration, Kind::kSleep});
    };
    if (incident) call({1, "GET /flags"}, Ms(1));
    call({2, "GET /rows"}, Ms(incident ? 380 : 100));
  });
  EXPECT_THAT(estate.Why().causes.at(0), Blames(Kind::kSleep, "store", "store-1"));
}

TEST(MoreCalls, AreThoseOfACacheThatMissesAndNotOfTheProxyBehindIt) {
  const Estate estate([](Draft& request, int number, bool incident) {
    if (!incident && number % 7 != 0) return;
    const uint32_t proxy = request.CallHost(0, "proxy-1", 1);
    const uint32_t app = request.CallHost(proxy, "app-1", 2);
    request.Spend(proxy, {Ms(incident ? 30 : 0.1), Kind::kCpu});
    request.Spend(app, {Ms(5), Kind::kCpu});
    if (incident) request.Spend(app, {Ms(100), Kind::kRunqueue});
  });
  const Cause first = estate.Why().causes.at(0);
  ASSERT_TRUE(first.calls);
  EXPECT_EQ(first.owner.route, "web");
  EXPECT_EQ(first.owner.label, "proxy");
}

TEST(MoreCalls, AreThoseToTheDatabaseAndNotTheOneThatFillsTheCache) {
  const Estate estate([](Draft& request, int, bool incident) {
    for (int calls = incident ? 2 : 1; calls > 0; --calls) {
      request.Spend(request.CallHost(0, "cache-1", 1), {Ms(0.1), Kind::kCpu});
      request.Spend(0, {Ms(20), Kind::kCpu});
    }
    if (incident) request.Spend(request.CallHost(0, "db-1", 2), {Ms(15), Kind::kCpu});
  });
  const std::vector<Cause> causes = estate.Why().causes;
  const auto more = std::ranges::find_if(causes, [](auto& one) { return one.calls.has_value(); });
  ASSERT_NE(more, causes.end());
  EXPECT_EQ(more->owner.label, "db");
}

TEST(MoreCalls, AreNotToldFromAFewGuessesAboutSlowRequests) {
  for (const bool guessed : {false, true}) {
    const Estate estate([&](Draft& request, int number, bool incident) {
      if (guessed) request.doubts.Add(Doubt::kAmbiguous);
      if (number % (incident ? 5 : 40) == 0)
        request.Spend(request.CallHost(0, "db-1", 1), {Ms(1), Kind::kCpu});
      if (incident && number % 5 == 0) request.Spend(1, {Ms(3), Kind::kRunqueue});
    });
    EXPECT_EQ(estate.Why().causes.at(0).calls.has_value(), !guessed);
  }
}

TEST(MoreCalls, AreNoneIfTheirServerWasOnlyUntracedBefore) {
  const Estate estate([](Draft& request, int, bool incident) {
    if (incident) return request.Spend(request.CallHost(0, "db-1", 1), {Ms(50), Kind::kCpu});
    request.CallPeer(0, 1);
    request.Spend(0, {.duration = Ms(1), .kind = Kind::kExternal, .call = 0});
  });
  EXPECT_THAT(estate.Why().causes.at(0), Blames(Kind::kCpu, "db", "db-1"));
}

TEST(MoreCalls, AreNoneIfAsManyWereOnlyLinkedToNoRequest) {
  Estate estate([](Draft& request, int, bool incident) {
    if (incident) request.Spend(request.CallHost(0, "logs-1", 1), {Ms(14), Kind::kSleep});
  });
  EXPECT_TRUE(estate.Why().causes.at(0).calls);
  Draft unlinked;
  unlinked.nodes = {{.hop = {.host = "logs-1", .tier = "logs"}}};
  unlinked.origin = Origin::kInternal;
  for (int each = 0; each < 1000; ++each) estate.sum(false).Add(unlinked);
  EXPECT_FALSE(estate.Why().causes.at(0).calls);
}

}  // namespace
}  // namespace stitch::testing
