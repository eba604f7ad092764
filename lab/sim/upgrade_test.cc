// A later release takes over in mid-stream. Its slicers may file hops in other windows.
#include "analysis/join/piece.h"
#include "base/core/known_bug.h"
#include "lab/sim/play_test.h"

namespace stitch::trials {
namespace {

using Hops = std::multiset<std::pair<uint64_t, uint32_t>>;

constexpr Nanos kShift = 200 * kMillisecond;
// Checkpoints are 10 s apart, so by then most streams have one.
constexpr Nanos kBeforeUpgrade = 16 * kSecond;

Rig::Options OptionsOf(uint64_t seed, Nanos filing_shift) {
  Rig::Options options{.seed = seed, .nodes = seed % 4 == 1 ? 1 : 3, .duration = 20 * kSecond};
  options.node.filing_shift = filing_shift;
  if (seed % 16 == 0) options.node.linker_bytes = 100;
  return options;
}

void Start(Rig& rig, Rig::Server& server, uint32_t format, Nanos filing_shift = 0) {
  NodeOptions options = rig.options().node;
  options.address = server.machine.address();
  options.format = format;
  options.filing_shift = filing_shift;
  options.on_stop = [&server](bool, const std::string& message) {
    server.stopped = message;
    server.machine.Kill();
  };
  server.stopped.clear();
  server.machine.Kill();
  server.machine.Start([options](sim::Process& process) {
    return std::make_shared<Stitcher>(process, process.disk(), process, process, options);
  });
}

void UpgradeAll(Rig& rig, Nanos filing_shift) {
  for (Rig::Server& server : rig.servers) server.machine.Kill();
  rig.world.RunFor(kSecond);
  for (Rig::Server& server : rig.servers) Start(rig, server, kClusterFormat + 1, filing_shift);
}

Audit Settle(Rig& rig) {
  for (int tries = 0; tries < 120; ++tries) {
    rig.world.RunFor(kSecond);
    if (!rig.Delivered() || !rig.Whole()) continue;
    if (const Audit audit = rig.Reader(rig.servers[0]).GetAudit(); audit.caught_up) return audit;
  }
  throw Violation("the cluster does not catch up");
}

// With the hops of all final graphs: first the roots, and then all.
std::pair<Hops, Hops> ExpectEachEventOnce(Rig& rig) {
  const Audit audit = Settle(rig);
  Tally owned = audit.settled.in_graphs;
  for (const Tally& unmatched : audit.settled.unmatched) {
    EXPECT_LE(unmatched.count, audit.acknowledged);
    owned += unmatched;
  }
  EXPECT_EQ(owned.count, rig.workload.events.count);
  EXPECT_EQ(owned, rig.workload.events);
  EXPECT_EQ(audit.settled.arrived, rig.workload.events);

  std::pair<Hops, Hops> hops;
  ClusterResults results = rig.Reader(rig.servers[0]);
  for (const WindowInfo& info : results.Windows(kAllTime)) {
    for (const Bytes& graphs : results.Graphs(info.window, false)) {
      ForEachRequest(graphs.view(), [&](const Request& request) {
        for (const Node& node : OwnNodes(request)) {
          const std::pair link(node.hop.link.connection, node.hop.link.position);
          if (node.parent == kNone) hops.first.insert(link);
          if (!node.open) hops.second.insert(link);
        }
      });
    }
  }
  return hops;
}

// Seeds that are 8 apart have the workload whose clocks agree, so that a shift moves no link.
TEST(Upgrade, EachHopAndEventCountsOnceUnderOtherRules) {
  std::pair<Hops, Hops> expected;
  Play(OptionsOf(0, 0), [&](Rig& rig, Checker&) { expected = ExpectEachEventOnce(rig); });
  uint64_t seed = 0;
  for (const auto& [before, after] : {std::pair<Nanos, Nanos>(0, kShift), {kShift, 0}}) {
    for (const int nodes : {1, 3}) {
      Rig::Options options = OptionsOf(seed += 8, before);
      options.nodes = nodes;
      Play(options, [&, after = after](Rig& rig, Checker&) {
        rig.world.RunFor(kBeforeUpgrade + static_cast<Nanos>(seed) * 130 * kMillisecond / 8);
        UpgradeAll(rig, after);
        const auto [roots, hops] = ExpectEachEventOnce(rig);
        EXPECT_EQ(roots.size(), expected.first.size());
        EXPECT_EQ(hops.size(), expected.second.size());
        EXPECT_TRUE(roots == expected.first && hops == expected.second);
        EXPECT_NE(rig.log().find("cut the streams elsewhere"), std::string::npos);
      });
    }
  }
}

// With a host held back, the first seal of the new release has no new window.
TEST(Upgrade, ChangesNoCountOfWhatIsSealed) {
  for (const auto& [before, after] : {std::pair<Nanos, Nanos>(0, kShift), {kShift, 0}}) {
    Play(OptionsOf(8, before), [&, after = after](Rig& rig, Checker&) {
      rig.world.RunFor(kBeforeUpgrade - 3 * kSecond);
      rig.hosts[0].lag = 60 * kSecond;
      rig.world.RunFor(4 * kSecond);
      const auto settled = [&] { return rig.Reader(rig.servers[0]).GetAudit().settled; };
      const Ledger sealed = settled();
      UpgradeAll(rig, after);
      rig.world.RunFor(8 * kSecond);
      ASSERT_NE(rig.log().find("cut the streams elsewhere"), std::string::npos);
      EXPECT_EQ(settled(), sealed);
      rig.hosts[0].lag = 0;
      ExpectEachEventOnce(rig);
    });
  }
}

TEST(Upgrade, AHostThatFirstCallsJustAfterItCountsOnce) {
  for (const uint64_t seed : {1, 2, 3, 4}) {
    Rig::Options options = OptionsOf(seed, 0);
    options.late_starters = 1;
    Play(options, [](Rig& rig, Checker&) {
      rig.world.RunFor(kBeforeUpgrade);
      for (Rig::Host& host : rig.hosts) host.lag = 0;
      // Slicing from the checkpoints then takes longer than its open.
      for (Rig::Server& server : rig.servers) server.machine.compute_time = 100 * kMillisecond;
      UpgradeAll(rig, 0);
      ExpectEachEventOnce(rig);
    });
  }
}

TEST(Upgrade, TheSameRulesGiveTheResultsOfAnUnbrokenRun) {
  for (const uint64_t seed : {1, 2, 3}) {
    Play(OptionsOf(seed, 0), [](Rig& rig, Checker& checker) {
      checker.Watch(kBeforeUpgrade);
      UpgradeAll(rig, 0);
      checker.Conclude();
      EXPECT_EQ(rig.log().find("cut the streams elsewhere"), std::string::npos);
    });
  }
}

// Checkpoints are then ahead of the seal, and results are stored that are not sealed.
TEST(Upgrade, EachEventCountsOnceWhileAHostIsLate) {
  Play(OptionsOf(2, kShift), [](Rig& rig, Checker&) {
    rig.world.RunFor(9 * kSecond);
    rig.hosts[0].lag = 60 * kSecond;
    rig.world.RunFor(12 * kSecond);
    UpgradeAll(rig, 0);
    rig.world.RunFor(4 * kSecond);
    rig.hosts[0].lag = 0;
    ExpectEachEventOnce(rig);
  });
}

// Its slicer stands far behind the seal, and holds events that its supplement will book. In the
// first case it returns only after the upgrade.
TEST(Upgrade, GoesOnWithoutAHostThatIsPassedOverAndCountsItsEventsOnce) {
  for (const Nanos returns_before : {Nanos{-1}, Nanos{0}, kSecond / 2}) {
    Rig::Options options = OptionsOf(8, 0);
    options.duration = 40 * kSecond;
    options.node.wait_for_hosts = 4 * kSecond;
    Play(options, [returns_before](Rig& rig, Checker&) {
      rig.world.RunFor(12 * kSecond);
      rig.hosts[0].lag = sim::kForever;
      rig.world.RunFor(12 * kSecond);
      if (returns_before >= 0) rig.hosts[0].lag = 0;
      rig.world.RunFor(std::max<Nanos>(returns_before, 0));
      UpgradeAll(rig, 0);
      rig.world.RunFor(8 * kSecond);
      EXPECT_GT(rig.servers[0].node().Status().stored_before(), rig.now() - 3 * kSecond);
      rig.hosts[0].lag = 0;
      ExpectEachEventOnce(rig);
      EXPECT_EQ(rig.log().find("cut the streams elsewhere"), std::string::npos);
    });
  }
}

TEST(Upgrade, OldStitchersStopByThemselvesAndNothingIsLost) {
  Play(OptionsOf(2, 0), [](Rig& rig, Checker& checker) {
    checker.Watch(10 * kSecond);
    for (size_t next = 0; next < rig.servers.size(); ++next) {
      Start(rig, rig.servers[next], kClusterFormat + 1);
      rig.world.RunFor(4 * kSecond);
      for (size_t old = next + 1; old < rig.servers.size(); ++old) {
        EXPECT_NE(rig.servers[old].stopped.find("knows only format"), std::string::npos);
        Start(rig, rig.servers[old], kClusterFormat);
      }
    }
    checker.Conclude();
  });
}

TEST(Upgrade, OfOneStitcherAtATimeGoesOnOnceTheLastIsNew) {
  Play(OptionsOf(2, 0), [&](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    for (const size_t next : {0, 1}) Start(rig, rig.servers[next], kClusterFormat + 1);
    rig.world.RunFor(15 * kSecond);
    Start(rig, rig.servers[2], kClusterFormat + 1);
    checker.Conclude();
  });
}

// How far the seal is behind, 15 s after so many of three stitchers were upgraded.
Nanos LagWithNew(size_t stitchers) {
  Nanos lag = 0;
  Play(OptionsOf(2, 0), [&](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    for (size_t next = 0; next < stitchers; ++next)
      Start(rig, rig.servers[next], kClusterFormat + 1);
    rig.world.RunFor(15 * kSecond);
    lag = rig.now() - rig.servers[0].node().Status().final_before();
  });
  return lag;
}

TEST(Upgrade, OfTwoStitchersOfThreeLetsWindowsBecomeFinal) {
  EXPECT_LT(LagWithNew(2), 10 * kSecond);
}

TEST(Upgrade, OfOneStitcherAtATimeLetsWindowsBecomeFinal) {
  const Nanos lag = LagWithNew(1);
  KnownBug("the old stitchers stop, and nothing becomes final until a second is new",
           [&] { EXPECT_LT(lag, 10 * kSecond); });
}

}  // namespace
}  // namespace stitch::trials
