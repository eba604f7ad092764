// What is final is whole: whichever hosts were cut off, stopped or retired, final answers are those
// of a plain join of the events that were delivered.
#include <gmock/gmock.h>

#include "analysis/skeleton/local_join.h"
#include "analysis/slice/slicer.h"
#include "cluster/results/link/link_service.h"
#include "lab/sim/nemesis.h"
#include "lab/sim/play_test.h"

namespace stitch::trials {
namespace {

// It takes nothing from the cluster: one slicer for each host, and one linker.
std::map<Window, uint64_t> DigestsOfAPlainJoin(const Rig& rig) {
  LocalJoin join(1, kSkewWindows);
  WindowRange all{WindowOf(rig.workload.start), 0};
  for (const Rig::Host& host : rig.hosts) {
    const BatchHeader& first = host.batches[0].header;
    Slicer slicer(WindowOf(first.begin + first.clock_offset));
    std::vector<SlicedWindow> sliced;
    for (size_t i = 0; i < host.offered; ++i) slicer.Push(host.batches[i].bytes.view(), sliced);
    if (host.offered < host.batches.size()) slicer.Truncate(sliced);
    for (const SlicedWindow& one : sliced) join.AddRecords(one.window, {&one.records, 1});
    all.end = std::max(all.end, slicer.next_window());
  }
  std::map<Window, uint64_t> digests;
  for (const Piece& piece : join.Settle(all, true)) digests[piece.window] += piece.head.digest;
  std::erase_if(digests, [](const auto& one) { return one.second == 0; });
  return digests;
}

// A digest covers each request's hops, trails, links and origin, and the window's ledger.
void RequireWhole(Rig& rig) {
  ClusterResults results = rig.Reader(*rig.AnyReady());
  const Extent extent = results.GetExtent();
  std::map<Window, uint64_t> expected = DigestsOfAPlainJoin(rig);
  for (const WindowInfo& info : results.Windows(kAllTime)) {
    Require(info.final, "window {} is not final", info.window);
    Require(info.head.digest == expected[info.window], "window {} differs from a plain join's",
            info.window - WindowOf(sim::kEpoch));
    expected.erase(info.window);
  }
  Require(expected.empty(), "{} windows are missing", expected.size());
  Require(extent.supplements.empty(), "a supplement is left for --late");
}

Rig::Options DrawCutOptions(uint64_t seed) {
  Rig::Options options = DrawLateOptions(seed);
  options.late_starters = 0;
  options.wanders = seed % 3 == 0;
  options.node.silence_limit = 35 * kSecond;  // For the hosts that the nemesis opens and kills.
  return options;
}

// One host goes on throughout, as some do in any real fleet.
void CutAtRandom(Rig& rig, Checker& checker) {
  sim::World& world = rig.world;
  checker.retirement = true;
  const Nanos duration = rig.options().duration;
  const Rig::Host* steady = &rig.hosts[world.Random() % rig.hosts.size()];
  for (Rig::Host& host : rig.hosts) {
    for (Nanos at = 0; &host != steady && world.Chance(0.7) &&
                       (at += world.Between(0, duration / 2)) < duration;) {
      world.After(at, [&host] { host.lag = sim::kForever; });
      world.After(at += world.Between(kSecond, 18 * kSecond), [&host] { host.lag = 0; });
    }
  }
  std::optional<Nemesis> nemesis;
  if (rig.options().seed % 2 == 0) nemesis.emplace(rig, duration + 8 * kSecond);
  checker.Watch(duration + 20 * kSecond);
  while (nemesis && !nemesis->healed()) checker.Watch(kSecond);
  checker.Conclude();
  if (!rig.chronicle.NoneBrokeOff(rig.workload)) return;
  RequireWhole(rig);
  for (const Absence& absence : rig.Reader(*rig.AnyReady()).GetExtent().absences(kAllTime)) {
    Require(std::ranges::count(rig.hosts, absence.host, &Rig::Host::name) == 0,
            "window {} still names {} as absent", absence.windows.begin, absence.host);
  }
}

TEST(Rejoins, FinalWindowsAreThoseOfAPlainJoinWhicheverHostsWereCutOff) {
  unsigned first = 1;
  unsigned count = __has_feature(address_sanitizer) ? 4 : 32;
  if (const char* seeds = std::getenv("STITCH_SEEDS")) std::sscanf(seeds, "%u:%u", &first, &count);
  const auto trial = [&](size_t index) {
    return RunTrial(DrawCutOptions(first + index), CutAtRandom);
  };
  for (const Verdict& verdict : RunTrials(count, 4, trial))
    ADD_FAILURE() << "seed " << verdict.seed << ": " << verdict.violation;
}

Rig::Options Waiting(Nanos duration) {
  Rig::Options options{.duration = duration};
  options.node.wait_for_hosts = 4 * kSecond;
  return options;
}

void CutOff(Checker& checker, Rig::Host& host, Nanos duration) {
  host.lag = sim::kForever;
  checker.Watch(duration);
  host.lag = 0;
}

TEST(Rejoins, DoNotWaitForADeadHostAndAreDoneAgainIfItReturns) {
  Play(Waiting(60 * kSecond), [](Rig& rig, Checker& checker) {
    checker.retirement = true;
    checker.Watch(10 * kSecond);
    Rig::Host& dead = rig.hosts.back();
    Rig::Host& back = rig.hosts.front();
    dead.lag = sim::kForever;
    checker.Watch(8 * kSecond);
    const WindowRange cut{WindowOf(rig.now()) + 4, WindowOf(rig.now()) + 12};
    CutOff(checker, back, 12 * kSecond);
    checker.Watch(6 * kSecond);
    ClusterResults results = rig.Reader(*rig.AnyReady());
    EXPECT_THAT(results.GetExtent().absences(cut),
                ::testing::ElementsAre(::testing::Field(&Absence::host, dead.name())));
    for (const WindowInfo& info : results.Windows(cut)) {
      EXPECT_FALSE(info.final);
      EXPECT_EQ(info.head.latencies.CountOf(Origin::kOutside),
                rig.workload.reference.at(info.window).requests);
    }
    // What the rejoin has read and stored must last until then.
    for (size_t i = 0; i < rig.servers.size(); ++i) {
      ASSERT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 120 * kSecond));
      Wipe(rig, i);
      rig.world.RunFor(5 * kSecond);
    }
    dead.lag = 0;
    checker.Conclude();
    RequireWhole(rig);
  });
}

TEST(Rejoins, EndAMinuteAfterTheGapAndLeaveNothingKeptApart) {
  Play(Waiting(100 * kSecond), [](Rig& rig, Checker& checker) {
    checker.retirement = true;
    checker.Watch(10 * kSecond);
    CutOff(checker, rig.hosts[1], 10 * kSecond);
    checker.Watch(5 * kSecond);
    checker.ExpectProgress(3 * kSecond);
    checker.Watch(62 * kSecond);
    rig.world.on_call = [&](auto&, auto&, std::string_view method, const Message& message) {
      if (method != results::kLink.name) return;
      EXPECT_FALSE(Unpack<results::wire::LinkRequest>(message)->placement().apart());
    };
    checker.Conclude();
    rig.world.on_call = nullptr;
    RequireWhole(rig);
  });
}

TEST(Rejoins, CrossAStepOfTheClock) {
  Rig::Options options = Waiting(45 * kSecond);
  options.clock_step = 10 * kSecond;
  Play(options, [](Rig& rig, Checker& checker) {
    checker.retirement = true;
    rig.world.RunFor(12 * kSecond);
    rig.hosts[1].lag = sim::kForever;
    rig.world.RunFor(30 * kSecond);
    rig.hosts[1].lag = 0;
    checker.Conclude();
    RequireWhole(rig);
  });
}

}  // namespace
}  // namespace stitch::trials
