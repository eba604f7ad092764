#include <gtest/gtest.h>

#include "lab/sim/play_test.h"

namespace stitch::trials {
namespace {

int SlowedHosts(Rig& rig) {
  const pb::ClusterStatus status = rig.servers[0].node().Status();
  return std::ranges::count_if(status.hosts(), &pb::ClusterStatus::Host::slowed);
}

void SetJobTime(Rig& rig, Nanos time) {
  for (Rig::Server& server : rig.servers) server.machine.compute_time = time;
}

TEST(Overload, IsNotWhatStreamsHaveThatWaitForAStitcher) {
  const Verdict verdict = RunTrial({.duration = 40 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(12 * kSecond);
    for (Rig::Server& server : rig.servers) server.machine.Kill();
    for (const int i : {0, 1}) rig.servers[i].machine.Restart();
    rig.world.RunFor(20 * kSecond);
    EXPECT_EQ(SlowedHosts(rig), 0);
    rig.servers[2].machine.Restart();
    checker.Conclude();
  });
  EXPECT_EQ(verdict.violation, "") << verdict.log;
}

TEST(Overload, CollectorsAreSlowedWhichShowsAndTheClusterRecoversByItself) {
  // The disk is small, or it would take the whole of so light a load.
  const Rig::Options options{.duration = 90 * kSecond,
                             .node = {.disk = 2 << 20, .silence_limit = 10 * kSecond},
                             .prepare = [](sim::Machine& machine) { machine.cores = 1; }};
  const Verdict verdict = RunTrial(options, [](Rig& rig, Checker& checker) {
    checker.retention = true;
    checker.Watch(10 * kSecond);
    EXPECT_EQ(SlowedHosts(rig), 0);

    SetJobTime(rig, 8 * kSecond);
    rig.world.RunFor(50 * kSecond);
    EXPECT_GT(SlowedHosts(rig), 0);
    EXPECT_TRUE(std::ranges::any_of(rig.hosts, [](const Rig::Host& host) {
      const ShipCounts counts = host.shipper().counts();
      return counts.acknowledged < counts.sent / 10 * 9;
    })) << "batches wait at their collectors";

    SetJobTime(rig, kMillisecond);
    checker.Watch(25 * kSecond);
    EXPECT_EQ(SlowedHosts(rig), 0);
    const Extent extent = rig.Reader(rig.servers[0]).GetExtent();
    EXPECT_LT(rig.now() - StartOf(extent.final_before), 3 * kSecond);
    checker.Conclude();  // With no host given up, and every digest that of a calm run.
  });
  EXPECT_EQ(verdict.violation, "") << verdict.log;
}

// The twins of the live scripts busy_loses_a_stitcher and the like. Under the higher loads,
// spools are too small for what waits in 90 s.
class FullCluster : public ::testing::TestWithParam<std::tuple<double, bool>> {};

void FillCpus(Rig& rig, double busy) {
  const auto used = [&] {
    Nanos sum = 0;
    for (Rig::Server& server : rig.servers) sum += server.machine.process().CpuUsage().cpu;
    return sum / std::ssize(rig.servers);
  };
  const Nanos before = used();
  rig.world.RunFor(3 * kSecond);
  SetJobTime(rig, std::llround(busy * kMillisecond * 3 * kSecond / (used() - before)));
}

// Returns how many events the spools dropped.
uint64_t RideOut(double busy, bool zone, uint64_t spool, NodeOptions node = {}) {
  node.partition_bytes = 1;
  uint64_t dropped = 0;
  const Rig::Options options{.seed = 2,
                             .nodes = 4,
                             .zones = 2,
                             .duration = 130 * kSecond,
                             .spool = spool,
                             .node = node,
                             .prepare = [](sim::Machine& machine) { machine.cores = 1; }};
  Play(options, [&](Rig& rig, Checker&) {
    rig.world.RunFor(8 * kSecond);
    FillCpus(rig, busy);
    rig.world.RunFor(4 * kSecond);
    rig.servers[1].machine.Kill();
    if (zone) rig.servers[3].machine.Kill();
    Nanos earlier = 0;
    for (int look = 0; look <= 90; ++look) {
      rig.world.RunFor(kSecond);
      const pb::ClusterStatus status = rig.servers[0].node().Status();
      Nanos sliced = rig.now();
      for (const auto& host : status.hosts()) sliced = std::min(sliced, host.progress());
      ASSERT_LT(sliced - status.final_before(), 45 * kSecond);
      // Under the highest load the logs take more, if memory has room for their index.
      if (busy < 10 || node.memory < NodeOptions().memory)
        ASSERT_LT(status.final_backlog(), 45 * kSecond);
      if (rig.now() - status.final_before() > status.final_backlog() + 15 * kSecond)
        ASSERT_TRUE(SlowedHosts(rig) > 0 || status.sealing().behind()) << look;
      if (look % 45 == 0)
        ASSERT_LT(std::exchange(earlier, status.final_before()), status.final_before());
    }
    SetJobTime(rig, kMillisecond);
    rig.world.RunFor(20 * kSecond);
    EXPECT_LT(rig.now() - rig.servers[0].node().Status().final_before(), 3 * kSecond);
    rig.world.RunFor(15 * kSecond);
    const Audit audit = rig.Reader(rig.servers[0]).GetAudit();
    dropped = audit.lost[static_cast<size_t>(Loss::kSpoolFull)];
    EXPECT_TRUE(audit.caught_up);
    EXPECT_EQ(audit.settled.arrived.count + dropped, rig.workload.events.count);
  });
  return dropped;
}

TEST_P(FullCluster, LosesStitchersAndAllIsFinalSoonAfterTheLoadFalls) {
  const auto [busy, zone] = GetParam();
  EXPECT_EQ(RideOut(busy, zone, 96 << 10), 0);
  if (busy < 10) return;
  EXPECT_GT(RideOut(busy, zone, 96 << 10, {.memory = 1 << 20}), 0);
  EXPECT_GT(RideOut(busy, zone, 96 << 10, {.disk = 4 << 20}), 0);
}

TEST(Overload, FillsNoSmallSpoolWhileStitchersHaveRoom) {
  EXPECT_EQ(RideOut(3, false, 96 << 10) + RideOut(3, true, 96 << 10), 0);
}

INSTANTIATE_TEST_SUITE_P(Overload, FullCluster,
                         ::testing::Combine(::testing::Values(0.7, 3, 12), ::testing::Bool()));

TEST(Overload, AStitcherTakesNoMoreWhileItsSlicersLag) {
  Play({.duration = 30 * kSecond, .prepare = [](sim::Machine& machine) { machine.cores = 1; }},
       [](Rig& rig, Checker& checker) {
         checker.Watch(10 * kSecond);
         SetJobTime(rig, 100 * kSecond);
         rig.world.RunFor(18 * kSecond);
         const pb::ClusterStatus status = rig.servers[0].node().Status();
         uint64_t sent = 0;
         for (const Rig::Host& host : rig.hosts) sent += host.shipper().counts().sent;
         EXPECT_LT(status.acknowledged(), sent / 3 * 2);
         EXPECT_EQ(SlowedHosts(rig), std::ssize(rig.hosts));
         EXPECT_EQ(status.sealing().waits_for(), pb::Sealing::JOIN);
         EXPECT_FALSE(std::ranges::any_of(status.hosts(), &pb::ClusterStatus::Host::holds_up));
         SetJobTime(rig, kMillisecond);
         checker.Conclude(200 * kSecond);
       });
}

TEST(Overload, OwnersDoNotPushAgainAndAgainWhileANewOneSlices) {
  Play({.duration = 40 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(10 * kSecond);
    // Records pile up unjoined, so that the next owner is well short of the last.
    rig.hosts[0].lag = 6 * kSecond;
    rig.world.RunFor(3 * kSecond);
    const pb::ClusterStatus status = rig.servers[0].node().Status();
    const auto moved =
        std::ranges::find(status.hosts(), rig.hosts[1].name(), &pb::ClusterStatus::Host::host);
    sim::Machine& heir = *rig.world.Find(moved->follower());
    heir.compute_time = 2 * kSecond;
    rig.world.Find(moved->owner())->Kill();
    rig.hosts[0].lag = 0;
    int deliveries = 0;
    rig.world.on_call = [&](auto&, auto&, std::string_view method, auto&) {
      deliveries += method.ends_with(".deliver");
    };
    rig.world.RunFor(15 * kSecond);
    rig.world.on_call = nullptr;
    EXPECT_LT(deliveries, 4 * WindowOf(15 * kSecond));
    EXPECT_GT(deliveries, 0);
    heir.compute_time = kMillisecond;
    rig.world.Find(moved->owner())->Restart();
    checker.Conclude();
  });
}

struct Filled {
  uint64_t logs = 0;  // The most that any held.
  Window graphs_from = 0;
};

// Holds a host back from 100 s on, until others have been slowed for it, or just waits
// `for_as_long`.
Filled FillLogs(NodeOptions node, Nanos& for_as_long) {
  node.silence_limit = node.wait_for_hosts = node.shortest_wait = 900 * kSecond;
  const Rig::Options options{.duration = 200 * kSecond, .node = node};
  Filled filled;
  const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
    checker.retention = true;
    checker.Watch(100 * kSecond);
    const Nanos began = rig.now();
    if (for_as_long == 0) rig.hosts[0].lag = 1000 * kSecond;
    const auto log_bytes = [&](Rig::Server& server) {
      uint64_t bytes = 0;
      for (const Disk::Entry& file : server.machine.disk().List()) {
        if (!file.name.starts_with("result")) bytes += file.size;
      }
      return bytes;
    };
    const Nanos end = for_as_long == 0 ? rig.workload.end : began + for_as_long;
    while (SlowedHosts(rig) == 0 && rig.now() < end) {
      checker.Watch(kSecond);
      for (Rig::Server& server : rig.servers)
        filled.logs = std::max(filled.logs, log_bytes(server));
    }
    for_as_long = rig.now() - began;
    filled.graphs_from = rig.Reader(rig.servers[0]).GetExtent().graphs_from;
    rig.hosts[0].lag = 0;
    checker.Conclude();
  });
  EXPECT_EQ(verdict.violation, "") << verdict.log;
  return filled;
}

TEST(Overload, WhileAHostIsLateTheLogsKeepToTheirShareAndTakeNoneFromGraphs) {
  constexpr uint64_t kDisk = 1 << 20;
  Nanos wait = 0;
  const Filled late = FillLogs({.disk = kDisk}, wait);
  EXPECT_LE(late.graphs_from, FillLogs({.disk = kDisk}, wait).graphs_from);
  EXPECT_GT(late.logs, kDisk / 5);
  EXPECT_LE(late.logs, kDisk / 5 * 2);
}

}  // namespace
}  // namespace stitch::trials
