#include "cluster/ingest/rig_test.h"

namespace stitch {
namespace {

TEST(Scale, ADeadNodesStreamsScatterInAFewChangesOfState) {
  Rig rig({.nodes = 32, .hosts = 320, .seconds = 4, .requests_per_second = 2});
  rig.world.faults.least_delay = 1500 * kMicrosecond;
  rig.world.RunFor(2 * kSecond);
  const uint64_t version = rig.state().version();
  const NodeId victim = rig.state().members(0).id();  // The planner.
  std::map<NodeId, int> heirs;
  for (const pb::Tenure& tenure : rig.state().roster())
    heirs[tenure.follower()] += tenure.owner() == victim;
  for (const auto& [node, streams] : heirs) EXPECT_LE(streams, 2);

  rig.world.Find(AddressOf(rig.state(), victim))->CutPower();
  EXPECT_LT(rig.TimeToResume(), 3 * kSecond);
  EXPECT_LT(rig.state().version() - version, 10);
  EXPECT_TRUE(rig.Finish());
}

}  // namespace
}  // namespace stitch
