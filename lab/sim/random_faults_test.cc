#include <gmock/gmock.h>

#include <thread>

#include "cluster/results/link/link_service.h"
#include "lab/sim/trial.h"

namespace stitch::trials {
namespace {

using ::testing::ContainsRegex;

const int kThreads = static_cast<int>(std::min(std::thread::hardware_concurrency(), 8U));
#if __has_feature(address_sanitizer)
constexpr size_t kSeeds = 30;
constexpr int kWriteStride = 10;
#else
constexpr size_t kSeeds = 300;
constexpr int kWriteStride = 1;
#endif

void ExpectNone(const std::vector<Verdict>& failed) {
  for (const Verdict& verdict : failed) {
    ADD_FAILURE() << "seed " << verdict.seed << ": " << verdict.violation << "\n" << verdict.log;
  }
}

TEST(RandomFaults, BreakNoPromise) {
  ExpectNone(RunTrials(kSeeds, kThreads,
                       [](size_t i) { return RunTrial(DrawOptions(i + 1), RandomFaults); }));
}

TEST(RandomFaults, BreakNoPromiseThoughEtcdLosesWritesOrItsDisks) {
  ExpectNone(RunTrials(kSeeds / 3, kThreads, [](size_t i) {
    return RunTrial(DrawOptions(i + 1), RandomFaultsWithAmnesiaAndEveryHistory);
  }));
}

TEST(RandomFaults, TroublesThatLastDoNotStopTheSeal) {
  ExpectNone(RunTrials(kSeeds / 15, kThreads, [](size_t i) {
    return RunTrial(DrawLastingOptions(i + 1), LastingTroubles);
  }));
}

TEST(RandomFaults, BreakNoPromiseWhenAStepIsStoredBeforeTheOneThatMetAHost) {
  EXPECT_EQ(RunTrial(DrawOptions(4718), RandomFaults).violation, "");
}

TEST(RandomFaults, BreakNoPromiseWhenANewClustersFirstWindowsLackTheirCallers) {
  EXPECT_EQ(RunTrial(DrawOptions(10706), RandomFaults).violation, "");
}

TEST(RandomFaults, LeaveNoSmallDiskFullForGood) {
  for (const uint64_t seed : {98, 10994})
    EXPECT_EQ(RunTrial(DrawOptions(seed), RandomFaultsThatSlowNobody).violation, "") << seed;
}

TEST(RandomFaults, CheckpointsOfClosedStreamsLeaveNoSmallDiskFull) {
  for (const uint64_t seed : {302842, 308602, 311258, 412378})
    EXPECT_EQ(RunTrial(DrawOptions(seed), RandomFaults).violation, "") << seed;
}

// No stitcher holds all of an era, and some of its windows have several pieces.
TEST(RandomFaults, ASummaryIsTheSameDuringARepair) {
  EXPECT_EQ(RunTrial(DrawOptions(802985), RandomFaults).violation, "");
}

// A replay into slow stitchers always has a step under way.
TEST(RandomFaults, ADrainInMidStepTakesNoLastCopyAway) {
  const auto drain = [](Rig& rig, Checker& checker) {
    rig.world.RunFor(rig.world.Between(0, kSecond));
    rig.Drain(rig.servers[rig.world.Random() % 2]);
    checker.Watch(10 * kSecond);
    checker.Conclude();
  };
  const auto slow = [](sim::Machine& machine) {
    machine.cores = 2;
    machine.compute_time = 100 * kMillisecond;
  };
  ExpectNone(RunTrials(kSeeds / 3, kThreads, [&](size_t i) {
    return RunTrial(
        {.seed = 8 * i, .nodes = 2, .duration = 8 * kSecond, .replay = true, .prepare = slow},
        drain);
  }));
}

TEST(RandomFaults, ASeedRepeatsItsRun) {
  const auto run = [] {
    return RunTrial(DrawOptions(75), [](Rig& rig, Checker& checker) {
      RandomFaults(rig, checker);
      Require(false, "{} {}", rig.now(), rig.world.Random());
    });
  };
  const Verdict first = run();
  const Verdict second = run();
  EXPECT_EQ(first.violation, second.violation);
  EXPECT_EQ(first.log, second.log);
}

// Cuts the power of every stitcher at once, just before the `cut`th write to any disk, if there is
// one. Returns the number of writes.
int RunWithCut(Rig& rig, Checker& checker, int cut) {
  int writes = 0;
  const auto cut_all = [&rig] {
    for (Rig::Server& server : rig.servers) {
      server.machine.CutPower();
      rig.world.After(100 * kMillisecond, [&server] { server.machine.Restart(); });
    }
  };
  for (Rig::Server& server : rig.servers) {
    server.machine.disk().faults.before_write = [&] {
      if (++writes == cut) cut_all();
    };
  }
  checker.Conclude();
  return writes;
}

class PowerCuts : public ::testing::TestWithParam<int> {};

TEST_P(PowerCuts, AtEveryWriteBreakNoPromise) {
  const Rig::Options options{.seed = 6, .nodes = GetParam(), .duration = 2 * kSecond};
  int writes = 0;
  RunTrial(options, [&](Rig& rig, Checker& checker) { writes = RunWithCut(rig, checker, 0); });
  ASSERT_GT(writes, 100);
  ExpectNone(RunTrials(writes / kWriteStride, kThreads, [&](size_t i) {
    return RunTrial(options, [&](Rig& rig, Checker& checker) {
      const int cut = static_cast<int>(i) * kWriteStride + 1;
      Require(RunWithCut(rig, checker, cut) == cut, "write {} never came", cut);
    });
  }));
}

INSTANTIATE_TEST_SUITE_P(Nodes, PowerCuts, ::testing::Values(1, 3));

constexpr size_t kPlantedSeeds = 7;

// The bugs are planted around the product, which has no switch for them.
std::string Violations(const std::function<void(Rig::Options&)>& plant, const Scenario& scenario) {
  std::string violations;
  const auto trial = [&](size_t i) {
    Rig::Options options{.seed = i + 1, .duration = 6 * kSecond};
    plant(options);
    return RunTrial(options, scenario);
  };
  for (const Verdict& verdict : RunTrials(kPlantedSeeds, kThreads, trial))
    violations += verdict.violation + "\n";
  return violations;
}

void CutAllPowerMidway(Rig& rig, Checker& checker) {
  checker.Watch(9 * kSecond);
  for (Rig::Server& server : rig.servers) server.machine.CutPower();
  for (Rig::Server& server : rig.servers) server.machine.Restart();
  checker.Conclude(20 * kSecond);
}

auto SkipSyncOf(const std::string& prefix) {
  return [prefix](Rig::Options& options) {
    options.prepare = [prefix](sim::Machine& machine) {
      machine.disk().faults.skips_sync = [prefix](auto& name) { return name.starts_with(prefix); };
    };
  };
}

TEST(PlantedBugs, ASkippedSyncIsCaught) {
  EXPECT_EQ(Violations(SkipSyncOf("nothing"), CutAllPowerMidway), "");
  EXPECT_NE(Violations(SkipSyncOf("batches-"), CutAllPowerMidway), "");
  EXPECT_THAT(Violations(SkipSyncOf("result-graphs"), CutAllPowerMidway),
              ContainsRegex("results are lost"));
  EXPECT_NE(Violations(SkipSyncOf("result-residue"), CutAllPowerMidway), "");
}

TEST(PlantedBugs, AResidueThatIsNotLoadedIsCaught) {
  const auto forget_residues = [](Rig& rig, Checker& checker) {
    rig.world.on_call = [](auto&, auto&, std::string_view method, Message& request) {
      if (method != results::kStart.name) return;
      // Appended, since a call without its stamps is dropped.
      results::wire::StartRequest forgetful;
      forgetful.set_cold(true);
      request.head += forgetful.SerializeAsString();
    };
    CutAllPowerMidway(rig, checker);
  };
  EXPECT_THAT(Violations([](auto&) {}, forget_residues), ContainsRegex("differs from a clean"));
}

TEST(PlantedBugs, AnEarlySealIsCaught) {
  const auto take_silence_for_progress = [](Rig::Options& options) {
    options.node.silence_limit = 2 * kSecond;
  };
  const auto hold_a_host = [](Rig& rig, Checker& checker) {
    checker.Watch(7 * kSecond);
    rig.hosts[0].lag = 20 * kSecond;
    checker.Conclude();
  };
  EXPECT_THAT(Violations(take_silence_for_progress, hold_a_host), ContainsRegex("is final before"));
}

// A retry that the duplicate check cannot recognise: the same events under another identity.
TEST(PlantedBugs, ADuplicateThatIsCountedIsCaught) {
  const auto resend_a_batch = [](Rig& rig, Checker& checker) {
    checker.retirement = true;  // So that it is the count that must notice, not the digests.
    checker.Watch(8 * kSecond);
    QueuedBatch batch = rig.hosts[0].batches[20];
    batch.header = {.stream = 1,
                    .events = batch.header.events,
                    .last = true,
                    .begin = batch.header.begin,
                    .progress = batch.header.progress,
                    .clock_offset = batch.header.clock_offset + 3 * kSecond,
                    .host = "again"};
    batch.bytes = Bytes(ReplaceBatchHeader(batch.bytes.view(), batch.header));
    rig.hosts[0].shipper().Offer(batch);
    checker.Conclude();
  };
  EXPECT_THAT(Violations([](auto&) {}, resend_a_batch), ContainsRegex("as acknowledged"));
}

}  // namespace
}  // namespace stitch::trials
