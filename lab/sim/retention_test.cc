// Nothing that happens to a stitcher may cost history.
#include <gtest/gtest.h>

#include "base/core/known_bug.h"
#include "lab/sim/trial.h"

namespace stitch::trials {
namespace {

constexpr Nanos kDay = 24 * 3600 * kSecond;

std::pair<Window, Window> FloorsOf(Rig& rig) {
  const Extent extent = rig.Reader(*rig.AnyReady()).GetExtent();
  return {extent.windows.begin, extent.graphs_from};
}

// It is sooner than a repairer would look again unasked.
void AwaitWhole(Rig& rig) {
  rig.world.RunFor(2 * kSecond);
  EXPECT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 30 * kSecond));
  rig.world.RunFor(3 * kSecond);
}

// Plays `faults` once all is sealed, and expects the same history afterwards.
void ExpectNoLoss(const Rig::Options& options, const Scenario& faults) {
  const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
    checker.retention = true;
    checker.Watch(options.duration);
    checker.Conclude();
    AwaitWhole(rig);
    const auto before = FloorsOf(rig);
    faults(rig, checker);
    AwaitWhole(rig);
    EXPECT_EQ(FloorsOf(rig), before);
    checker.Conclude();
  });
  EXPECT_EQ(verdict.violation, "") << verdict.log;
}

Rig::Options AtTheDiskLimit(int nodes) {
  return {
      .nodes = nodes, .duration = 120 * kSecond, .node = {.disk = 1 << 20, .partition_bytes = 1}};
}

void StopForAWhile(Rig& rig, sim::Machine& machine) {
  machine.Kill();
  rig.world.RunFor(10 * kSecond);
}

uint64_t ResultBytes(Rig& rig) {
  uint64_t bytes = 0;
  for (Rig::Server& server : rig.servers) {
    for (const Disk::Entry& file : server.machine.disk().List()) {
      if (file.name.starts_with("result-graphs")) bytes += file.size;
    }
  }
  return bytes;
}

TEST(Retention, AtTheDiskLimitRestartsAndNewDisksDeleteNothing) {
  ExpectNoLoss(AtTheDiskLimit(3), [](Rig& rig, Checker&) {
    EXPECT_GT(FloorsOf(rig).second, WindowOf(rig.now() - 120 * kSecond)) << "the disks are full";
    for (const bool wipe : {false, true, false}) {
      for (Rig::Server& server : rig.servers) {
        StopForAWhile(rig, server.machine);
        if (wipe) server.machine.ReplaceDisk(sim::FakeDisk(rig.world));
        server.machine.Restart();
        AwaitWhole(rig);
      }
    }
  });
}

TEST(Retention, AtTheDiskLimitAStitcherCanBeSwappedForANewOne) {
  ExpectNoLoss(AtTheDiskLimit(3), [](Rig& rig, Checker& checker) {
    rig.AddServer();
    checker.Watch(kSecond);
    rig.Drain(rig.servers[0]);
    EXPECT_TRUE(rig.world.RunUntil([&] { return rig.servers[0].gone; }, 30 * kSecond));
  });
}

TEST(Retention, AtTheDiskLimitAStitcherThatLeavesOrStaysDownDeletesNothing) {
  for (const int how : {0, 1, 2}) {
    ExpectNoLoss(AtTheDiskLimit(3), [how](Rig& rig, Checker& checker) {
      Rig::Server& leaver = rig.servers[0];
      if (how != 0) StopForAWhile(rig, leaver.machine);
      if (how != 1) rig.Drain(leaver, how == 2);
      rig.world.RunFor(how == 0 ? 30 * kSecond : 660 * kSecond);
      leaver.gone |= how == 2;
      if (how == 1) leaver.machine.Restart();
      rig.AddServer();
      checker.Watch(30 * kSecond);
      EXPECT_EQ(leaver.gone, how != 1);
    });
  }
}

TEST(Retention, AFullClusterCanShrink) {
  const Verdict verdict = RunTrial(AtTheDiskLimit(3), [](Rig& rig, Checker& checker) {
    checker.retention = true;
    checker.Watch(rig.options().duration);
    rig.Drain(rig.servers[0], false, true);
    checker.Watch(30 * kSecond);
    EXPECT_TRUE(rig.servers[0].gone);
    AwaitWhole(rig);
    checker.Conclude();
  });
  EXPECT_EQ(verdict.violation, "") << verdict.log;
}

// The floors that are left when etcd has been away for the last `outage` of a run.
std::pair<Window, Window> FloorsAfter(Nanos outage, uint64_t disk) {
  std::pair<Window, Window> floors;
  const Rig::Options options{
      .seed = 2, .nodes = 1, .duration = 120 * kSecond, .node = {.disk = disk}};
  const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
    checker.retention = true;
    checker.Watch(options.duration - outage);
    rig.world.faults.etcd_away = true;
    rig.world.RunFor(outage);
    rig.world.faults.etcd_away = false;
    checker.Conclude();
    floors = FloorsOf(rig);
  });
  EXPECT_EQ(verdict.violation, "") << verdict.log;
  return floors;
}

// The disk just has room for all results, so any that the logs took would cost graphs.
TEST(Retention, LogsThatWaitForEtcdTakeNoRoomFromGraphs) {
  const auto [kept, graphs] = FloorsAfter(15 * kSecond, 2130 << 10);
  EXPECT_EQ(graphs, kept) << "graphs have expired";
  EXPECT_EQ(std::pair(kept, graphs), FloorsAfter(0, 2130 << 10));
}

TEST(Retention, AnOutageOfEtcdCostsNoGraphsOnAFullDisk) {
  const Window calm = FloorsAfter(0, 2 << 20).second;
  const Window after = FloorsAfter(15 * kSecond, 2 << 20).second;
  EXPECT_EQ(after, calm);
}

// The disks have room for all results, and a good part of them is in use. `fault` is called with
// whether it begins or ends.
void ExpectAllResultsToOutlast(const std::function<void(Rig&, uint64_t& overflow, bool)>& fault) {
  uint64_t overflow = 0;
  const Rig::Options options{
      .duration = 110 * kSecond,
      .node = {
          .disk = 2600 << 10, .partition_bytes = 1, .overflow_bytes = [&] { return overflow; }}};
  const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
    checker.Watch(55 * kSecond);
    fault(rig, overflow, true);
    checker.Watch(45 * kSecond);
    fault(rig, overflow, false);
    checker.Conclude();
    EXPECT_EQ(FloorsOf(rig).second, FloorsOf(rig).first) << "graphs have expired";
    rig.world.RunFor(80 * kSecond);
    for (const auto status = rig.servers[0].node().Status(); const auto& node : status.nodes()) {
      EXPECT_FALSE(node.disk_full());
      sim::FakeDisk& disk = rig.world.Find(node.address())->disk();
      EXPECT_NEAR(node.usage().disk_bytes(), disk.UsedBytes(), Disk::kBlockBytes);
      for (const Disk::Entry& file : disk.List())
        EXPECT_FALSE(file.name.starts_with("batches-")) << file.name;
    }
  });
  EXPECT_EQ(verdict.violation, "") << verdict.log;
}

TEST(Retention, AFolderThatRefusesChangesForAWhileCostsNoResultAndNoRoom) {
  ExpectAllResultsToOutlast([](Rig& rig, uint64_t&, bool on) {
    rig.servers[1].disk_harmed = true;
    rig.servers[1].machine.disk().faults.locked = on;
  });
}

TEST(Retention, AHeapThatOverflowsCostsNoResult) {
  ExpectAllResultsToOutlast([](Rig&, uint64_t& overflow, bool on) { overflow = on ? 3 << 20 : 0; });
}

TEST(Retention, CopiesForAStitcherThatWasAwayGoWhenItIsBack) {
  ExpectNoLoss({.duration = 5 * kSecond}, [](Rig& rig, Checker&) {
    const uint64_t before = ResultBytes(rig);
    StopForAWhile(rig, rig.servers[1].machine);
    EXPECT_GT(ResultBytes(rig), before);
    rig.servers[1].machine.Restart();
    AwaitWhole(rig);
    EXPECT_EQ(ResultBytes(rig), before);
  });
}

TEST(Retention, AFastClockThatNobodyContradictsDeletesNothing) {
  for (const int nodes : {1, 2}) {
    ExpectNoLoss({.nodes = nodes, .duration = 3 * kSecond}, [](Rig& rig, Checker&) {
      for (Rig::Server& server : rig.servers) server.machine.Kill();
      sim::Machine& fast = rig.servers[0].machine;
      for (int run = 0; run < 2; ++run) {
        fast.clock_error += 30 * kDay;
        fast.Restart();
        rig.world.RunFor(15 * kSecond);
      }
      fast.clock_error -= 60 * kDay;
      for (Rig::Server& server : rig.servers) server.machine.Restart();
    });
  }
}

// These workloads have large checkpoints and residues, which a backlog replaces quickly.
TEST(Retention, CatchingUpOnALateHostKeepsToTheDiskAtEveryMoment) {
  for (const uint64_t seed : {2, 4}) {
    const Rig::Options options{.seed = seed,
                               .duration = 40 * kSecond,
                               .node = {.disk = 1 << 20, .silence_limit = 900 * kSecond}};
    const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
      checker.retention = true;
      checker.Watch(20 * kSecond);
      rig.hosts[0].lag = 1000 * kSecond;
      checker.Watch(15 * kSecond);
      rig.hosts[0].lag = 0;
      uint64_t most = 0;
      for (int look = 0; look < 1000; ++look) {
        rig.world.RunFor(20 * kMillisecond);
        for (Rig::Server& server : rig.servers)
          most = std::max(most, server.machine.disk().UsedBytes());
      }
      EXPECT_LE(most, options.node.disk);
      checker.Conclude();
    });
    EXPECT_EQ(verdict.violation, "") << verdict.log;
  }
}

}  // namespace
}  // namespace stitch::trials
