#include "analysis/detect/periods.h"

#include <gmock/gmock.h>

#include <functional>
#include <random>

namespace stitch {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Result = RiseTest::Result;

const Gauge kP99 = Gauge::Latency(99);

// So many requests a window, around 2 ms. `extra` is added to the first fifth of a window's.
Timeline Make(Window windows, const std::function<Nanos(Window)>& extra, uint64_t seed = 1,
              int requests = 200) {
  std::mt19937_64 random(seed);
  std::lognormal_distribution<> latency(std::log(2e6), 0.4);
  Timeline timeline;
  for (Window window = 0; window < windows; ++window) {
    const Nanos added = extra(window);
    Outcomes& outcomes = timeline.emplace_back(WindowRange{window, window + 1}).outcomes;
    for (int i = 0; i < requests; ++i) {
      outcomes.Add(static_cast<Nanos>(latency(random)) + (5 * i < requests ? added : 0));
    }
  }
  return timeline;
}

auto During(Window begin, Window end, Nanos extra = 40 * kMillisecond) {
  return [=](Window window) { return window >= begin && window < end ? extra : 0; };
}

// Each rise's first window and end, and those of the calm before it.
using Found = std::array<Window, 4>;
std::vector<Found> Rises(const Timeline& timeline) {
  const History history(timeline, kP99);
  std::vector<Found> found;
  for (const Incident& rise : history.rises()) {
    const WindowRange windows = rise.range;
    const WindowRange calm = *history.CalmBefore(windows);
    found.push_back({windows.begin, windows.end, calm.begin, calm.end});
  }
  return found;
}

RiseTest Compare(const Timeline& timeline, Window middle) {
  return TestRise(kP99, BlocksIn(timeline, {middle, INT64_MAX}), BlocksIn(timeline, {0, middle}),
                  1);
}

TEST(History, FindsAStepWhereverItIs) {
  for (const auto [begin, end] : {WindowRange{20, 30}, {34, 40}, {4, 40}}) {
    EXPECT_THAT(Rises(Make(40, During(begin, end))), ElementsAre(Found{begin, end, 0, begin}));
  }
}

// Fills [begin, end) with requests that take `latency`, of which a `part` fail.
void Fail(Timeline& timeline, Window begin, Window end, Nanos latency, double part = 1) {
  for (Window window = begin; window < end; ++window) {
    Outcomes& outcomes = timeline[window].outcomes = {};
    for (int i = 0; i < 200; ++i)
      outcomes.Add(latency, i < 200 * part ? Fate::kError : Fate::kFine);
  }
}

TEST(History, TakesNoOutageOfQuickErrorsForTheCalm) {
  for (const Window begin : {0, 100}) {
    Timeline timeline = Make(400, During(0, 400));
    Fail(timeline, begin, 340, kMillisecond);
    EXPECT_THAT(Rises(timeline), IsEmpty()) << begin;
  }
  Timeline timeline = Make(400, [](Window at) { return (at < 340 ? 40 : 400) * kMillisecond; });
  Fail(timeline, 100, 340, kMillisecond, 0.9);
  EXPECT_THAT(Rises(timeline), ElementsAre(Found{340, 400, 0, 100}));
}

TEST(History, TakesNoOutageOfOnlyTheSlowestEndpointForTheCalm) {
  for (const Window begin : {0, 100}) {
    Timeline timeline = Make(400, [](Window at) { return (at < 340 ? 40 : 400) * kMillisecond; });
    Fail(timeline, begin, 240, kMillisecond, 0.2);
    EXPECT_THAT(Rises(timeline), ElementsAre(Found{340, 400, 240, 340})) << begin;
  }
}

TEST(History, FindsFrequentStallsAfterAShortNoisyCalm) {
  const std::vector<Nanos> ms = {33, 7,   23, 9, 19, 9,   13, 9,  10,  8,   8, 10, 6,   8, 17,
                                 13, 7,   13, 5, 7,  36,  11, 11, 7,   37,  6, 8,  123, 5, 7,
                                 5,  243, 10, 6, 5,  280, 7,  5,  453, 205, 8, 9,  444, 7, 6};
  const Timeline timeline =
      Make(std::ssize(ms), [&](Window at) { return (ms[at] - 4) * kMillisecond; });
  EXPECT_EQ(History(timeline, kP99, 8).rises().size(), 1);
}

TEST(History, FindsThemAtAnyPeriodUnlessTheCalmHadTheirLike) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 random(seed);
    std::lognormal_distribution<> noise(std::log(6e6), 1);
    const auto extra = [&](Window at) -> Nanos {
      const bool stalls = at >= 20 && (at - 20) % (2 + seed % 3) == 0;
      return stalls ? (250 + random() % 200) * kMillisecond : std::min(noise(random), 1e8);
    };
    EXPECT_EQ(History(Make(32, extra, seed, 100), kP99, 8).rises().size(), 1) << seed;
  }
}

TEST(History, FindsARiseOfErrorsThatAreSlowOrUsual) {
  Timeline timeline = Make(200, During(0, 0));
  Fail(timeline, 100, 200, 300 * kMillisecond);
  EXPECT_THAT(Rises(timeline), ElementsAre(Found{100, 200, 0, 100}));
  for (Window window = 0; window < 100; ++window)
    Fail(timeline, window, window + 1, kMillisecond, window % 3 == 0 ? 0.45 : 0.55);
  EXPECT_THAT(Rises(timeline), ElementsAre(Found{100, 200, 0, 100}));
}

TEST(History, DatesARiseOfVerySlowRequestsToTheirStart) {
  const Timeline timeline = Make(300, During(200, 300, 30 * kSecond));
  const History history(timeline, kP99);
  ASSERT_EQ(history.rises().size(), 1);
  EXPECT_NEAR(*history.rises()[0].began, 140, 3);
  EXPECT_EQ(history.CalmBefore(history.rises()[0].range)->end, history.rises()[0].began);
}

TEST(History, TakesRecurringBurstsAsOneIncident) {
  const auto extra = [](Window window) {
    return window >= 60 && window % 4 == 0 ? 40 * kMillisecond : 0;
  };
  EXPECT_THAT(Rises(Make(120, extra)), ElementsAre(Found{60, 117, 0, 60}));
}

TEST(History, KeepsAStartUpOutOfTheBaseline) {
  const auto extra = [](Window window) {
    return During(1, 3, 150 * kMillisecond)(window) + During(24, 40)(window);
  };
  EXPECT_THAT(Rises(Make(40, extra)), ElementsAre(Found{24, 40, 3, 24}));
  EXPECT_THAT(Rises(Make(40, During(1, 3))), IsEmpty());
}

TEST(History, KeepsTheFootOfARampOutOfTheBaseline) {
  const auto extra = [](Window window) {
    return std::max<Nanos>(window - 19, 0) * 200 * kMillisecond;
  };
  EXPECT_THAT(Rises(Make(40, extra)), ElementsAre(Found{20, 40, 0, 20}));
}

TEST(History, FindsHalfASecondEvenInALongHistory) {
  // It takes a minute of calm to show that bursts of 10 ms are not usual.
  for (const auto [windows, ms] :
       {std::pair<Window, int>{6, 30}, {30, 35}, {180, 10}, {2400, 10}}) {
    const Window at = windows * 2 / 3;
    EXPECT_THAT(Rises(Make(windows, During(at, at + 1, ms * kMillisecond))),
                ElementsAre(Found{at, at + 1, std::max<Window>(at - 120, 0), at}));
  }
}

TEST(History, FindsHalfASecondAfterAShortCalm) {
  EXPECT_THAT(Rises(Make(30, During(20, 21, 25 * kMillisecond))),
              ElementsAre(Found{20, 21, 0, 20}));
}

TEST(History, TellsOneIncidentFromTheNext) {
  const auto extra = [](Window window) {
    return During(50, 90, 900 * kMillisecond)(window) + During(140, 150, 10 * kMillisecond)(window);
  };
  EXPECT_THAT(Rises(Make(150, extra)), ElementsAre(Found{50, 90, 0, 50}, Found{140, 150, 90, 140}));
}

TEST(History, FollowsANewPauseThatRecursToItsLatestTime) {
  for (const Window period : {30, 80}) {
    const Timeline timeline = Make(460, [&](Window window) {
      return window >= 210 && (window - 210) % period == 0 ? 200 * kMillisecond : 0;
    });
    const History history(timeline, kP99);
    ASSERT_EQ(history.rises().size(), 1);
    const Incident& rise = history.rises()[0];
    EXPECT_THAT(rise.range, ::testing::FieldsAre(450, 451));
    EXPECT_EQ(rise.began, 210);
    EXPECT_EQ(rise.period(), period);
    EXPECT_THAT(*history.CalmBefore(rise.range), ::testing::FieldsAre(451 - period, 450));
  }
}

TEST(History, TakesAPauseThatHasAlwaysRecurredAsUsual) {
  const auto pauses = [](Window window) { return window % 30 == 15 ? 200 * kMillisecond : 0; };
  for (const Found& rise : Rises(Make(360, pauses)))
    EXPECT_EQ(rise[0], 15) << "only the first is news";
  const Timeline timeline = Make(360, pauses);
  EXPECT_THAT(History(timeline, kP99).usual_pause().value().range, ::testing::FieldsAre(345, 346));
  const auto both = [&](Window window) {
    return pauses(window) + During(340, 360, 400 * kMillisecond)(window);
  };
  EXPECT_EQ(Rises(Make(360, both)).back()[0], 340);
}

TEST(History, GoesBackPastARiseThatRunsIntoTheRange) {
  const Timeline timeline = Make(600, During(300, 600));
  EXPECT_THAT(*History(timeline, kP99).CalmBefore({480, 600}), ::testing::FieldsAre(180, 300));
}

TEST(History, LeavesAnEarlierIncidentOutOfTheBaseline) {
  const Timeline timeline = Make(240, During(20, 40));
  EXPECT_THAT(*History(timeline, kP99).CalmBefore({120, 240}), ::testing::FieldsAre(40, 120));
  EXPECT_FALSE(History(timeline, kP99).CalmBefore({0, 240}));
}

TEST(History, FindsWhenRequestsBeganToFail) {
  Timeline timeline = Make(60, During(0, 0));
  for (TimeBlock& block : timeline)
    block.outcomes.failed = block.windows.begin < 50 ? block.windows.begin % 3 : 40;
  const History history(timeline, Gauge::Of(Fate::kError));
  ASSERT_EQ(history.rises().size(), 1);
  EXPECT_THAT(history.rises()[0].range, ::testing::FieldsAre(50, 60));
}

// Calm traffic of several sorts: steady; sparse; with a burst of 1 to 16 ms in one window of ten;
// and with such bursts that last up to two seconds.
Timeline Calm(Window windows, uint64_t seed) {
  std::mt19937_64 random(seed);
  const uint64_t sort = seed % 4;
  Nanos burst = 0;
  Window until = 0;
  const auto extra = [&](Window window) {
    if (sort >= 2 && window >= until && random() % (sort == 2 ? 10 : 25) == 0) {
      burst = Nanos{1} << (20 + random() % 5);
      until = window + (sort == 2 ? 1 : 1 + static_cast<Window>(random() % 4));
    }
    return window < until ? burst : 0;
  };
  return Make(windows, extra, seed, sort == 1 ? 3 : 30);
}

// These two measure the rates that docs/design/incidents.md states.
TEST(Noise, SeldomPassesForARiseInTheLatestMinute) {
  int alarms = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    const std::vector<Found> rises = Rises(Calm(480, seed));
    alarms += !rises.empty() && rises.back()[1] > 360 ? 1 : 0;
  }
  RecordProperty("alarms", alarms);
  EXPECT_EQ(alarms, 0);
}

TEST(Noise, SeldomPassesForARiseBetweenGivenPeriods) {
  int alarms = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed)
    alarms += Compare(Calm(240, seed), 120).is_rise() ? 1 : 0;
  RecordProperty("alarms", alarms);
  EXPECT_LE(alarms, 5);
}

TEST(Noise, PassesForNoRiseEvenInAShortHistory) {
  int alarms = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) alarms += Rises(Calm(50, seed)).empty() ? 0 : 1;
  EXPECT_LE(alarms, 2);
}

TEST(Noise, HidesNoStallsBehindASpikeInTheCalm) {
  int missed = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    std::mt19937_64 random(seed);
    std::lognormal_distribution<> noise(std::log(6e6), 1.2);
    const auto extra = [&](Window at) -> Nanos {
      const bool stalls = at >= 20 && (at - 20) % (2 + seed % 3) == 0;
      return stalls ? (250 + random() % 200) * kMillisecond : std::llround(noise(random));
    };
    missed += History(Make(32, extra, seed, 100), kP99, 8).rises().empty() ? 1 : 0;
  }
  EXPECT_EQ(missed, 0);
}

TEST(Noise, TakesNoRareSlowRequestForARise) {
  int alarms = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    Timeline timeline = Make(80, During(0, 0), seed, 75);
    for (TimeBlock& block : timeline) {
      for (int slow = std::poisson_distribution<>(0.25 * (1 + seed % 6))(random); slow > 0; --slow)
        block.outcomes.Add(80 * kMillisecond);
    }
    for (const double percentile : {99.0, 99.9})
      alarms += History(timeline, Gauge::Latency(percentile)).rises().empty() ? 0 : 1;
  }
  EXPECT_LE(alarms, 3);
}

TEST(Noise, DoesNotHideRareTimeOutsAfterACalmWithNone) {
  Timeline timeline = Make(120, During(0, 0), 1, 12);
  for (size_t at = 32; at < timeline.size(); at += 5) timeline[at].outcomes.Add(kSecond);
  EXPECT_THAT(Rises(timeline), ElementsAre(Found{32, 118, 0, 32}));
}

TEST(Noise, DoesNotHideARiseBehindOneBurstInTheBaseline) {
  const auto extra = [](Window window) {
    return During(50, 51)(window) + During(120, 240, 8 * kMillisecond)(window);
  };
  EXPECT_TRUE(Compare(Make(240, extra), 120).is_rise());
}

TEST(Noise, DoesNotHideAFewShortBursts) {
  const auto extra = [](Window window) {
    return window >= 18 && window % 4 == 0 ? 45 * kMillisecond : 0;
  };
  EXPECT_TRUE(Compare(Make(30, extra), 18).is_rise());
}

TEST(Noise, SaysWhenThereIsTooLittleData) {
  EXPECT_EQ(Compare(Make(44, During(40, 44), 1, 1), 40).result, Result::kTooLittleData);
  EXPECT_EQ(Compare(Make(44, During(4, 44), 1, 1), 4).result, Result::kTooLittleData);
  EXPECT_EQ(Compare(Make(60, During(40, 60), 1, 1), 40).result, Result::kRise);
}

}  // namespace
}  // namespace stitch
