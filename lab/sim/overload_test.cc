#include <gtest/gtest.h>

#include "lab/sim/trial.h"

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

// Returns the most that any logs held by the time that other hosts were slowed for a late one.
uint64_t FillLogs(NodeOptions node) {
  node.silence_limit = node.pressed_silence_limit = 900 * kSecond;
  const Rig::Options options{.duration = 200 * kSecond, .node = node};
  uint64_t most = 0;
  const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
    checker.retention = true;
    checker.Watch(100 * kSecond);
    rig.hosts[0].lag = 1000 * kSecond;
    const auto log_bytes = [&](Rig::Server& server) {
      uint64_t bytes = 0;
      for (const Disk::Entry& file : server.machine.disk().List()) {
        if (!file.name.starts_with("result")) bytes += file.size;
      }
      return bytes;
    };
    while (SlowedHosts(rig) == 0 && rig.now() < rig.workload.end) {
      checker.Watch(kSecond);
      for (Rig::Server& server : rig.servers) most = std::max(most, log_bytes(server));
    }
    const Extent extent = rig.Reader(rig.servers[0]).GetExtent();
    EXPECT_GE(extent.graphs_from, extent.final_before) << "final graphs are left";
    rig.hosts[0].lag = 0;
    checker.Conclude();
  });
  EXPECT_EQ(verdict.violation, "") << verdict.log;
  return most;
}

// The logs' own share fills at a quarter. Summaries never give way, so how much more the logs get
// depends on how large those are.
TEST(Overload, WhileAHostIsLateOldGraphsMakeRoomForTheLogs) {
  constexpr uint64_t kDisk = 1 << 20;
  EXPECT_GT(FillLogs({.disk = kDisk}), kDisk / 3);
  EXPECT_GT(FillLogs({.disk = kDisk, .keep_summaries = 30 * kSecond}), kDisk / 3);
}

}  // namespace
}  // namespace stitch::trials
