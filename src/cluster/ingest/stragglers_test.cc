// A stitcher beside a noisy neighbour sheds what it must, and no more than the others can take.
#include <ranges>

#include "cluster/ingest/rig_test.h"

namespace stitch {
namespace {

// The share of its core that each node uses in that time.
std::vector<double> CpuShares(Rig& rig, Nanos duration) {
  std::vector<double> shares(rig.nodes());
  for (int i = 0; i < rig.nodes(); ++i) shares[i] -= rig.node(i).process().CpuUsage().cpu;
  rig.world.RunFor(duration);
  for (int i = 0; i < rig.nodes(); ++i)
    shares[i] = (shares[i] + rig.node(i).process().CpuUsage().cpu) / duration;
  return shares;
}

// Jobs of a millisecond, in place of the work that busy streams would make: each node's own, and
// a part that those share which are not relieved.
void KeepBusy(Rig& rig, double busy) {
  constexpr double kShared = 0.25;
  constexpr Nanos kPeriod = 20 * kMillisecond;
  const pb::ControlState& state = rig.state();
  const double sharers = std::ranges::count(state.members(), false, &pb::Member::starved);
  for (const pb::Member& member : state.members()) {
    const double owned = std::ranges::count(state.roster(), member.id(), &pb::Tenure::owner);
    const double part =
        (1 - kShared) * owned / state.roster_size() + !member.starved() * kShared / sharers;
    for (double jobs = busy * part * rig.nodes() * kPeriod / kMillisecond; rig.world.Chance(jobs);
         --jobs) {
      rig.world.Find(member.address())->process().Offload({.kind = Demand::kSlice}, [] {}, [] {});
    }
  }
  rig.world.After(kPeriod, [&rig, busy] { KeepBusy(rig, busy); });
}

TEST(Stragglers, ShedNoMoreThanTheOthersCanTake) {
  for (const double busy : {0.6, 0.75}) {
    Rig rig({.nodes = 4, .hosts = 80, .seconds = 50, .requests_per_second = 2});
    for (int i = 0; i < rig.nodes(); ++i) {
      rig.node(i).cores = 1;
      rig.node(i).compute_time = 2 * kMillisecond;
    }
    KeepBusy(rig, busy);
    rig.world.RunFor(10 * kSecond);
    rig.node(3).cpu_sharers = 2;
    rig.world.RunFor(25 * kSecond);
    const std::vector<double> shares = CpuShares(rig, 10 * kSecond);
    EXPECT_LT(shares[0] + shares[1] + shares[2], 3 * 0.98) << busy;
    EXPECT_GT(shares[3], 0.25) << busy;
    EXPECT_LT(sim::kEpoch + rig.world.now() - StartOf(rig.sealed_before()), 2 * kSecond) << busy;
  }
}

TEST(Stragglers, WhileFinalResultsLagASlowNodeShedsOnlyIfItIsNearlyFull) {
  for (const double busy : {0.45, 0.7}) {
    Rig rig({.nodes = 4, .hosts = 80, .seconds = 30, .requests_per_second = 2});
    for (int i = 0; i < rig.nodes(); ++i) {
      rig.node(i).cores = 1;
      rig.node(i).compute_time = (i == 3 ? 2600 : 2000) * kMicrosecond;
    }
    KeepBusy(rig, busy);
    rig.hosts[0].lag = sim::kForever;
    rig.world.RunFor(25 * kSecond);
    const NodeId slow = rig.IngestOf(rig.node(3))->self();
    EXPECT_EQ(std::ranges::count(rig.state().roster(), slow, &pb::Tenure::owner) < 20, busy > 0.5);
  }
}

TEST(CatchingUp, BatchesAreTakenAsFastAsTheyAreSlicedAndNoFaster) {
  for (const Nanos job : {kMillisecond, 1000 * kSecond}) {
    Rig rig({.nodes = 1, .hosts = 1, .seconds = 50, .requests_per_second = 2000});
    rig.node(0).cores = 1;
    rig.world.RunFor(6 * kSecond);
    rig.hosts[0].lag = sim::kForever;
    rig.world.RunFor(36 * kSecond);
    const uint64_t before = rig.Counters(rig.node(0)).batches();
    rig.node(0).compute_time = job;
    rig.hosts[0].lag = 0;
    rig.world.RunFor(2 * kSecond);
    const Nanos taken = 6 * kSecond * (rig.Counters(rig.node(0)).batches() - before) / before;
    EXPECT_TRUE(job == kMillisecond ? taken > 36 * kSecond : taken < 3 * kSecond) << taken;
  }
}

TEST(CatchingUp, TakesSecondsEvenOnABusyNode) {
  for (const double busy : {0.0, 0.7}) {
    Rig rig({.nodes = 1, .hosts = 1, .seconds = 50, .requests_per_second = 20000});
    rig.node(0).cores = 1;
    rig.node(0).compute_time = 2 * kMillisecond;
    KeepBusy(rig, busy);
    rig.hosts[0].lag = sim::kForever;
    rig.world.RunFor(36 * kSecond);
    rig.hosts[0].lag = 0;
    const auto caught_up = [&] {
      return sim::kEpoch + rig.world.now() - StartOf(rig.sealed_before()) < 2 * kSecond;
    };
    EXPECT_TRUE(rig.world.RunUntil(caught_up, (busy == 0 ? 2 : 10) * kSecond)) << busy;
  }
}

TEST(CatchingUp, OfOneNodesSlicingMakesNoOtherSpillButALateHostDoes) {
  for (const bool host_is_late : {false, true}) {
    Rig rig({.hosts = 6, .seconds = 40});
    rig.world.RunFor(5 * kSecond);
    sim::Machine& slow = rig.OwnerOf(0);
    if (host_is_late) rig.hosts[0].lag = sim::kForever;
    // No job ends, so no cost shows for which it would lose streams.
    if (!host_is_late) std::tie(slow.cores, slow.compute_time) = std::pair(1, 1000 * kSecond);
    rig.world.RunFor(15 * kSecond);
    ASSERT_GT(sim::kEpoch + rig.world.now() - StartOf(rig.sealed_before()), 12 * kSecond);
    uint64_t spilled = 0;
    for (int i = 0; i < rig.nodes(); ++i) spilled += rig.Counters(rig.node(i)).spilled_bytes();
    EXPECT_EQ(spilled > 0, host_is_late);
  }
}

TEST(CatchingUp, OfLongBacklogsKeepsNoStreamLateThatStoodStillForAMoment) {
  Rig rig({.nodes = 1, .hosts = 9, .seconds = 40});
  rig.node(0).cores = 1;
  rig.world.RunFor(3 * kSecond);
  for (Rig::Host& host : rig.hosts | std::views::drop(1)) host.lag = sim::kForever;
  rig.world.RunFor(20 * kSecond);
  rig.hosts[0].lag = sim::kForever;
  rig.world.RunFor(1100 * kMillisecond);
  rig.node(0).compute_time = 100 * kMillisecond;
  for (Rig::Host& host : rig.hosts) host.lag = 0;
  rig.world.RunFor(2 * kSecond);
  const auto behind = [&](int host) {
    const auto progress = rig.IngestOf(rig.node(0))->LocalProgress(rig.TenureOf(host).id());
    return sim::kEpoch + rig.world.now() - StartOf(progress.value_or(Progress()).complete_before);
  };
  EXPECT_LT(behind(0), 1500 * kMillisecond);
  EXPECT_GT(behind(1), 5 * kSecond);
}

TEST(CatchingUp, IsNotHeldBackByASealThatStandsStill) {
  Rig rig({.hosts = 5, .seconds = 100, .node = {.memory = 1 << 20}});
  rig.world.RunFor(3 * kSecond);
  rig.hosts[0].lag = rig.hosts[1].lag = sim::kForever;
  rig.world.RunFor(80 * kSecond);
  rig.hosts[1].lag = 0;
  rig.world.RunFor(100 * kMillisecond);
  EXPECT_LT(rig.TimeToResume(1), 3 * kSecond);
}

}  // namespace
}  // namespace stitch
