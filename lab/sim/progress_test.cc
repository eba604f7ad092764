// A window that every host has passed becomes final, whatever the other hosts may send.
#include <gmock/gmock.h>

#include <ranges>

#include "cluster/results/link/link_service.h"
#include "cluster/results/supply/lots.h"
#include "lab/sim/play_test.h"

namespace stitch::trials {
namespace {

Nanos FinalBefore(Rig& rig) { return rig.AnyReady()->node().Status().final_before(); }

size_t CountLines(const Rig& rig, std::string_view words) {
  size_t count = 0;
  for (size_t at = 0; (at = rig.log().find(words, at)) != std::string::npos; ++at) ++count;
  return count;
}

// Of the exact lane's steps from now on.
void CountEras(Rig& rig, std::set<uint64_t>& eras) {
  rig.world.on_call = [&eras](auto&, auto&, std::string_view method, const Message& message) {
    if (method != results::kLink.name) return;
    const auto link = *Unpack<results::wire::LinkRequest>(message);
    if (!link.placement().preview()) eras.insert(link.era());
  };
}

TEST(Progress, AllThatAStillHostHasPassedBecomesFinal) {
  for (const Nanos apart : {3 * kSecond, 7 * kSecond}) {
    Play({.duration = 50 * kSecond}, [apart](Rig& rig, Checker& checker) {
      checker.Watch(12 * kSecond);
      rig.hosts[0].lag = rig.now();
      rig.world.RunFor(apart);
      rig.hosts[1].lag = rig.now();
      const Nanos stopped_at = rig.now();
      rig.world.RunFor(15 * kSecond);
      rig.hosts[0].lag = 0;
      checker.Watch(8 * kSecond);
      EXPECT_GT(FinalBefore(rig), stopped_at - 2 * kSecond) << apart;
      rig.hosts[1].lag = 0;
      checker.Conclude();
    });
  }
}

TEST(Progress, HostsThatAFullDiskHoldsBackAreNotWaitedFor) {
  for (size_t round = 0; round < 6; ++round) {
    Rig::Options options{.duration = 60 * kSecond};
    if (round >= 3) options.node.shortest_wait = kNoLimit;
    Play(options, [round, full = round % 3](Rig& rig, Checker& checker) {
      // By default a full disk ends the wait for the silent host, and for no other.
      checker.retirement = round < 3;
      checker.Watch(10 * kSecond);
      sim::FakeDisk& disk = rig.servers[full].machine.disk();
      disk.faults.capacity = disk.UsedBytes() + (200 << 20);
      rig.hosts[0].lag = rig.now();
      rig.world.RunFor(20 * kSecond);
      for (const Rig::Host& host : rig.hosts | std::views::drop(1))
        EXPECT_LE(rig.chronicle.PassedBefore(host.batches[0].header.stream, false),
                  WindowOf(rig.workload.start + kSecond))
            << round;
      rig.hosts[0].lag = 0;
      rig.world.RunFor(20 * kSecond);
      EXPECT_LT(rig.now() - FinalBefore(rig), 4 * kSecond) << round;
      checker.Conclude();
    });
  }
}

TEST(Progress, TheExactLaneKeepsTheLinkersThatLateHostsNeed) {
  const NodeOptions node{.memory = 1 << 20, .partition_bytes = 1, .linker_bytes = 3000};
  Play({.seed = 3, .nodes = 5, .duration = 34 * kSecond, .node = node},
       [](Rig& rig, Checker& checker) {
         std::set<uint64_t> eras;
         CountEras(rig, eras);
         for (size_t i = 1; i < rig.hosts.size(); ++i) rig.hosts[i].lag = 8 * kSecond;
         rig.world.RunFor(38 * kSecond);
         EXPECT_LT(rig.now() - FinalBefore(rig), 11 * kSecond);
         EXPECT_LT(eras.size(), 6);
         rig.world.on_call = nullptr;
         checker.Conclude();
       });
}

TEST(Progress, APauseOfAHostDoesNotStartTheExactLaneAgain) {
  Play({.seed = 8, .duration = 25 * kSecond}, [](Rig& rig, Checker& checker) {
    rig.world.RunFor(9 * kSecond);
    std::set<uint64_t> eras;
    CountEras(rig, eras);
    for (size_t pauses = 1; pauses <= 3; ++pauses) {
      rig.hosts.back().lag = rig.now();
      rig.world.RunFor(2 * kSecond);
      rig.hosts.back().lag = 0;
      rig.world.RunFor(4100 * kMillisecond);
      EXPECT_LT(rig.now() - FinalBefore(rig), 2 * kSecond);
    }
    EXPECT_EQ(eras.size(), 1);
    rig.world.on_call = nullptr;
    checker.Conclude();
  });
}

Nanos AgeOfAnswers(Rig& rig) {
  return rig.now() - StartOf(rig.Reader(*rig.AnyReady()).GetExtent().windows.end);
}

TEST(Progress, AHostThatIsWaitedForAQuarterOfAnHourCostsLittleAndChangesNoDigest) {
  constexpr Nanos kAway = 920 * kSecond;
  const Rig::Options options{.seed = 8,
                             .nodes = 1,
                             .duration = kAway + 45 * kSecond,
                             .node = {.wait_for_hosts = 2 * kAway}};
  Play(options, [](Rig& rig, Checker& checker) {
    rig.world.RunFor(15 * kSecond);
    rig.hosts[1].lag = rig.now();
    for (int look = 0; look < 8; ++look) {
      rig.world.RunFor(kAway / 8);
      EXPECT_LT(AgeOfAnswers(rig), 2 * kSecond);
      const pb::ClusterStatus status = rig.servers[0].node().Status();
      EXPECT_EQ(status.sealing().waits_for(), pb::Sealing::HOSTS);
      EXPECT_LT(status.nodes(0).usage().memory_bytes(), 8 << 20);
    }
    rig.hosts[1].lag = 0;
    rig.world.RunFor(30 * kSecond);
    EXPECT_LT(rig.now() - FinalBefore(rig), 3 * kSecond);
    checker.Conclude();  // With every digest that of a calm run.
  });
}

TEST(Progress, WindowsThatFillMemoryDoNotPassForAFullDisk) {
  Play({.seed = 8,
        .nodes = 1,
        .duration = 130 * kSecond,
        .node = {.memory = 256 << 10, .shortest_wait = kNoLimit}},
       [](Rig& rig, Checker&) {
         rig.world.RunFor(15 * kSecond);
         rig.hosts[1].lag = rig.now();
         rig.world.RunFor(80 * kSecond);
         const pb::ClusterStatus status = rig.servers[0].node().Status();
         EXPECT_FALSE(status.nodes(0).disk_full());
         EXPECT_TRUE(std::ranges::any_of(status.hosts(), &pb::ClusterStatus::Host::slowed));
         EXPECT_GT(CountLines(rig, "--memory has no room"), 0);
       });
}

TEST(Progress, NorDoTheyWhenTheyEndTheWaitForAHost) {
  Play({.seed = 8, .nodes = 1, .duration = 130 * kSecond, .node = {.memory = 256 << 10}},
       [](Rig& rig, Checker&) {
         rig.world.RunFor(15 * kSecond);
         rig.hosts[1].lag = rig.now();
         for (int second = 0; second < 80; ++second) {
           rig.world.RunFor(kSecond);
           ASSERT_FALSE(rig.servers[0].node().Status().nodes(0).disk_full());
         }
         const pb::ClusterStatus status = rig.servers[0].node().Status();
         EXPECT_LT(rig.now() - status.stored_before(), 3 * kSecond);
         EXPECT_GT(rig.now() - status.final_before(), 80 * kSecond);
       });
}

TEST(Progress, AHostIsPassedOnceTheWindowsThatWaitForItFillMemory) {
  Play({.seed = 8,
        .nodes = 1,
        .duration = 400 * kSecond,
        .node = {.memory = 1 << 20, .wait_for_hosts = 900 * kSecond}},
       [](Rig& rig, Checker& checker) {
         checker.retirement = true;
         rig.world.RunFor(15 * kSecond);
         rig.hosts[1].lag = rig.now();
         rig.world.RunFor(200 * kSecond);
         EXPECT_GT(rig.now() - rig.servers[0].node().Status().stored_before(), 200 * kSecond);
         rig.world.RunFor(150 * kSecond);
         EXPECT_LT(rig.now() - rig.servers[0].node().Status().stored_before(), 3 * kSecond);
         EXPECT_GT(rig.now() - FinalBefore(rig), 350 * kSecond);
         rig.hosts[1].lag = 0;
         checker.Conclude();
       });
}

// Each step of the exact lane is told to begin a window late, as a bug might.
TEST(Progress, AJoinThatFailsAgainAndAgainIsReportedAndSlowsNobody) {
  Play({.duration = 80 * kSecond}, [](Rig& rig, Checker& checker) {
    rig.world.RunFor(10 * kSecond);
    rig.world.on_call = [](auto&, auto&, std::string_view method, Message& message) {
      if (method != results::kLink.name) return;
      const auto link = *Unpack<results::wire::LinkRequest>(message);
      results::wire::LinkRequest late;
      late.mutable_windows()->set_begin(link.windows().begin() + 1);
      if (!link.placement().preview()) message.head += late.SerializeAsString();
    };
    rig.hosts[0].lag = rig.now();
    rig.world.RunFor(5 * kSecond);
    rig.hosts[0].lag = 0;
    rig.world.RunFor(55 * kSecond);
    EXPECT_LT(AgeOfAnswers(rig), 2 * kSecond);
    for (const Rig::Server& server : rig.servers) {
      const pb::Sealing sealing = server.node().Status().sealing();
      EXPECT_EQ(sealing.waits_for(), pb::Sealing::FAILURE);
      EXPECT_THAT(sealing.failure(), ::testing::HasSubstr("missed a step"));
      EXPECT_FALSE(sealing.behind());
    }
    rig.world.on_call = nullptr;
    checker.Conclude();
  });
}

// With little memory, a call may rightly take minutes.
TEST(Progress, ALostCallHoldsUpNoStepUntilItsDeadline) {
  const NodeOptions node{.partition_bytes = 1, .memory_is_tight = [] { return true; }};
  for (const std::string_view lost : {results::kLink.name, results::kPushes.name}) {
    Play({.seed = 8, .nodes = 5, .duration = 20 * kSecond, .node = node},
         [lost](Rig& rig, Checker& checker) {
           rig.world.RunFor(10 * kSecond);
           bool struck = false;
           rig.world.on_call = [&](auto& from, auto& to, std::string_view method, Message&) {
             if (method != lost || from == to || std::exchange(struck, true)) return;
             rig.world.blocked.emplace(from, to);
             rig.world.After(0, [&] { rig.world.blocked.clear(); });
           };
           rig.world.RunFor(10 * kSecond);
           EXPECT_TRUE(struck);
           EXPECT_LT(rig.now() - FinalBefore(rig), 3 * kSecond) << lost;
           checker.Conclude();
         });
  }
}

TEST(Progress, ALinkerThatIsShortOfMemoryGetsTimeThoughTheCoordinatorIsNot) {
  const Rig* running = nullptr;
  std::string coordinator;
  const auto tight = [&] { return running && running->world.running != coordinator; };
  Play({.seed = 8, .nodes = 6, .node = {.memory_is_tight = tight}},
       [&](Rig& rig, Checker& checker) {
         coordinator = rig.servers[InOrderOfId(rig)[0]].machine.address();
         running = &rig;
         rig.world.RunFor(8 * kSecond);
         std::set<Nanos> deadlines;
         rig.world.on_call = [&](auto&, auto&, std::string_view method, Message& message) {
           if (method == results::kLink.name)
             deadlines.insert(Unpack<results::wire::LinkRequest>(message)->timeout_ns());
         };
         checker.Conclude();
         ASSERT_FALSE(deadlines.empty());
         EXPECT_GT(*deadlines.begin(), 20 * kSecond);
       });
}

TEST(Progress, AllStitchersButOneRestart) {
  for (size_t down = 0; down < 3; ++down) {
    Play({.duration = 25 * kSecond}, [down](Rig& rig, Checker& checker) {
      checker.Watch(12 * kSecond);
      for (Rig::Server& server : rig.servers) server.machine.CutPower();
      for (const size_t next : {1, 2}) rig.servers[(down + next) % 3].machine.Restart();
      rig.world.RunFor(15 * kSecond);
      EXPECT_LT(rig.now() - FinalBefore(rig), 3 * kSecond) << down;
      rig.servers[down].machine.Restart();
      checker.Conclude();
    });
  }
}

TEST(Progress, TheOneThatDidNotRestartIsWaitedForIfAnotherHasAnOldDisk) {
  Play({.duration = 25 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(9 * kSecond);
    const pb::ClusterStatus::Host host = rig.servers[0].node().Status().hosts(0);
    sim::Machine& owner = *rig.world.Find(host.owner());
    const sim::FakeDisk old = owner.disk();
    checker.Watch(3 * kSecond);
    owner.ReplaceDisk(old);
    for (Rig::Server& server : rig.servers) server.machine.Restart();
    rig.world.Find(host.follower())->Kill();
    rig.world.RunFor(15 * kSecond);
    const pb::ClusterStatus status = rig.AnyReady()->node().Status();
    EXPECT_EQ(status.sealing().waits_for(), pb::Sealing::STITCHERS);
    EXPECT_FALSE(std::ranges::any_of(status.hosts(), &pb::ClusterStatus::Host::holds_up));
    rig.world.Find(host.follower())->Restart();
    checker.Conclude();  // With nothing lost.
  });
}

TEST(Progress, AnOverloadSlowsHostsKeepsTheBacklogBoundedAndPasses) {
  Play({.seed = 8, .duration = 260 * kSecond}, [](Rig& rig, Checker& checker) {
    const auto set_job_time = [&](Nanos time) {
      for (Rig::Server& server : rig.servers) {
        server.machine.cores = 1;
        server.machine.compute_time = time;
      }
    };
    rig.world.RunFor(10 * kSecond);
    set_job_time(kSecond);
    rig.hosts[0].lag = rig.now();
    rig.world.RunFor(20 * kSecond);
    rig.hosts[0].lag = 0;
    int slowed = 0;
    for (int look = 0; look < 180; ++look) {
      rig.world.RunFor(kSecond);
      const pb::ClusterStatus status = rig.servers[0].node().Status();
      ASSERT_LT(status.final_backlog(), 75 * kSecond);
      slowed += status.sealing().behind() &&
                std::ranges::any_of(status.hosts(), &pb::ClusterStatus::Host::slowed);
    }
    EXPECT_GT(slowed, 10);
    set_job_time(kMillisecond);
    rig.world.RunFor(25 * kSecond);
    EXPECT_LT(rig.now() - FinalBefore(rig), 3 * kSecond);
    EXPECT_FALSE(rig.servers[0].node().Status().sealing().behind());
    checker.Conclude();
  });
}

}  // namespace
}  // namespace stitch::trials
