// A stitcher whose disk hangs or is full must cost no more than one that is dead.
#include <gtest/gtest.h>

#include "base/runtime/unreadable.h"
#include "lab/sim/trial.h"

namespace stitch::trials {
namespace {

void Play(const Rig::Options& options, const Scenario& scenario) {
  const Verdict verdict = RunTrial(options, scenario);
  EXPECT_EQ(verdict.violation, "") << verdict.log;
}

Nanos SealLag(Rig& rig, const Rig::Server& server) {
  return rig.now() - server.node().Status().final_before();
}

TEST(BadDisks, WithOneHungTheOthersAnswerAndSeal) {
  for (size_t victim = 0; victim < 3; ++victim) {
    Play({.duration = 50 * kSecond}, [&](Rig& rig, Checker& checker) {
      rig.hosts[0].lag = 3 * kSecond;
      checker.Watch(12 * kSecond);
      const Rig::Server& sound = rig.servers[(victim + 1) % 3];
      const WindowRange past{0, rig.Reader(sound).GetExtent().final_before};
      const uint64_t requests = RequestsIn(rig.Reader(sound).Summarize(past));

      sim::Machine& hung = rig.servers[victim].machine;
      const Nanos usual = std::exchange(hung.disk_time, 1'000'000 * kSecond);
      rig.world.RunFor(25 * kSecond);
      for (int look = 0; look < 10; ++look) {
        const Nanos asked = rig.now();
        EXPECT_EQ(RequestsIn(rig.Reader(sound).Summarize(past)), requests);
        EXPECT_LT(rig.now() - asked, kSecond);
        EXPECT_LT(SealLag(rig, sound), 8 * kSecond) << victim;
        rig.world.RunFor(kSecond);
      }
      // By now the others have copied what it holds.
      hung.disk_time = usual;
      rig.Drain(rig.servers[victim]);
      EXPECT_TRUE(rig.world.RunUntil([&] { return rig.servers[victim].gone; }, 20 * kSecond));
      rig.hosts[0].lag = 0;
      checker.Conclude();
    });
  }
}

TEST(BadDisks, OneThatKeepsStallingHoldsUpNoResults) {
  for (size_t victim = 0; victim < 3; ++victim) {
    Play({.duration = 60 * kSecond}, [&](Rig& rig, Checker& checker) {
      checker.Watch(10 * kSecond);
      sim::Machine& slow = rig.servers[victim].machine;
      const Nanos usual = std::exchange(slow.disk_time, 3800 * kMillisecond);
      rig.world.RunFor(30 * kSecond);
      for (int look = 0; look < 15; ++look) {
        EXPECT_LT(SealLag(rig, rig.servers[(victim + 1) % 3]), 3 * kSecond) << victim;
        rig.world.RunFor(kSecond);
      }
      slow.disk_time = usual;
      checker.Conclude();
    });
  }
}

TEST(BadDisks, AStitcherWhoseOwnIsHungAnswersFromTheOthers) {
  Play({.nodes = 2, .duration = 10 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Conclude();
    rig.servers[0].machine.disk_time = 1'000'000 * kSecond;
    rig.world.RunFor(6 * kSecond);
    const Nanos asked = rig.now();
    EXPECT_GT(RequestsIn(rig.Reader(rig.servers[0]).Windows(kAllTime)), 0);
    EXPECT_LT(rig.now() - asked, kSecond);
  });
}

TEST(BadDisks, AJoinKeepsAwayFromFullOnes) {
  Play({.nodes = 5, .duration = 40 * kSecond, .node = {}}, [](Rig& rig, Checker& checker) {
    // The emptiest, which a join would choose.
    std::vector<Rig::Server*> servers;
    servers.reserve(rig.servers.size());
    checker.Watch(8 * kSecond);
    for (Rig::Server& server : rig.servers) servers.push_back(&server);
    std::ranges::sort(servers, {}, [](Rig::Server* server) {
      return std::ranges::count_if(server->machine.disk().List(), [](const Disk::Entry& file) {
        return file.name.starts_with("result");
      });
    });
    for (Rig::Server* full : {servers[0], servers[1]}) {
      full->disk_harmed = true;
      full->machine.disk().faults.capacity = 0;
    }
    checker.Watch(3 * kSecond);
    servers[4]->machine.Restart();
    checker.Watch(15 * kSecond);
    EXPECT_LT(SealLag(rig, *servers[3]), 3 * kSecond);
    for (Rig::Server* full : {servers[0], servers[1]}) full->machine.disk().faults = {};
    checker.Conclude();
  });
}

TEST(BadDisks, AFullOneHoldsUpNoOtherStitchersDrain) {
  Play({.nodes = 4, .duration = 20 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Conclude();
    Rig::Server& full = rig.servers[3];
    full.disk_harmed = true;
    full.machine.Kill();
    full.machine.disk().faults.capacity = 0;
    full.machine.Restart();
    // By then it has files to compress.
    rig.world.RunFor(30 * kSecond);
    EXPECT_TRUE(rig.Whole());
    rig.Drain(rig.servers[0]);
    EXPECT_TRUE(rig.world.RunUntil([&] { return rig.servers[0].gone; }, 15 * kSecond));
    checker.Conclude();
  });
}

// Plays `faults` while a late host keeps results provisional. Previews may be lost, but no window
// may then pass for a quiet one.
void ExpectLostPreviewsToShow(const Scenario& faults) {
  Play({.duration = 20 * kSecond}, [&](Rig& rig, Checker& checker) {
    checker.Watch(10 * kSecond);
    rig.hosts.back().lag = 1000 * kSecond;
    checker.Watch(10 * kSecond);
    const Extent extent = rig.Reader(rig.servers[0]).GetExtent();
    const WindowRange open{extent.final_before + 4, extent.windows.end - 4};
    const std::vector<WindowInfo> before = rig.Reader(rig.servers[0]).Windows(open);
    EXPECT_GT(RequestsIn(before), 0);
    faults(rig, checker);
    checker.Watch(5 * kSecond);
    const std::vector<WindowInfo> after = rig.Reader(*rig.AnyReady()).Windows(open);
    ASSERT_EQ(after.size(), before.size());
    for (size_t i = 0; i < after.size(); ++i) {
      if (after[i].head.requests != before[i].head.requests)
        EXPECT_EQ(after[i].waiting_for.size(), rig.hosts.size()) << i;
    }
    rig.hosts.back().lag = 0;
    checker.Conclude();
  });
}

TEST(BadDisks, WindowsWhosePreviewsAPowerCutTookWaitForEveryHost) {
  ExpectLostPreviewsToShow([](Rig& rig, Checker&) {
    for (Rig::Server& server : rig.servers) server.machine.CutPower();
    for (Rig::Server& server : rig.servers) server.machine.Restart();
  });
}

TEST(BadDisks, WindowsWhosePreviewsWentWithEveryDiskWaitForEveryHost) {
  ExpectLostPreviewsToShow([](Rig& rig, Checker& checker) {
    for (Rig::Server& server : rig.servers) {
      server.machine.ReplaceDisk(sim::FakeDisk(rig.world));
      server.machine.Restart();
      checker.Watch(2 * kSecond);
      EXPECT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 30 * kSecond));
    }
  });
}

TEST(BadDisks, ALogThatCannotBeReadKeepsNoStitcherFromStarting) {
  Play({.duration = 20 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    sim::Machine& victim = rig.servers[0].machine;
    std::set<std::string> logs;
    for (const Disk::Entry& file : victim.disk().List()) {
      if (file.name.ends_with(".log")) logs.insert(file.name);
    }
    victim.disk().faults.before_read = [logs](const std::string& name) {
      if (logs.contains(name)) throw Unreadable("Input/output error");
    };
    victim.Restart();
    checker.Conclude();
  });
}

// No budget knows of the file that takes all of --disk but `room`.
Rig::Options CrowdedOut(uint64_t room, Nanos duration) {
  constexpr uint64_t kDisk = 8 << 20;
  return {.nodes = 1,
          .duration = duration,
          .node = {.disk = kDisk, .raw_retention = 0},
          .prepare = [room](sim::Machine& machine) {
            machine.disk().Append("other", {Bytes(std::string(kDisk - room, 0))});
          }};
}

TEST(BadDisks, AtTheLimitStoredResultsOutlastAFileThatNoBudgetForesaw) {
  Play(CrowdedOut(640 << 10, 150 * kSecond), [](Rig& rig, Checker& checker) {
    checker.Watch(200 * kSecond);
    EXPECT_NE(rig.log().find("--disk is too small"), std::string::npos);
    sim::Machine& machine = rig.servers[0].machine;
    machine.Kill();
    machine.disk().Remove("other");
    machine.Restart();
    checker.Conclude(400 * kSecond);
    EXPECT_FALSE(rig.Reader(rig.servers[0]).GetExtent().expired);
  });
}

TEST(BadDisks, AtTheLimitPreviewsGiveWayToTheSeal) {
  Play(CrowdedOut(8 << 20, 40 * kSecond), [](Rig& rig, Checker& checker) {
    rig.hosts[0].lag = 1000 * kSecond;
    checker.Watch(60 * kSecond);
    sim::Machine& machine = rig.servers[0].machine;
    machine.Kill();
    const uint64_t free = rig.options().node.disk - machine.disk().UsedBytes();
    machine.disk().Append("other", {Bytes(std::string(free - Disk::kBlockBytes, 0))});
    machine.Restart();
    rig.hosts[0].lag = 0;
    checker.retention = true;
    checker.Conclude(400 * kSecond);
  });
}

TEST(BadDisks, ALimitThatLeavesNoRoomToSealIsKeptAllTheSame) {
  Play(CrowdedOut(16 << 10, 4 * kSecond), [](Rig& rig, Checker& checker) {
    sim::Machine& machine = rig.servers[0].machine;
    EXPECT_FALSE(
        rig.world.RunUntil([&] { return machine.disk().UsedBytes() > 8 << 20; }, 1200 * kSecond));
    EXPECT_NE(rig.log().find("--disk is too small"), std::string::npos);
    // Nothing is lost by the wait.
    machine.Kill();
    machine.disk().Remove("other");
    machine.Restart();
    checker.Conclude();
  });
}

TEST(BadDisks, AFolderThatIsOverItsLimitAtTheStartStillSeals) {
  Play(CrowdedOut(8 << 20, 20 * kSecond), [](Rig& rig, Checker& checker) {
    rig.hosts[0].lag = 1000 * kSecond;
    checker.Watch(30 * kSecond);
    sim::Machine& machine = rig.servers[0].machine;
    machine.Kill();
    machine.disk().Append("other", {Bytes(std::string(8 << 20, 0))});
    machine.Restart();
    rig.hosts[0].lag = 0;
    EXPECT_TRUE(rig.world.RunUntil([&] { return rig.Delivered(); }, 400 * kSecond));
  });
}

}  // namespace
}  // namespace stitch::trials
