// Clusters whose stitchers have zones.
#include <gmock/gmock.h>

#include "lab/sim/play_test.h"
#include "trace/protocol/methods.h"

namespace stitch::trials {
namespace {

using ::testing::HasSubstr;

// Destroys the zone at the first moment at which the status allows it.
void LoseForGood(Rig& rig, Checker& checker, const std::string& zone) {
  rig.world.RunUntil([&] { return rig.MayLose(zone); }, 10 * kSecond);
  EXPECT_TRUE(rig.MayLose(zone));
  for (Rig::Server& server : rig.servers) {
    if (server.zone != zone) continue;
    server.machine.CutPower();
    server.gone = true;
  }
  checker.Watch(4 * kSecond);
  for (Rig::Server& server : rig.servers) {
    if (server.zone == zone) rig.Drain(server, true);
  }
}

std::string WhyNeeded(Rig& rig, int zone) {
  const auto status =
      Ask<pb::ClusterStatus>(rig, *rig.AnyReady(), kStatusMethod, pb::StatusRequest());
  return zone < status.zones_size() ? status.zones(zone).needed_because() : "no such zone";
}

TEST(Zones, AnyOneMayBeLostForGood) {
  for (const int nodes : {3, 6, 9}) {
    for (uint64_t zone = 0; zone < 3; ++zone) {
      // With one partition, and with one on each node.
      const NodeOptions node{.partition_bytes = zone == 0 ? 1U << 20 : 1};
      Play({.seed = zone + nodes, .nodes = nodes, .zones = 3, .node = node},
           [&](Rig& rig, Checker& checker) {
             checker.Watch(11 * kSecond);
             LoseForGood(rig, checker, fmt::format("zone{}", zone));
             checker.Conclude();
           });
    }
  }
}

TEST(Zones, ARunningClusterThatIsGivenThemMovesItsCopies) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Play({.seed = seed, .nodes = 6, .duration = 34 * kSecond}, [&](Rig& rig, Checker& checker) {
      checker.Watch(11 * kSecond);
      for (int i = 0; Rig::Server & server : rig.servers) {
        server.zone = fmt::format("zone{}", i++ / 2);
        rig.Start(server);
        checker.Watch(2 * kSecond);
        if (i == 3) EXPECT_THAT(WhyNeeded(rig, 0), HasSubstr("no --zone"));
      }
      LoseForGood(rig, checker, fmt::format("zone{}", seed % 3));
      checker.Conclude();
    });
  }
}

TEST(Zones, CopiesThatWereMadeWhileOnlyOneWasUpAreMovedApart) {
  Play({.nodes = 4, .zones = 2, .duration = 34 * kSecond}, [&](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    for (const int i : {1, 3}) rig.servers[i].machine.CutPower();
    checker.Watch(10 * kSecond);
    EXPECT_GT(rig.servers[0].node().Status().final_before(), rig.now() - 4 * kSecond);
    EXPECT_NE(WhyNeeded(rig, 0), "");
    for (const int i : {1, 3}) rig.servers[i].machine.Restart();
    LoseForGood(rig, checker, "zone0");
    checker.Conclude();
  });
}

TEST(Zones, OneWithMostOfTheStitchersIsNeeded) {
  Play({.nodes = 5, .zones = 2}, [&](Rig& rig, Checker& checker) {
    checker.Watch(10 * kSecond);
    EXPECT_THAT(WhyNeeded(rig, 0), HasSubstr("too few"));
    EXPECT_EQ(WhyNeeded(rig, 1), "");
  });
}

}  // namespace
}  // namespace stitch::trials
