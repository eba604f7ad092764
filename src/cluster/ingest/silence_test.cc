// When a host is given up as silent, and when it must not be.
#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

TEST(Silence, ByDefaultAHostIsWaitedForUntilItIsRetired) {
  Rig rig({.hosts = 2});
  rig.world.RunFor(3 * kSecond);
  rig.hosts[0].lag = sim::kForever;
  rig.world.RunFor(1000 * kSecond);
  EXPECT_EQ(OutcomeOf(rig.TenureOf(0)), pb::NOT_ENDED);
  rig.Retire(0);
  EXPECT_EQ(OutcomeOf(rig.TenureOf(0)), pb::RETIRED);
}

TEST(Silence, TheTimerOutlastsQuickRestartsOfItsOwner) {
  for (const int nodes : {1, 3}) {
    Rig rig({.nodes = nodes, .hosts = 2, .seconds = 60, .node = {.silence_limit = 20 * kSecond}});
    rig.world.RunFor(3 * kSecond);
    rig.hosts[0].lag = sim::kForever;
    rig.world.RunFor(17 * kSecond);
    rig.OwnerOf(0).Restart();
    rig.world.RunFor(9 * kSecond);
    EXPECT_EQ(OutcomeOf(rig.TenureOf(0)), pb::SILENT);
  }
}

TEST(Silence, TheJoinPassesAHostAfterTheWaitAndItsSlicerGoesOnWhenItReturns) {
  for (const int nodes : {1, 3, 8}) {
    Rig rig({.nodes = nodes, .seconds = 60, .node = {.wait_for_hosts = 20 * kSecond}});
    rig.world.RunFor(3 * kSecond);
    rig.hosts[0].lag = sim::kForever;
    rig.world.RunFor(19 * kSecond);
    const Window waiting_at = rig.sealed_before();
    EXPECT_EQ(rig.TenureOf(0).stage(), pb::Tenure::SENDING);
    rig.world.RunFor(6 * kSecond);
    EXPECT_EQ(rig.TenureOf(0).stage(), pb::Tenure::PASSED);
    EXPECT_GT(rig.sealed_before(), waiting_at + WindowOf(20 * kSecond));
    rig.OwnerOf(0).Restart();
    rig.world.RunFor(15 * kSecond);
    EXPECT_EQ(rig.TenureOf(0).gaps_size(), 1);
    rig.hosts[0].lag = 0;
    EXPECT_TRUE(rig.Finish());
    EXPECT_EQ(rig.tenures.size(), rig.hosts.size());
  }
}

TEST(Silence, AHostThatIsLateAndSendsIsNeverPassed) {
  Rig rig({.seconds = 60, .node = {.wait_for_hosts = 5 * kSecond}});
  rig.world.RunFor(3 * kSecond);
  for (int step = 0; step < 12; ++step) {
    rig.hosts[0].lag += 2 * kSecond;
    rig.world.RunFor(4 * kSecond);
    EXPECT_TRUE(rig.TenureOf(0).gaps().empty());
  }
}

TEST(Silence, CountsOnlyWhileSomeOtherHostIsHeard) {
  Rig rig({.seconds = 80, .node = {.wait_for_hosts = 20 * kSecond}});
  rig.world.RunFor(3 * kSecond);
  for (Rig::Host& host : rig.hosts) host.lag = sim::kForever;
  rig.world.RunFor(40 * kSecond);
  rig.hosts[1].lag = 0;
  rig.world.RunFor(12 * kSecond);
  EXPECT_EQ(rig.TenureOf(0).stage(), pb::Tenure::SENDING);
  rig.world.RunFor(12 * kSecond);
  EXPECT_EQ(rig.TenureOf(0).stage(), pb::Tenure::PASSED);
}

TEST(Silence, FullLogsShortenTheWaitForASilentHostAndGiveNobodyUp) {
  for (const int nodes : {1, 3}) {
    Rig rig({.nodes = nodes, .seconds = 80, .requests_per_second = 100, .node = {.disk = 4 << 20}});
    rig.world.RunFor(3 * kSecond);
    rig.hosts[0].lag = sim::kForever;
    bool full = false;
    for (int look = 0; look < 600 && !IsPassed(rig.TenureOf(0)); ++look) {
      rig.world.RunFor(kSecond / 10);
      full |= std::ranges::any_of(rig.IngestOf(rig.node(0))->Status().nodes(),
                                  [](const auto& node) { return node.disk_full(); });
    }
    EXPECT_EQ(rig.TenureOf(0).stage(), pb::Tenure::PASSED);
    EXPECT_TRUE(full);
    EXPECT_GT(rig.world.now(), 18 * kSecond);
    EXPECT_LT(rig.TimeToResume(1), 5 * kSecond);
  }
}

TEST(Silence, ADiskThatOtherFilesFillShortensNoWait) {
  for (const bool dies : {false, true}) {
    Rig rig({.nodes = 4, .seconds = 110});
    rig.world.RunFor(3 * kSecond);
    rig.node(3).disk().faults.capacity = rig.node(3).disk().UsedBytes() + (200 << 20);
    rig.world.RunFor(8 * kSecond);
    ASSERT_TRUE(std::ranges::any_of(rig.IngestOf(rig.node(3))->Status().nodes(),
                                    [](const auto& node) { return node.disk_full(); }));
    if (dies) rig.node(3).Kill();
    rig.hosts[0].lag = sim::kForever;
    rig.world.RunFor(80 * kSecond);
    EXPECT_EQ(rig.TenureOf(0).stage(), pb::Tenure::SENDING) << dies;
  }
}

// Hosts stop and go on at random, often all at once. The test counts for itself how long each has
// been silent while another got through.
TEST(Silence, EitherTimerCountsOnlyTheTimeInWhichOthersGetThrough) {
  constexpr Nanos kWait = 12 * kSecond;
  constexpr Nanos kLook = kSecond / 2;
  constexpr Nanos kSlack = 4 * kSecond;
  for (const uint64_t seed : Seeds(12)) {
    Rig::Options options{.seed = seed, .nodes = seed % 3 == 0 ? 1 : 3, .hosts = 3, .seconds = 200};
    (seed % 2 == 0 ? options.node.silence_limit : options.node.wait_for_hosts) = kWait;
    Rig rig(options);
    rig.world.RunFor(6 * kSecond);
    const auto sends = [](const Rig::Host& host) { return host.lag != sim::kForever; };
    std::vector<Nanos> silent_for(rig.hosts.size());
    for (int phase = 0; phase < 8; ++phase) {
      const bool outage = rig.world.Between(0, 2) == 0;
      for (Rig::Host& host : rig.hosts) {
        const bool stops = outage || rig.world.Between(0, 2) == 0;
        host.lag = stops ? sim::kForever : rig.world.Between(0, 1) * 4 * kSecond * !sends(host);
      }
      const Nanos length = rig.world.Between(6, 22) * kSecond;
      for (Nanos time = 0; time < length; time += kLook) {
        rig.world.RunFor(kLook);
        for (size_t i = 0; i < rig.hosts.size(); ++i) {
          if (sends(rig.hosts[i])) {
            silent_for[i] = 0;
            continue;
          }
          silent_for[i] += std::ranges::any_of(rig.hosts, sends) ? kLook : 0;
          if (std::abs(silent_for[i] - kWait) <= kSlack) continue;
          ASSERT_EQ(IsPassed(rig.TenureOf(i)), silent_for[i] > kWait)
              << "seed " << seed << ", host " << i << ", after " << silent_for[i] / kSecond << " s";
        }
      }
    }
  }
}

TEST(Silence, TheWaitGoesOnOnceAllOtherHostsHaveStoppedCleanly) {
  Rig rig({.hosts = 2,
           .seconds = 8,
           .node = {.silence_limit = 40 * kSecond, .wait_for_hosts = 20 * kSecond}});
  rig.world.RunFor(3 * kSecond);
  rig.hosts[0].lag = sim::kForever;
  rig.world.RunFor(25 * kSecond);
  EXPECT_EQ(rig.TenureOf(0).stage(), pb::Tenure::PASSED);
  rig.world.RunFor(20 * kSecond);
  EXPECT_EQ(rig.TenureOf(0).stage(), pb::Tenure::GIVEN_UP);
}

TEST(Silence, AHostThatWasGivenUpLosesItsSlicerOnlyAfterALongAbsence) {
  Rig rig({.hosts = 2,
           .seconds = 60,
           .node = {.silence_limit = 5 * kSecond, .keep_given_up = 30 * kSecond}});
  rig.world.RunFor(3 * kSecond);
  rig.hosts[0].lag = sim::kForever;
  rig.world.RunFor(30 * kSecond);
  EXPECT_EQ(rig.TenureOf(0).stage(), pb::Tenure::GIVEN_UP);
  rig.world.RunFor(12 * kSecond);
  EXPECT_EQ(rig.TenureOf(0).ending(), pb::SILENT);
  EXPECT_EQ(rig.state().roster_size(), 1);
  rig.hosts[0].lag = 0;
  EXPECT_TRUE(rig.Finish());
}

TEST(Silence, AHostWhoseBatchesCannotBeWrittenIsNotSilent) {
  Rig rig({.nodes = 1, .seconds = 40, .node = {.silence_limit = 5 * kSecond}});
  rig.world.RunFor(3 * kSecond);
  sim::FakeDisk& disk = rig.node(0).disk();
  disk.faults.capacity = disk.UsedBytes() + (16 << 20);
  rig.world.RunFor(5 * kSecond);
  disk.faults.capacity = 1;
  rig.world.RunFor(20 * kSecond);
  disk.faults = {};
  EXPECT_TRUE(rig.Finish());
  EXPECT_EQ(rig.tenures.size(), rig.hosts.size());
}

TEST(Silence, AHostWhoseBatchesAreTooEarlyIsNotSilent) {
  Rig rig({.hosts = 1, .seconds = 40, .node = {.silence_limit = 5 * kSecond}});
  for (size_t i = 30; i < rig.hosts[0].batches.size(); ++i) {
    Bytes& batch = rig.hosts[0].batches[i];
    BatchHeader header = ReadBatchHeader(batch.view());
    header.clock_offset += 30 * kSecond;
    batch = Bytes(ReplaceBatchHeader(batch.view(), header));
  }
  rig.hosts[0].lag = -30 * kSecond;
  EXPECT_TRUE(rig.Finish());
  EXPECT_EQ(rig.tenures.size(), 1);
}

TEST(Silence, AHostThatCannotReachItsOwnerSendsThroughAnother) {
  Rig rig({.hosts = 1, .seconds = 60, .node = {.silence_limit = 8 * kSecond}});
  rig.world.RunFor(3 * kSecond);
  const std::string owner = rig.OwnerOf(0).address();
  rig.world.blocked.emplace("host0", owner);
  rig.world.RunFor(30 * kSecond);
  EXPECT_LT(rig.TimeToResume(), kSecond);
  rig.world.blocked.clear();
  rig.world.RunFor(5 * kSecond);
  rig.world.on_call = [&](auto&, const auto& to, auto method, auto&) {
    EXPECT_TRUE(method != kAppendMethod || to == owner) << "the detour goes on";
  };
  EXPECT_TRUE(rig.Finish());
  EXPECT_EQ(rig.tenures.size(), 1);
}

}  // namespace
}  // namespace stitch
