#include "cluster/control/effort.h"

#include <gtest/gtest.h>

namespace stitch {
namespace {

struct Doing {
  double slicing = 0;  // In cores, like the next three.
  double joining = 0;
  double questions = 0;
  double cores = 1;
  double bytes = 0;  // Sliced in a second.
};

pb::Effort Measured(const Doing& doing, Nanos duration = 60 * kSecond) {
  EffortMeter meter;
  const Nanos start = 1000 * kSecond;
  for (Nanos time = 0; time <= duration; time += 200 * kMillisecond) {
    const auto part = [&](double rate) { return static_cast<Nanos>(rate * time); };
    meter.Observe(start + time,
                  {.cores = doing.cores,
                   .cpu = part(doing.slicing + doing.joining + doing.questions),
                   .questions = part(doing.questions),
                   .slicing = part(doing.slicing),
                   .joining = part(doing.joining),
                   .sliced_bytes = static_cast<uint64_t>(part(doing.bytes) / kSecond)});
  }
  return meter.effort();
}

// Of a node that does that, beside nine usual ones.
double SlownessAmongOthers(const Doing& doing) {
  std::map<NodeId, pb::Effort> efforts{{0, Measured(doing)}};
  for (NodeId node = 1; node < 10; ++node)
    efforts[node] = Measured({.slicing = 0.4, .joining = 0.1, .bytes = 1e6});
  return SlownessOf(efforts).at(0);
}

TEST(Silence, IsAllowedForWhileANodeIsStarvedAndNotAfterAPause) {
  EffortMeter meter;
  Nanos now = 1000 * kSecond;
  Nanos cpu = 0;
  const auto beat_after = [&](Nanos time, double busy) {
    meter.Observe(now += time, {.cpu = cpu += static_cast<Nanos>(busy * time)});
    pb::Beat beat;
    *beat.mutable_effort() = meter.effort();
    return SilenceAllowedFor(beat);
  };
  beat_after(0, 0);
  EXPECT_EQ(beat_after(300 * kMillisecond, 1), 0);
  EXPECT_EQ(beat_after(2 * kSecond, 0.05), 0);
  EXPECT_GT(beat_after(900 * kMillisecond, 1), kSecond);
  for (int i = 0; i < 100; ++i) beat_after(200 * kMillisecond, 1);
  EXPECT_EQ(beat_after(200 * kMillisecond, 1), 0);
}

TEST(Slowness, FollowsTheCostOfSlicingTheCoresAndThePartInTheJoin) {
  EXPECT_GT(SlownessAmongOthers({.slicing = 0.6, .joining = 0.15, .bytes = 1e6}), 1.3);
  EXPECT_GT(SlownessAmongOthers({.slicing = 0.4, .joining = 0.1, .cores = 0.65, .bytes = 1e6}),
            1.3);
  EXPECT_GT(SlownessAmongOthers({.slicing = 0.4, .joining = 0.3, .bytes = 1e6}), 1.2);
}

TEST(Slowness, IsNotChangedByABacklogByQuestionsOrByHavingNoStreams) {
  EXPECT_EQ(SlownessAmongOthers({.slicing = 0.8, .joining = 0.1, .bytes = 2e6}), 1);
  EXPECT_EQ(SlownessAmongOthers({.slicing = 0.4, .joining = 0.1, .questions = 0.5, .bytes = 1e6}),
            1);
  EXPECT_EQ(SlownessAmongOthers({.joining = 0.1}), 1);
}

TEST(Effort, CountsLinkingWithinSecondsAndThroughAPauseOfIt) {
  EffortMeter meter;
  Nanos now = 0;
  Loop::Usage usage;
  const auto after_linking = [&](double cores, Nanos duration) {
    constexpr Nanos kBeat = 200 * kMillisecond;
    for (const Nanos end = now + duration; now < end;) {
      usage.joining += static_cast<Nanos>(cores * kBeat);
      meter.Observe(now += kBeat, usage);
    }
    return meter.effort().join() / meter.effort().seen();
  };
  EXPECT_EQ(after_linking(0, 100 * kSecond), 0);
  const double soon = after_linking(0.1, 8 * kSecond);
  const double whole = after_linking(0.1, 100 * kSecond);
  EXPECT_GT(soon, 0.75 * whole);
  EXPECT_GT(after_linking(0, 5 * kSecond), 0.75 * whole);
  EXPECT_LT(after_linking(0, 60 * kSecond), 0.1 * whole);
}

TEST(Slowness, IsOneInAnIdleCluster) {
  const auto slowness = SlownessOf(
      {{1, Measured({.slicing = 0.004, .bytes = 100})}, {2, Measured({.joining = 0.008})}});
  EXPECT_EQ(slowness, (std::map<NodeId, double>{{1, 1}, {2, 1}}));
}

TEST(Slowness, LeavesOutANodeThatHasJustStarted) {
  const auto slowness = SlownessOf({{1, Measured({.slicing = 0.3, .bytes = 100})},
                                    {2, Measured({.joining = 1}, 3 * kSecond)},
                                    {3, {}}});
  EXPECT_EQ(slowness, (std::map<NodeId, double>{{1, 1}}));
}

TEST(Starvation, BeginsWhenMostStandStillAndLastsWhileTheyAreFull) {
  pb::Effort idle, full, stalls;
  full.set_cpu_while_waiting(1);
  stalls.set_stall(kSecond);
  const auto starved = [](std::vector<const pb::Effort*> efforts, bool were) {
    return MostAreStarved(efforts, were);
  };
  EXPECT_FALSE(starved({&stalls, &full}, false));
  EXPECT_TRUE(starved({&stalls, &stalls, &idle}, false));
  EXPECT_TRUE(starved({&full, &full, &idle}, true));
  EXPECT_FALSE(starved({&stalls, &idle, &idle}, true));
}

}  // namespace
}  // namespace stitch
