// Scripted faults, for what must happen while they last. Times are simulated, so none is flaky.
#include <gmock/gmock.h>

#include <set>

#include "cluster/results/link/link_service.h"
#include "lab/sim/play_test.h"

namespace stitch::trials {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

Extent ExtentOf(Rig& rig) { return rig.Reader(*rig.AnyReady()).GetExtent(); }

struct Ages {
  Nanos answer = 0;  // Of the oldest instant that no answer covers,
  Nanos final = 0;   // and that no final one does.
};

Ages WorstAges(Rig& rig, Nanos duration) {
  Ages worst;
  for (const Nanos end = rig.now() + duration; rig.now() < end; rig.world.RunFor(kSecond / 20)) {
    const Extent extent = ExtentOf(rig);
    worst.answer = std::max(worst.answer, rig.now() - StartOf(extent.windows.end));
    worst.final = std::max(worst.final, rig.now() - StartOf(extent.final_before));
  }
  return worst;
}

TEST(Scenario, AnswersAreFreshAndSoonFinal) {
  Play({.nodes = 5}, [](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    const Ages ages = WorstAges(rig, 10 * kSecond);
    EXPECT_LT(ages.answer, 2 * kSecond);
    EXPECT_LT(ages.final, 5 * kSecond);
    checker.Conclude();
  });
}

TEST(Scenario, AnswersAreFreshFiveSecondsAfterAnyStitcherDies) {
  for (size_t victim = 0; victim < 3; ++victim) {
    Play({.duration = 20 * kSecond}, [&](Rig& rig, Checker& checker) {
      checker.Watch(10 * kSecond);
      rig.servers[victim].machine.CutPower();
      rig.servers[victim].gone = true;
      rig.world.RunFor(5 * kSecond);
      const Ages ages = WorstAges(rig, 5 * kSecond);
      EXPECT_LT(ages.answer, 2 * kSecond);
      EXPECT_LT(ages.final, 5 * kSecond);
      checker.Conclude();
    });
  }
}

TEST(Scenario, ALateHostIsNamedAndHoldsUpOnlyTheSeal) {
  Play({.duration = 60 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(10 * kSecond);
    Rig::Host& late = rig.hosts.back();
    late.lag = 1000 * kSecond;
    checker.Watch(3 * kSecond);
    EXPECT_LT(WorstAges(rig, 40 * kSecond).answer, 2 * kSecond);

    const Extent extent = ExtentOf(rig);
    const WindowRange open{extent.final_before, extent.windows.end};
    const std::vector<WindowInfo> windows = rig.Reader(rig.servers[1]).Windows(open);
    EXPECT_EQ(windows.size(), open.end - open.begin);
    EXPECT_GT(windows.size(), 80);
    EXPECT_THAT(windows[40].waiting_for, ElementsAre(late.name()));
    EXPECT_GT(RequestsIn(windows), 0);
    uint64_t all = 0;
    for (const WindowInfo& info : windows) all += info.head.requests;
    EXPECT_EQ(RequestsIn(rig.Reader(rig.servers[2]).Summarize(open), kAllTraffic), all);

    late.lag = 0;
    checker.Watch(43 * kSecond / 5);
    EXPECT_LT(WorstAges(rig, kSecond).final, 5 * kSecond);
    checker.Conclude();
  });
}

TEST(Scenario, ALateHostAndAFullDiskDoNotDeadlock) {
  for (const int nodes : {1, 3}) {
    const Rig::Options options{.nodes = nodes,
                               .duration = 240 * kSecond,
                               .node = {.memory = 1 << 20,
                                        .disk = 1 << 20,
                                        .silence_limit = 900 * kSecond,
                                        .wait_for_hosts = 900 * kSecond,
                                        .shortest_wait = 900 * kSecond}};
    Play(options, [](Rig& rig, Checker& checker) {
      checker.retention = true;
      checker.Watch(8 * kSecond);
      rig.hosts[0].lag = 1000 * kSecond;
      checker.Watch(240 * kSecond);
      EXPECT_FALSE(rig.hosts[1].shipper().drained());
      EXPECT_GT(RequestsIn(rig.Reader(rig.servers[0]).Windows(kAllTime)), 0);
      rig.hosts[0].lag = 0;
      checker.Conclude();
      EXPECT_TRUE(ExtentOf(rig).expired);
    });
  }
}

TEST(Scenario, ByDefaultWindowsAreStoredWithoutALateHostThatFillsTheDisk) {
  Play({.duration = 200 * kSecond, .node = {.memory = 1 << 20, .disk = 1 << 20}},
       [](Rig& rig, Checker& checker) {
         checker.retention = checker.retirement = true;
         checker.Watch(8 * kSecond);
         rig.hosts[0].lag = 1000 * kSecond;
         checker.Watch(14 * kSecond);
         EXPECT_LT(StartOf(ExtentOf(rig).stored_before()), rig.now() - 13 * kSecond);
         checker.Watch(166 * kSecond);
         EXPECT_GT(StartOf(ExtentOf(rig).stored_before()), rig.now() - 5 * kSecond);
         EXPECT_LT(StartOf(ExtentOf(rig).final_before), rig.now() - 175 * kSecond);
         rig.hosts[0].lag = 0;
         checker.Conclude();
       });
}

TEST(Scenario, WithoutEtcdAnswersStayFreshAndProvisional) {
  Play({.duration = 30 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(10 * kSecond);
    rig.world.faults.etcd_away = true;
    const Ages ages = WorstAges(rig, 20 * kSecond);
    EXPECT_LT(ages.answer, 2 * kSecond);
    EXPECT_GT(ages.final, 20 * kSecond);
    rig.world.faults.etcd_away = false;
    checker.Conclude();
  });
}

TEST(Scenario, AStitcherThatHearsOnlyEtcdKnowsWhatAnyOtherHasCalledFinal) {
  Play({}, [](Rig& rig, Checker& checker) {
    checker.Watch(7 * kSecond);
    for (const char* other : {"node0", "node2"}) {
      rig.world.blocked.insert({{"node1", other}, {other, "node1"}});
    }
    checker.Watch(4 * kSecond);
    for (int i = 0; i < 10; ++i) {
      const auto frontier = [&] { return rig.servers[0].node().Status().final_before(); };
      rig.world.RunUntil([&, before = frontier()] { return frontier() > before; }, kSecond);
      const Nanos known = frontier();
      EXPECT_GE(StartOf(rig.Reader(rig.servers[1]).GetExtent().final_before), known);
    }
    rig.world.blocked.clear();
    checker.Conclude();
  });
}

TEST(Scenario, ARetiredHostReturnsAndItsOldEventsAreLate) {
  Play({.duration = 30 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.retirement = true;
    checker.Watch(10 * kSecond);
    rig.hosts[0].lag = 1000 * kSecond;
    checker.Watch(5 * kSecond);
    rig.Retire(rig.hosts[0]);
    checker.Watch(5 * kSecond);
    EXPECT_LT(WorstAges(rig, kSecond).final, 5 * kSecond);
    rig.hosts[0].lag = 0;
    checker.Conclude();
    const Ledger ledger = rig.Reader(rig.servers[0]).GetAudit().settled;
    EXPECT_GT(ledger.unmatched[static_cast<size_t>(Unmatched::kLate)].count, 0);
  });
}

TEST(Scenario, EveryStitcherIsReplacedByDrainingOrWiping) {
  Play({.duration = 40 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    for (size_t i = 0; i < 3; ++i) {
      rig.AddServer();
      checker.Watch(kSecond);
      rig.Drain(rig.servers[i]);
      checker.Watch(7 * kSecond);
      EXPECT_TRUE(rig.servers[i].gone);
    }
    for (size_t i = 3; i < 6; ++i) {
      Wipe(rig, i);
      checker.Watch(7 * kSecond);
    }
    checker.Conclude();
  });
}

TEST(Scenario, AnyDiskCanBeDestroyedAtTheMomentOfASeal) {
  for (size_t victim = 0; victim < 3; ++victim) {
    Play({.duration = 6 * kSecond}, [&](Rig& rig, Checker& checker) {
      checker.Watch(8 * kSecond);
      const auto frontier = [&] { return rig.servers[0].node().Status().final_before(); };
      rig.world.RunUntil([&, before = frontier()] { return frontier() > before; }, kSecond);
      Wipe(rig, victim);
      checker.Conclude();
    });
  }
}

TEST(Scenario, WithOneCopyWipedAndTheOtherAwayTheAnswerIsUnknown) {
  Play({.duration = 5 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Conclude();
    rig.servers[1].machine.Kill();
    Wipe(rig, 0);
    checker.Watch(5 * kSecond);
    EXPECT_THAT([&] { rig.Reader(rig.servers[0]).Summarize(kAllTime); },
                ::testing::ThrowsMessage<Error>(HasSubstr("unknown")));
    rig.servers[1].machine.Restart();
    checker.Conclude();
  });
}

TEST(Scenario, WithEveryCopyOfTheResidueGoneSealingGoesOnAndTheAuditShowsIt) {
  Play({.seed = 2, .nodes = 1}, [](Rig& rig, Checker& checker) {
    checker.Watch(13 * kSecond);
    sim::Machine& machine = rig.servers[0].machine;
    machine.Kill();
    for (const Disk::Entry& file : machine.disk().List()) {
      if (file.name.starts_with("result-residue")) machine.disk().Remove(file.name);
    }
    machine.Restart();
    rig.world.RunFor(60 * kSecond);
    const Audit audit = rig.Reader(rig.servers[0]).GetAudit();
    EXPECT_TRUE(audit.caught_up);
    Tally owned = audit.settled.in_graphs;
    for (const Tally& unmatched : audit.settled.unmatched) owned += unmatched;
    EXPECT_NE(owned, audit.settled.arrived);
    EXPECT_THAT(rig.log(), HasSubstr("the audit will not balance"));
  });
}

TEST(Scenario, ScrubbingRepairsDamageBeforeTheOtherCopyIsLost) {
  Play({.nodes = 2, .duration = 5 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Conclude();
    for (int i = 0; i < 10; ++i) rig.servers[0].machine.disk().FlipBit("result-graphs");
    rig.world.RunFor(30 * kSecond);
    Wipe(rig, 1);
    checker.Conclude();
  });
}

TEST(Scenario, AfterARestartTheStatusSaysRepairingUntilDamageIsFoundAndMended) {
  Play({.nodes = 2, .duration = 5 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Conclude();
    for (int i = 0; i < 10; ++i) rig.servers[0].machine.disk().FlipBit("result-graphs");
    rig.servers[0].machine.disk_time = 500 * kMillisecond;
    rig.servers[0].machine.Restart();
    EXPECT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 60 * kSecond));
    Wipe(rig, 1);
    checker.Conclude();
    EXPECT_FALSE(rig.servers[0].node().Status().results_lost());
  });
}

TEST(Scenario, ResultsThatHaveLostEveryCopyShowInTheStatus) {
  Play({.duration = 5 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Conclude();
    Wipe(rig, 0);
    Wipe(rig, 1);
    EXPECT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 60 * kSecond));
    EXPECT_TRUE(rig.servers[2].node().Status().results_lost());
  });
}

TEST(Scenario, ResultsExpireInStepsAndTheLedgerStays) {
  const NodeOptions node{.keep_graphs = 100 * kSecond, .keep_summaries = 200 * kSecond};
  Play({.duration = 5 * kSecond, .replay = true, .node = node}, [](Rig& rig, Checker& checker) {
    checker.Conclude();
    ClusterResults results = rig.Reader(rig.servers[0]);
    const uint64_t requests = RequestsIn(results.Windows(kAllTime));
    rig.world.RunFor(110 * kSecond);
    const Extent extent = results.GetExtent();
    EXPECT_FALSE(extent.expired);
    EXPECT_EQ(extent.graphs_from, extent.windows.end);
    EXPECT_EQ(RequestsIn(results.Summarize(kAllTime)), requests);
    rig.world.RunFor(100 * kSecond);
    EXPECT_TRUE(results.GetExtent().expired);
    EXPECT_TRUE(results.Windows(kAllTime).empty());
    EXPECT_EQ(results.GetAudit().settled.arrived, rig.workload.events);
    for (const Disk::Entry& file : rig.servers[0].machine.disk().List()) {
      EXPECT_THAT(file.name, ::testing::Not(::testing::ContainsRegex("result-(kept|graphs|prov)")));
    }
  });
}

TEST(Scenario, OneClockThatFallsBehindHoldsUpNothing) {
  Play({.duration = 50 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(6 * kSecond);
    for (Rig::Server& server : rig.servers) {
      server.machine.clock_error -= 3600 * kSecond;
      EXPECT_LT(WorstAges(rig, 10 * kSecond).final, 3 * kSecond);
      server.machine.clock_error += 3600 * kSecond;
      checker.Watch(kSecond);
    }
    checker.Conclude();
  });
}

TEST(Scenario, WhatOneSlowClockSealedDoesNotExpireWhenItIsCorrected) {
  constexpr Nanos kBehind = 100 * 24 * 3600 * kSecond;
  for (size_t slow = 0; slow < 3; ++slow) {
    Play({.duration = 8 * kSecond}, [&](Rig& rig, Checker& checker) {
      checker.Watch(5 * kSecond);
      rig.servers[slow].machine.clock_error -= kBehind;
      checker.Conclude();
      rig.servers[slow].machine.clock_error += kBehind;
      rig.world.RunFor(10 * kSecond);
      EXPECT_FALSE(ExtentOf(rig).expired) << slow;
      checker.Conclude();
    });
  }
}

// With two up the cluster's clock is the slow one, and a replay's windows are old anyway.
TEST(Scenario, WhatWasReplayedUnderTheSlowerOfTwoClocksDoesNotExpire) {
  constexpr Nanos kBehind = 100 * 24 * 3600 * kSecond;
  for (size_t slow = 0; slow < 2; ++slow) {
    Play({.nodes = 2, .duration = 4 * kSecond, .replay = true}, [&](Rig& rig, Checker& checker) {
      rig.servers[slow].machine.clock_error -= kBehind;
      checker.Conclude();
      rig.servers[slow].machine.clock_error += kBehind;
      rig.world.RunFor(10 * kSecond);
      EXPECT_FALSE(ExtentOf(rig).expired) << slow;
    });
  }
}

// It has no other clock to go by.
TEST(Scenario, ALoneClockThatStepsBackDuringAJoinExpiresNothing) {
  constexpr Nanos kBehind = 100 * 24 * 3600 * kSecond;
  for (Nanos at = 3 * kSecond; at < 7 * kSecond; at += 100 * kMillisecond) {
    Play({.nodes = 1, .duration = 3 * kSecond}, [&](Rig& rig, Checker& checker) {
      sim::Machine& machine = rig.servers[0].machine;
      machine.compute_time = 100 * kMillisecond;
      rig.world.RunFor(at);
      machine.clock_error -= kBehind;
      rig.world.RunFor(kSecond);
      machine.clock_error += kBehind;
      rig.world.RunFor(10 * kSecond);
      EXPECT_FALSE(ExtentOf(rig).expired) << at;
      checker.Conclude();
    });
  }
}

TEST(Scenario, AStitcherThatCannotBeCalledIsTakenForDown) {
  Play({.duration = 80 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(6 * kSecond);
    for (size_t i = 0; i < rig.servers.size(); ++i) {
      rig.servers[i].machine.firewalled = true;
      rig.world.RunFor(15 * kSecond);
      const pb::ClusterStatus status = rig.servers[(i + 1) % rig.servers.size()].node().Status();
      EXPECT_LT(rig.now() - status.final_before(), 3 * kSecond) << i;
      rig.servers[i].machine.firewalled = false;
      checker.Watch(8 * kSecond);
    }
    checker.Conclude();
  });
}

TEST(Scenario, OneClockThatJumpsAheadExpiresNothing) {
  Play({.duration = 5 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Conclude();
    for (Rig::Server& server : rig.servers) {
      server.machine.clock_error += 100 * 24 * 3600 * kSecond;
      rig.world.RunFor(5 * kSecond);
      server.machine.clock_error -= 100 * 24 * 3600 * kSecond;
      checker.Conclude();
    }
  });
}

TEST(Scenario, AStitcherThatKeepsCrashingStartsNoEras) {
  Play({.duration = 60 * kSecond}, [](Rig& rig, Checker& checker) {
    std::set<uint64_t> eras;
    rig.world.on_call = [&](auto&, auto&, std::string_view method, const Message& message) {
      if (method != results::kStart.name) return;
      const auto start = *Unpack<results::wire::StartRequest>(message);
      if (!start.preview()) eras.insert(start.era());
    };
    checker.Watch(8 * kSecond);
    // The first member coordinates, and each change of coordinator does start an era.
    sim::Machine& machine = *rig.world.Find(rig.servers[0].node().Status().nodes(2).address());
    for (int crash = 0; crash < 10; ++crash) {
      machine.Kill();
      checker.Watch(3 * kSecond);
      machine.Restart();
      checker.Watch(2 * kSecond);
    }
    checker.Conclude();
    EXPECT_LE(eras.size(), 4);
    rig.world.on_call = nullptr;
  });
}

TEST(Scenario, ThirtyTwoStitchersAgreeWithOne) {
  Play({.seed = 3, .nodes = 32, .duration = 3 * kSecond},
       [](Rig&, Checker& checker) { checker.Conclude(); });
}

TEST(Extent, IsDesertedByTheLastCollectorButNotByAReplay) {
  const NodeOptions node{.silence_limit = 20 * kSecond};
  Play({.duration = 3 * kSecond, .replay = true, .node = node}, [](Rig& rig, Checker& checker) {
    const auto deserted = [&] { return rig.Reader(*rig.AnyReady()).GetExtent().deserted; };
    checker.Conclude();
    EXPECT_FALSE(deserted());
    rig.OpenAndDie("last");
    rig.world.RunFor(2 * kSecond);
    EXPECT_FALSE(deserted());
    rig.world.RunFor(40 * kSecond);
    EXPECT_TRUE(deserted());
  });
}

}  // namespace
}  // namespace stitch::trials
