// Old results are replaced by thinner ones once, or not at all, whatever fails meanwhile.
#include <gmock/gmock.h>

#include "cluster/results/store/thin_keeper.h"
#include "lab/sim/trial.h"
#include "query/answers/local_answerer.h"
#include "query/answers/thinning.h"
#include "query/answers/words.h"

namespace stitch::trials {
namespace {

using ::testing::HasSubstr;

void WhenDue(uint64_t seed, const Scenario& check) {
  const Rig::Options options{
      .seed = seed,
      .duration = StartOf(kThinnedAtOnce) + 10 * kSecond,
      .replay = true,
      .node = {.keep_graphs = kSecond, .thin_after = kSecond, .partition_bytes = 1}};
  const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
    checker.retention = true;
    checker.Conclude();
    rig.world.RunFor(10 * kSecond);
    check(rig, checker);
    checker.Conclude();
  });
  EXPECT_EQ(verdict.violation, "") << verdict.log;
}

// Whichever stitcher coordinates. Returns whether one did.
bool TryThinning(Rig& rig) {
  bool thinned = false;
  for (const Rig::Server& server : rig.servers) {
    try {
      thinned |= rig.Reader(server).ThinSome();
    } catch (const Error&) {
      continue;
    }
  }
  return thinned;
}

Page Ask(Rig& rig, const Rig::Server& home, const Question& question) {
  ClusterResults results = rig.Reader(home);
  return LocalAnswerer(results).Ask(question);
}

// Each sum has just the requests that the heads of its windows count.
void ExpectSumsMatchHeads(Rig& rig) {
  ClusterResults results = rig.Reader(*rig.AnyReady());
  const WindowRange all = results.GetExtent().windows;
  for (Window begin = all.begin; begin < all.end; begin += 37) {
    const WindowRange asked{begin, std::min(all.end, begin + 1 + begin % 90)};
    WindowRange range = asked;
    results.Widen({&range, 1});
    EXPECT_THAT(asked.begin - range.begin, ::testing::AllOf(::testing::Ge(0), ::testing::Lt(64)));
    EXPECT_THAT(range.end - asked.end, ::testing::AllOf(::testing::Ge(0), ::testing::Lt(64)));
    EXPECT_EQ(results.Summarize(range).RequestsOf(kAllTraffic), RequestsIn(results.Windows(range)));
  }
}

TEST(Thinning, KeepsEveryWindowAndItsSumsAndSurvivesTheLossOfEachDisk) {
  WhenDue(1, [](Rig& rig, Checker&) {
    const Rig::Server& home = rig.servers[0];
    const std::string windows = Ask(rig, home, {"windows"}).lines;
    const std::string slowest = Ask(rig, home, {"requests", {{"slowest", "1"}}}).lines;
    const size_t requests = Ask(rig, home, {"requests"}).lines.size();
    ASSERT_TRUE(TryThinning(rig));
    EXPECT_FALSE(TryThinning(rig));
    const WindowRange thinned = rig.Reader(home).GetExtent().thinned;
    EXPECT_EQ(thinned.end % kThinnedAtOnce, 0);
    EXPECT_TRUE(Ask(rig, home, {"windows"}).lines == windows);
    EXPECT_EQ(Ask(rig, home, {"requests", {{"slowest", "1"}}}).lines, slowest);
    const Page left = Ask(rig, home, {"requests"});
    EXPECT_LT(left.lines.size(), requests / 4);
    EXPECT_THAT(left.note, HasSubstr("only examples of each incident and endpoint are left"));
    const std::string odd = RangeText({thinned.end - 200, thinned.end - 199});
    EXPECT_THAT(Ask(rig, home, {"services", {{"range", odd}}}).note, HasSubstr("up to 32 s"));
    ExpectSumsMatchHeads(rig);

    const auto answers = [&](const Rig::Server& server) {
      std::string all;
      for (const char* name : {"windows", "requests", "blame", "services", "incidents"})
        all += Ask(rig, server, {name}).lines;
      return all;
    };
    const std::string before = answers(home);
    for (Rig::Server& server : rig.servers) {
      rig.world.RunFor(2 * kSecond);
      ASSERT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 30 * kSecond));
      EXPECT_TRUE(answers(server) == before);
      server.machine.ReplaceDisk(sim::FakeDisk(rig.world));
      server.machine.Restart();
    }
    rig.world.RunFor(2 * kSecond);
    ASSERT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 30 * kSecond));
    EXPECT_TRUE(answers(home) == before);
  });
}

TEST(Thinning, LosesNothingToAFaultAtAnyStep) {
  WhenDue(2, [](Rig& rig, Checker&) {
    const std::string windows = Ask(rig, rig.servers[0], {"windows"}).lines;
    // Each attempt's fault comes later, until one comes after the seal.
    for (Nanos delay = 0; rig.Reader(rig.servers[0]).GetExtent().thinned.end == 0;
         delay += 2 * kMillisecond + delay / 2) {
      ASSERT_LT(delay, 2 * kSecond);
      sim::Machine& victim = rig.servers[rig.world.Between(0, 2)].machine;
      const bool wipes = rig.world.Between(0, 1) == 0;
      rig.world.on_call = [&](auto&, auto&, std::string_view method, Message&) {
        if (method != results::kThin.name) return;
        rig.world.After(delay, [&victim, wipes, &world = rig.world] {
          wipes ? victim.ReplaceDisk(sim::FakeDisk(world)) : victim.CutPower();
          victim.Restart();
        });
      };
      TryThinning(rig);
      rig.world.on_call = nullptr;
      rig.world.RunFor(4 * kSecond);
      ASSERT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 30 * kSecond));
      EXPECT_TRUE(Ask(rig, rig.servers[0], {"windows"}).lines == windows);
      ExpectSumsMatchHeads(rig);
    }
  });
}

}  // namespace
}  // namespace stitch::trials
