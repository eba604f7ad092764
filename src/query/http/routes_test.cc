#include <fmt/core.h>
#include <gmock/gmock.h>

#include "query/http/routes.h"

namespace stitch {
namespace {

struct Readiness : ::testing::Test, Answerer {
  Page Ask(const Question& /*question*/) override {
    ++asked;
    return {fmt::format(R"({{"repairing":{},"not_upgraded":[{}],"answered_by":"{}","nodes":[
        {{"id":"a","address":"pod-10.x","live":true}},{{"id":"b","address":"pod-0.x","live":{}}},
        {{"id":"c","address":"pod-2.x","live":true}}]}})",
                        repairing, not_upgraded, self, all_live)};
  }

  HttpReply Get(const std::string& target) const {
    return routes.Answer({.method = "GET", .target = target});
  }

  bool ready = true;
  bool repairing = true;
  std::string not_upgraded;
  bool all_live = true;
  std::string self = "c";
  int asked = 0;
  Routes routes{{.address = "127.0.0.1:0"}, *this, [this] { return ready; }};
};

TEST_F(Readiness, CanWaitForTheRepairThatFollowsAStart) {
  EXPECT_EQ(Get("/readyz").status, 200);
  EXPECT_EQ(Get("/readyz?repaired=true").status, 503);
  repairing = false;
  EXPECT_EQ(Get("/readyz?repaired=true").status, 200);
  repairing = true;
  EXPECT_EQ(Get("/readyz?repaired=true").status, 200);
  ready = false;
  EXPECT_EQ(Get("/readyz?repaired=true").status, 503);
}

TEST_F(Readiness, LivenessFailsOnlyWhileTheLoopIsStuck) {
  bool alive = true;
  Routes probed{
      {.address = "127.0.0.1:0", .alive = [&] { return alive; }}, *this, [] { return false; }};
  const auto status = [&] {
    return probed.AnswerAtOnce({.method = "GET", .target = "/healthz"})
        .value_or(HttpReply{0})
        .status;
  };
  EXPECT_EQ(status(), 200);
  alive = false;
  EXPECT_EQ(status(), 503);
}

TEST_F(Readiness, DoesNotSkipTheRepairAtTheMomentOfBecomingReady) {
  const Routes waking{
      {.address = "127.0.0.1:0"}, *this, [this] { return std::exchange(ready, true); }};
  ready = false;
  EXPECT_EQ(waking.Answer({.method = "GET", .target = "/readyz?repaired=true"}).status, 503);
}

TEST_F(Readiness, DoesNotWaitForARepairThatNeedsTheNextStitcherUpgraded) {
  not_upgraded = R"("10.0.0.2:7400")";
  EXPECT_EQ(Get("/readyz?repaired=true").status, 200);
}

TEST_F(Readiness, WaitsOnlyAWhileForARepairThatAMissingMemberHoldsUp) {
  const Routes later{{.address = "127.0.0.1:0", .repair_patience = 0}, *this, [] { return true; }};
  const HttpRequest probe{.method = "GET", .target = "/readyz?repaired=true"};
  EXPECT_EQ(later.Answer(probe).status, 503);
  all_live = false;
  EXPECT_EQ(routes.Answer(probe).status, 503);
  self = "a";
  EXPECT_EQ(later.Answer(probe).status, 503) << "the update would go on to a sound pod";
  self = "c";
  EXPECT_EQ(later.Answer(probe).status, 200);
}

TEST_F(Readiness, IsNeededForMetricsOfTheCluster) {
  ready = false;
  EXPECT_THAT(Get("/metrics").body, ::testing::HasSubstr("\nstitch_answering 0"));
  EXPECT_EQ(asked, 0);
}

TEST(Routes, ARequestComesWithItsNote) {
  struct : Answerer {
    Page Ask(const Question& /*question*/) override { return {.lines = "{}", .note = "absent"}; }
  } answerer;
  const Routes routes{{.address = "127.0.0.1:0"}, answerer, [] { return true; }};
  EXPECT_EQ(routes.Answer({.method = "GET", .target = "/api/v1/requests/1"}).note, "absent");
}

}  // namespace
}  // namespace stitch
