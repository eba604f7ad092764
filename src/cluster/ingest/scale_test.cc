#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"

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

TEST(Scale, AnOwnersLightStreamsComeToShareAFewFollowers) {
  Rig rig({.nodes = 12, .hosts = 120, .seconds = 14, .requests_per_second = 2});
  rig.world.RunFor(8 * kSecond);
  const uint64_t version = rig.state().version();
  std::map<NodeId, std::set<NodeId>> followers;
  for (const pb::Tenure& tenure : rig.state().roster())
    followers[tenure.owner()].insert(tenure.follower());
  for (const auto& [owner, nodes] : followers) EXPECT_EQ(nodes.size(), 3);
  rig.world.RunFor(3 * kSecond);
  EXPECT_EQ(rig.state().version(), version);
  rig.OwnerOf(0).CutPower();
  EXPECT_LT(rig.TimeToResume(), 3 * kSecond);
  EXPECT_TRUE(rig.Finish());
}

// Of heartbeats, that the middle node sends in a second.
struct Traffic {
  double calls = 0;
  double bytes = 0;
};

Traffic TrafficOf(int nodes) {
  Rig rig({.nodes = nodes, .hosts = 2 * nodes, .seconds = 6, .requests_per_second = 2});
  rig.world.RunFor(2 * kSecond);
  std::map<std::string, Traffic> sent;
  rig.world.on_call = [&](const auto& from, const auto&, std::string_view method, Message& call) {
    if (method != "peer.beat") return;
    sent[from].calls += 0.5;
    sent[from].bytes += 0.5 * call.head.size();
  };
  rig.world.RunFor(2 * kSecond);
  rig.world.on_call = nullptr;
  std::vector<Traffic> all;
  all.reserve(sent.size());
  for (const auto& [node, traffic] : sent) all.push_back(traffic);
  std::ranges::sort(all, {}, &Traffic::calls);
  return all[all.size() / 2];
}

TEST(Scale, ANodesHeartbeatsDoNotGrowWithTheCluster) {
  const Traffic few = TrafficOf(16);
  const Traffic many = TrafficOf(128);
  EXPECT_LE(many.calls, 1.25 * few.calls);
  EXPECT_LE(many.bytes, 1.25 * few.bytes);
}

TEST(Scale, TheDeathOfEveryWatcherCostsNoOtherNodeItsPlace) {
  Rig rig({.nodes = 16, .hosts = 0});
  const pb::ControlState before = rig.state();
  for (int i = 0; i < 3; ++i) rig.world.Find(before.members(i).address())->CutPower();
  const auto live = [&] { return std::ranges::count_if(rig.state().members(), &pb::Member::live); };
  EXPECT_TRUE(rig.world.RunUntil([&] { return live() == 13; }, 2500 * kMillisecond));
  for (int i = 0; i < 3; ++i) rig.world.Find(before.members(i).address())->Restart();
  rig.world.RunFor(10 * kSecond);
  EXPECT_EQ(live(), 16);
  EXPECT_LE(rig.state().epoch(), before.epoch() + 2 + 3);
}

TEST(Scale, ABrokenLinkBetweenTwoOrdinaryNodesIsFoundAndItsMendingToo) {
  Rig rig({.nodes = 16, .hosts = 0});
  const auto live = [&] { return std::ranges::count_if(rig.state().members(), &pb::Member::live); };
  rig.world.blocked.insert({rig.state().members(7).address(), rig.state().members(12).address()});
  EXPECT_TRUE(rig.world.RunUntil([&] { return live() == 15; }, 7 * kSecond));
  const uint64_t epoch = rig.state().epoch();
  rig.world.RunFor(20 * kSecond);
  EXPECT_EQ(rig.state().epoch(), epoch);
  rig.world.blocked.clear();
  EXPECT_TRUE(rig.world.RunUntil([&] { return live() == 16; }, 3 * kSecond));
}

TEST(Scale, EveryNodeKnowsTheLateHostAndItsTimerOutlivesItsOwner) {
  Rig rig({.nodes = 16, .hosts = 32, .seconds = 22, .node = {.silence_limit = 10 * kSecond}});
  rig.world.RunFor(3 * kSecond);
  rig.hosts[0].lag = sim::kForever;
  rig.world.RunFor(6 * kSecond);
  for (int node = 0; node < rig.nodes(); ++node) {
    const auto status =
        rig.Ask<pb::ClusterStatus>(rig.node(node), kStatusMethod, pb::StatusRequest());
    EXPECT_EQ(status.answered_by(), rig.IngestOf(rig.node(node))->self());
    for (int host = 0; host < 32; ++host) {
      const pb::Tenure& tenure = rig.TenureOf(host);
      const auto row =
          std::ranges::find(status.hosts(), tenure.stream(), &pb::ClusterStatus::Host::stream);
      EXPECT_GT(row->acknowledged(), 0);
      EXPECT_EQ(row->holds_up(), host == 0);
      const Window passed = rig.IngestOf(rig.node(node))->ProgressOf(tenure).complete_before;
      EXPECT_EQ(sim::kEpoch + rig.world.now() - StartOf(passed) > 2 * kSecond, host == 0);
    }
  }
  rig.OwnerOf(0).CutPower();
  EXPECT_TRUE(
      rig.world.RunUntil([&] { return OutcomeOf(rig.TenureOf(0)) == pb::SILENT; }, 7 * kSecond));
}

// Takes minutes and gigabytes: run it with --gtest_also_run_disabled_tests.
TEST(Scale, DISABLED_TenThousandHostsOn128NodesOutliveTheirPlanner) {
  Rig rig({.nodes = 128, .hosts = 10000, .seconds = 8, .requests_per_second = 1});
  rig.world.RunFor(2 * kSecond);
  std::map<std::string, uint64_t> beat_bytes;
  rig.world.on_call = [&](const auto& from, const auto&, std::string_view method, Message& call) {
    if (method == "peer.beat") beat_bytes[from] += call.head.size();
  };
  rig.world.RunFor(kSecond);
  rig.world.on_call = nullptr;
  const uint64_t version = rig.state().version();
  rig.world.Find(rig.state().members(0).address())->CutPower();
  const Nanos pause = rig.TimeToResume();
  EXPECT_LT(pause, 3 * kSecond);
  fmt::print("a node sends {} bytes of beats a second; failover took {} ms and {} versions\n",
             beat_bytes[rig.state().members(64).address()], pause / kMillisecond,
             rig.state().version() - version);
  EXPECT_TRUE(rig.Finish());
}

}  // namespace
}  // namespace stitch
