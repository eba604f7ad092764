#include "analysis/explain/periods.h"

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "analysis/explain/noise.h"

namespace stitch {
namespace {

// 200 requests a window, around 2 ms. `extra` is added to the first fifth of a window's.
Timeline Make(Window windows, const std::function<Nanos(Window)>& extra, uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::lognormal_distribution<> latency(std::log(2e6), 0.4);
  Timeline timeline;
  for (Window window = 0; window < windows; ++window) {
    const Nanos added = extra(window);
    for (int i = 0; i < 200; ++i)
      timeline[window].Add(static_cast<Nanos>(latency(random)) + (i < 40 ? added : 0));
  }
  return timeline;
}

auto During(Window begin, Window end, Nanos extra = 40 * kMillisecond) {
  return [=](Window window) { return window >= begin && window < end ? extra : 0; };
}

auto Is(Window begin, Window end) { return ::testing::FieldsAre(begin, end); }

TEST(FindRise, FindsAStepWhereverItIs) {
  for (const auto [begin, end] : {WindowRange{20, 30}, {34, 40}, {4, 40}}) {
    const auto rise = FindRise(Make(40, During(begin, end)), 0, 99);
    ASSERT_TRUE(rise) << begin;
    EXPECT_THAT(rise->range, Is(begin, end));
    EXPECT_THAT(rise->baseline, Is(0, begin));
  }
}

TEST(FindRise, TakesRecurringBurstsAsOneIncident) {
  const auto rise = FindRise(
      Make(120,
           [](Window window) { return window >= 60 && window % 4 == 0 ? 40 * kMillisecond : 0; }),
      0, 99);
  ASSERT_TRUE(rise);
  EXPECT_THAT(rise->range, Is(60, 117));
}

TEST(FindRise, KeepsAStartUpOutOfTheBaseline) {
  const auto rise =
      FindRise(Make(40,
                    [](Window window) {
                      return During(1, 3, 150 * kMillisecond)(window) + During(24, 40)(window);
                    }),
               0, 99);
  ASSERT_TRUE(rise);
  EXPECT_THAT(rise->range, Is(24, 40));
  EXPECT_THAT(rise->baseline, Is(3, 24));
}

TEST(FindRise, KeepsTheFootOfARampOutOfTheBaseline) {
  const auto rise = FindRise(
      Make(40, [](Window window) { return std::max<Nanos>(window - 19, 0) * 200 * kMillisecond; }),
      0, 99);
  ASSERT_TRUE(rise);
  EXPECT_THAT(rise->baseline, Is(0, 20));
}

TEST(FindRise, IgnoresOneHiccupButNotOneStall) {
  EXPECT_FALSE(FindRise(Make(40, During(20, 22, 30 * kMillisecond)), 0, 99));
  EXPECT_TRUE(FindRise(Make(40, During(20, 21, 500 * kMillisecond)), 0, 99));
}

// One window in ten has a burst of 1 to 16 ms.
Timeline Bursty(Window windows, uint64_t seed) {
  std::mt19937_64 random(seed);
  return Make(
      windows, [&](Window) { return random() % 10 == 0 ? Nanos{1} << (20 + random() % 5) : 0; },
      seed);
}

TEST(FindRise, FindsNoneInSteadyBurstyNoise) {
  int found = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) found += FindRise(Bursty(120, seed), 0, 99) ? 1 : 0;
  EXPECT_LE(found, 2);
}

TEST(FindRises, FindsHalfASecondEvenInALongHistory) {
  for (const Window windows : {6, 2400}) {
    const Window at = windows * 2 / 3;
    const auto rises = FindRises(Make(windows, During(at, at + 1, 10 * kMillisecond)), 0, 99);
    ASSERT_EQ(rises.size(), 1) << windows;
    EXPECT_THAT(rises[0].range, Is(at, at + 1));
    EXPECT_THAT(rises[0].baseline, Is(std::max<Window>(at - 120, 0), at));
  }
}

TEST(FindRises, TakesAStartUpForNoRise) {
  EXPECT_THAT(FindRises(Make(40, During(1, 3)), 0, 99), ::testing::IsEmpty());
}

TEST(FindRises, PutsALongerRiseBeforeAnOlderAndHigherOne) {
  const auto extra = [](Window window) {
    return During(10, 11, 900 * kMillisecond)(window) + During(50, 54, 30 * kMillisecond)(window);
  };
  const auto rises = FindRises(Make(60, extra), 0, 99);
  ASSERT_EQ(rises.size(), 2);
  EXPECT_THAT(rises[0].range, Is(50, 54));
  EXPECT_THAT(rises[0].baseline, Is(11, 50));
  EXPECT_THAT(rises[1].range, Is(10, 11));
  EXPECT_EQ(FindRises(Make(60, extra), 20, 99).size(), 1);
}

TEST(FindRises, FindsFewInSteadyBurstyNoise) {
  int found = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) found += !FindRises(Bursty(120, seed), 0, 99).empty();
  EXPECT_LE(found, 10) << "in some minutes one or two bursts do tower over the rest";
}

TEST(TestRise, FindsNoneBetweenTwoMinutesOfBurstyNoise) {
  int found = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const Timeline timeline = Bursty(240, seed);
    const WindowRange calm = *CalmBefore(timeline, {120, 240}, 99);
    const Series range{.blocks = {timeline.find(120), timeline.end()}};
    const Series baseline{.blocks = {timeline.find(calm.begin), timeline.find(calm.end)}};
    found += TestRise(range, baseline, 99, false).beyond_noise ? 1 : 0;
  }
  EXPECT_LE(found, 2);
}

TEST(CalmBefore, GoesBackPastARiseThatRunsIntoTheRange) {
  EXPECT_THAT(*CalmBefore(Make(600, During(300, 600)), {480, 600}, 99), Is(180, 300));
}

TEST(CalmBefore, LeavesOutAnEarlierIncident) {
  EXPECT_THAT(*CalmBefore(Make(240, During(20, 40)), {120, 240}, 99), Is(40, 120));
  EXPECT_FALSE(CalmBefore(Make(240, During(20, 40)), {0, 240}, 99));
}

TEST(TestRise, IsNotBlindedByOneBurstInTheBaseline) {
  const Series baseline{.blocks = Make(120, During(50, 51))};
  const Series range{.blocks = Make(120, During(0, 120, 8 * kMillisecond))};
  EXPECT_TRUE(TestRise(range, baseline, 99, false).beyond_noise);
}

}  // namespace
}  // namespace stitch
