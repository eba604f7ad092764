// What the results plane does while nothing goes wrong.
#include <gtest/gtest.h>

#include "cluster/results/calls.h"
#include "lab/sim/trial.h"

namespace stitch::trials {
namespace {

void WhenSettled(int nodes, const Scenario& check) {
  const Verdict verdict =
      RunTrial({.nodes = nodes, .duration = 3 * kSecond}, [&](Rig& rig, Checker& checker) {
        checker.Conclude();
        EXPECT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 30 * kSecond));
        rig.world.RunFor(10 * kSecond);
        check(rig, checker);
      });
  EXPECT_EQ(verdict.violation, "");
}

TEST(ResultsUpkeep, RepairIsPlannedOnlyWhenSomethingHasChanged) {
  WhenSettled(8, [](Rig& rig, Checker& checker) {
    int surveys = 0;
    rig.world.on_call = [&](auto&, auto&, std::string_view method, Message&) {
      surveys += method == results::kSurvey.name;
    };
    rig.world.RunFor(20 * kSecond);
    EXPECT_EQ(surveys, 0);
    rig.servers[1].machine.ReplaceDisk(sim::FakeDisk(rig.world));
    rig.servers[1].machine.Restart();
    rig.world.RunFor(5 * kSecond);
    EXPECT_GT(surveys, 0);
    EXPECT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 30 * kSecond));
    rig.world.on_call = nullptr;
    checker.Conclude();
  });
}

TEST(ResultsUpkeep, EveryStitcherSaysHowLongHistoryLasts) {
  WhenSettled(3, [](Rig& rig, Checker&) {
    for (const Rig::Server& server : rig.servers) {
      const pb::ClusterStatus status = server.node().Status();
      EXPECT_EQ(status.keeps_graphs(), rig.options().node.keep_graphs);
      EXPECT_GT(status.keeps_summaries(), status.keeps_graphs());
      EXPECT_LE(status.keeps_summaries(), rig.options().node.keep_summaries);
    }
  });
}

}  // namespace
}  // namespace stitch::trials
