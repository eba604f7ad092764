#include "analysis/explain/estate_test.h"
#include "analysis/explain/why_test.h"

namespace stitch::testing {
namespace {

TEST(Branches, OneThatJoinsThePathIsNamedOnlyForWhatIsNew) {
  const Estate estate([](Draft& request, int, bool incident) {
    request.Spend(request.CallHost(0, "search-1", 1, 0, Ms(100)), {Ms(100), Kind::kCpu}, !incident);
    const uint32_t ads = request.CallHost(0, "ads-1", 2, 0, Ms(incident ? 125 : 95));
    request.Spend(ads, {Ms(95), Kind::kDisk}, incident);
    if (incident) request.Spend(ads, {Ms(30), Kind::kLock});
  });
  const Cause first = estate.Why().causes.at(0);
  EXPECT_THAT(first, Blames(Kind::kLock, "ads", "ads-1"));
  EXPECT_GT(first.share, 0.9);
}

TEST(Branches, ABranchThatItsCalleeSlowsIsNamedOnlyForWhatIsNew) {
  for (const double own : {2, 20, 45}) {
    for (const double query : {70, 120, 300}) {
      const Estate estate([&](Draft& request, int, bool incident) {
        const Nanos below = Ms(incident ? 45 + query : 45);
        request.Spend(request.CallHost(0, "search-1", 1, 0, Ms(100)), {Ms(100), Kind::kCpu},
                      !incident);
        const uint32_t ads = request.CallHost(0, "ads-1", 2, 0, Ms(own) + below);
        request.Spend(ads, {Ms(own), Kind::kCpu}, incident);
        request.Spend(request.CallHost(ads, "db-1", 3, 0, below), {below, Kind::kDisk}, incident);
      });
      const Cause first = estate.Why().causes.at(0);
      EXPECT_THAT(first, Blames(Kind::kDisk, "db", "db-1"));
      EXPECT_GT(first.share, 0.9) << own << " " << query;
    }
  }
}

TEST(Branches, OneThatOnlyStartsLaterIsNoCause) {
  const Estate estate([](Draft& request, int, bool incident) {
    request.Spend(request.CallHost(0, "search-1", 1, 0, Ms(100)), {Ms(100), Kind::kCpu}, !incident);
    request.CallPeer(0, 2, Ms(incident ? 40 : 0), Ms(90));
    if (!incident) return;
    request.Spend(0, {Ms(40), Kind::kCpu});
    request.Spend(0, {.duration = Ms(90), .kind = Kind::kExternal, .call = 1});
  });
  const Cause first = estate.Why().causes.at(0);
  EXPECT_THAT(first, Blames(Kind::kCpu, "web", "web-1"));
  EXPECT_GT(first.share, 0.9);
}

TEST(Branches, CallsThatAreNowMadeInARowAreTheirCallersDoing) {
  const Estate estate([](Draft& request, int, bool incident) {
    for (int call = 0; call < 8; ++call) {
      request.Spend(request.CallHost(0, "db-1", 1, incident ? call * Ms(10) : 0, Ms(10)),
                    {Ms(10), Kind::kSleep}, incident || call == 7);
    }
  });
  const Cause first = estate.Why().causes.at(0);
  EXPECT_EQ(TierOf(first.owner), "web");
  EXPECT_TRUE(first.calls && first.calls->in_a_row);
  EXPECT_GT(first.share, 0.9);
}

TEST(Branches, OneSlowCallAmongParallelOnesIsItsCalleesDoing) {
  const Estate estate([](Draft& request, int, bool incident) {
    for (int call = 0; call < 8; ++call) {
      const Nanos duration = Ms(incident && call == 0 ? 2000 : 10);
      request.Spend(request.CallHost(0, "db-1", 1, 0, duration), {duration, Kind::kSleep},
                    call == 0);
    }
  });
  const Verdict verdict = estate.Why();
  EXPECT_THAT(verdict.causes.at(0), Blames(Kind::kSleep, "db", "db-1"));
  EXPECT_EQ(verdict.causes.size(), 1);
}

}  // namespace
}  // namespace stitch::testing
