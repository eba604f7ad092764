#include "cluster/results/store/retention.h"

#include <gtest/gtest.h>

#include "base/sim/fake_disk.h"
#include "query/answers/thinning.h"

namespace stitch::results {
namespace {

constexpr uint64_t kRoomy = 1 << 30;
constexpr uint64_t kEra = 7;
constexpr Nanos kHour = 3600 * kSecond;

class RetentionTest : public ::testing::Test {
 protected:
  // A window an hour, each in files of its own.
  RetentionTest() {
    for (Window window = 0; window < 100; ++window) {
      Store({kEra, 0, Category::kResidue}, window, 1);
      Store({kEra, 0, Category::kKept}, window, 1000);
      Store({kEra, 0, Category::kGraphs}, window, 10'000);
      Extend(catalogs_.sealed, StretchOf(kEra, 1, {window, window + 1}));
      catalogs_.sealed.set_version(window + 1);
    }
    catalogs_.sealed.set_release(kClusterFormat);
  }

  void Store(const Series& series, Window window, size_t bytes) {
    const Block block{series,
                      {window, window + 1},
                      window * kHour,
                      {{window, Field::kHead, Bytes(std::string(bytes, 'x'))}}};
    store_.Append({&block, 1}, window + 1);
  }
  void Retain(uint64_t limit) {
    const Cutoffs cutoffs{100 * kHour - options_.keep_graphs,
                          100 * kHour - options_.keep_summaries};
    Expire(catalogs_.sealed, WantedFloors(store_.Segments(), catalogs_, limit, options_, cutoffs));
    Sweep(store_, catalogs_, limit);
  }
  Window FirstHeld(const Series& series) {
    const WindowSet held = store_.Held()[series];
    return held.empty() ? -1 : held.begin()->lower();
  }

  sim::Scheduler scheduler_{1};
  sim::FakeDisk disk_{scheduler_};
  BlockStore store_{disk_, 1, 1};
  Catalogs catalogs_;
  NodeOptions options_;
};

TEST_F(RetentionTest, EachCategoryHasItsAgeAndTheLastResidueStays) {
  options_.keep_summaries = 50 * kHour;
  Retain(kRoomy);
  EXPECT_EQ(FirstHeld({kEra, 0, Category::kGraphs}), 94);
  EXPECT_EQ(FirstHeld({kEra, 0, Category::kKept}), 50);
  EXPECT_EQ(FirstHeld({kEra, 0, Category::kResidue}), 99);
}

TEST_F(RetentionTest, GraphsGiveWayToSummariesWhenSpaceIsShort) {
  options_.keep_graphs = 1000 * kHour;
  Retain(400'000);
  EXPECT_LT(disk_.UsedBytes(), 400'000);
  EXPECT_EQ(FirstHeld({kEra, 0, Category::kKept}), 0);
  EXPECT_GT(FirstHeld({kEra, 0, Category::kGraphs}), 70);
  Retain(50'000);
  EXPECT_LT(disk_.UsedBytes(), 50'000);
  EXPECT_EQ(FirstHeld({kEra, 0, Category::kKept}), catalogs_.sealed.floors().kept());
}

// A window's graphs take 10.1 kB, and the rest 1.1 kB.
TEST_F(RetentionTest, TheForecastFollowsTheRoomAndTheAges) {
  options_.keep_graphs = StartOf(1000);
  options_.keep_summaries = StartOf(10'000);
  const auto windows = [&](uint64_t limit) {
    const Forecast forecast = ForecastOf(store_.Segments(), catalogs_, limit, options_);
    return std::pair(WindowOf(forecast.graphs), WindowOf(forecast.summaries));
  };
  EXPECT_EQ(windows(kRoomy), std::pair(Window{1000}, Window{10'000}));
  EXPECT_NEAR(windows(1'000'000).first, 30, 1);
  EXPECT_NEAR(windows(1'000'000).second, 400, 10);
  // Summaries get the room that graphs do not need.
  options_.keep_graphs = StartOf(1);
  EXPECT_NEAR(windows(1'000'000).second, 660, 15);
}

TEST_F(RetentionTest, NothingFinalGoesBeforeASealRaisesTheFloor) {
  Sweep(store_, catalogs_, 1);
  EXPECT_EQ(FirstHeld({kEra, 0, Category::kGraphs}), 0);
}

TEST_F(RetentionTest, AnAttemptStaysUntilItsSealNumberIsTakenByAnother) {
  const Series attempt{kEra + 1};
  Store(attempt, 100, 1);
  Sweep(store_, catalogs_, kRoomy);
  EXPECT_EQ(FirstHeld(attempt), 100);
  catalogs_.sealed.set_version(101);
  Sweep(store_, catalogs_, kRoomy);
  EXPECT_EQ(FirstHeld(attempt), -1);
}

TEST_F(RetentionTest, UnsealedStepsStayOnlyWhileTheSealNamesTheirDriver) {
  const Series dropped{9, 0, Category::kGraphs};
  const Series running{10, 0, Category::kGraphs};
  for (Window window = 100; window < 110; ++window) {
    Store(dropped, window, 100);
    Store(running, window, 100);
  }
  catalogs_.sealed.set_version(200);
  Extend(catalogs_.sealed, StretchOf(running.era, 1, {100, 104}));
  *catalogs_.sealed.add_running() = StretchOf(running.era, 1, {104, 0}).era();
  Sweep(store_, catalogs_, kRoomy);
  EXPECT_EQ(FirstHeld(dropped), -1);
  EXPECT_EQ(store_.Held()[running], WindowSet(Interval(100, 110)));
  catalogs_.sealed.clear_running();
  Sweep(store_, catalogs_, kRoomy);
  EXPECT_EQ(store_.Held()[running], WindowSet(Interval(100, 104)));
}

TEST_F(RetentionTest, PreviewsGoWithTheSealAndForRoomTheirGraphsFirst) {
  const Series shown{9, 0, Category::kKept, true};
  const Series graphs = shown.On(Category::kGraphs);
  const Series unsealed{10, 0, Category::kGraphs};
  for (Window window = 98; window < 120; ++window) {
    Store(shown, window, 100);
    Store(graphs, window, 10'000);
    if (window >= 100) Store(unsealed, window, 100);
  }
  *catalogs_.sealed.add_running() = StretchOf(10, 1, {100, 0}).era();
  Sweep(store_, catalogs_, kRoomy);
  EXPECT_EQ(FirstHeld(graphs), 100);
  Sweep(store_, catalogs_, 400'000);
  EXPECT_EQ(FirstHeld(shown), 100);
  EXPECT_GT(FirstHeld(graphs), 105);
  Sweep(store_, catalogs_, 16'000);
  EXPECT_GT(FirstHeld(shown), 105);
  EXPECT_EQ(FirstHeld(unsealed), 100);
}

TEST_F(RetentionTest, NoGraphGoesForWhatIsOnlyShown) {
  constexpr uint64_t kLimit = 1'000'000;
  options_.keep_graphs = 100 * kHour;
  Retain(kLimit);
  const Window first = FirstHeld({kEra, 0, Category::kGraphs});
  ASSERT_GT(first, 0);
  Store({kEra, 0, Category::kKept, true}, 100, kLimit / 9);
  Retain(kLimit);
  EXPECT_EQ(FirstHeld({kEra, 0, Category::kGraphs}), first);
}

TEST_F(RetentionTest, ResultsAreThinnedForTheirAge) {
  const auto thinning = [&](uint64_t limit, Nanos age) {
    return WantedThinning(store_.Segments(), catalogs_, limit, options_,
                          {.thin = 100 * kHour - age});
  };
  EXPECT_EQ(thinning(kRoomy, 24 * kHour).before, 76);
  EXPECT_EQ(thinning(kRoomy, 24 * kHour).written, 75 * kHour);
  EXPECT_EQ(thinning(kRoomy, 200 * kHour).before, 0);
}

// A stitcher's files as results come. The thinner is played here: it takes one part of what is due
// some windows later, and leaves a twentieth.
struct Filling {
  static constexpr uint64_t kKept = 1000;
  static constexpr Window kStep = 8;

  // `fit` windows fit into the kept results' least share.
  static uint64_t LimitFor(uint64_t fit) { return fit * kKept * 100 / 45; }

  explicit Filling(uint64_t graphs) : graphs(graphs) { sealed.set_release(kClusterFormat); }

  void Step(uint64_t limit) {
    end += kStep;
    const WindowRange step{end - kStep, end};
    segments.push_back(
        {.series = {kEra, 0, Category::kKept}, .windows = step, .bytes = kStep * kKept});
    segments.push_back(
        {.series = {kEra, 0, Category::kGraphs}, .windows = step, .bytes = kStep * graphs});
    Extend(sealed, StretchOf(kEra, 1, step));
    wire::Floors floors = WantedFloors(segments, catalogs, limit, {}, {}, reprieve.bytes());
    floors.set_thin(WantedThinning(segments, catalogs, limit, {}, {}).before);
    reprieve.Observe(KeptBytes(segments, catalogs), sealed, StartOf(end));
    Expire(sealed, floors);
    WindowRange due = DueForThinning(sealed);
    due.end = RoundDown(std::min(due.end, due.begin + kThinnedAtOnce), kThinnedAtOnce);
    if (Empty(due) || end % (10 * kStep) != 0 || stuck) return;
    const uint64_t era = kEra + end;
    ASSERT_TRUE(Replace(sealed, {StretchOf(era, 1, due).era(), 1}));
    segments.push_back(
        {.series = {era}, .windows = due, .bytes = (due.end - due.begin) * kKept / 20});
  }

  uint64_t graphs;
  Catalogs catalogs;
  wire::Catalog& sealed = catalogs.sealed;
  std::vector<SegmentInfo> segments;
  Reprieve reprieve;
  Window end = 0;
  bool stuck = false;  // The thinner.
};

TEST(Thinning, ComesBeforeDeletingWhateverTheSizeOfGraphsAndWhateverWasUpgraded) {
  for (const uint64_t graphs : {10, 300, 1000, 20'000}) {
    for (const uint64_t fit : {800, 1300, 3000}) {
      const uint64_t limit = Filling::LimitFor(fit);
      for (const Window upgrade_every : {100'000, 704}) {
        for (Filling disk(graphs); std::cmp_less(disk.end + Filling::kStep, 3 * fit);) {
          if (disk.end % upgrade_every == 0) disk.sealed.mutable_seam()->set_own_from(disk.end);
          disk.Step(limit);
          ASSERT_EQ(disk.sealed.floors().kept(), 0) << graphs << " " << fit << " " << disk.end;
          ASSERT_LE(FinalBytes(disk.segments, disk.catalogs), limit / 100 * 85);
        }
      }
    }
  }
}

TEST(Thinning, GetsItsTurnOnADiskThatWasMadeSmallerUnlessItIsStuck) {
  for (const bool stuck : {false, true}) {
    Filling disk(20'000);
    while (disk.end < 3600) disk.Step(Filling::LimitFor(6000));
    disk.reprieve = {};
    disk.stuck = stuck;
    while (disk.end < 4400) disk.Step(Filling::LimitFor(1300));
    EXPECT_EQ(disk.sealed.floors().kept() > 0, stuck);
    EXPECT_LE(FinalBytes(disk.segments, disk.catalogs), Filling::LimitFor(1300) / 100 * 85);
  }
}

// A date of 0 would have the thinned results expire at once.
TEST(Thinning, DatesResultsThatANewStitcherDoesNotHold) {
  Catalogs catalogs;
  catalogs.sealed.set_release(kClusterFormat);
  Extend(catalogs.sealed, StretchOf(kEra, 1, {0, 1000}));
  std::vector<SegmentInfo> segments;
  for (Window window = 900; window < 1000; ++window) {
    SegmentInfo& info = segments.emplace_back();
    info = {.series = {kEra, 0, Category::kKept}, .windows = {window, window + 1}, .bytes = 1000};
    info.written = kHour;
  }
  const Thinning thinning = WantedThinning(segments, catalogs, 100'000, {}, {});
  ASSERT_EQ(thinning.before, kThinnedAtOnce);
  EXPECT_EQ(thinning.written, kHour);
}

TEST_F(RetentionTest, OnlyResultsWithoutGraphsAreReplacedAndOnlyOnce) {
  wire::Catalog& sealed = catalogs_.sealed;
  sealed.set_release(kClusterFormat);
  wire::Floors floors;
  floors.set_graphs(60);
  floors.set_thin(80);
  Expire(sealed, floors);
  const auto replace = [&](uint64_t era, WindowRange windows, uint64_t last_seal = 101) {
    return Replace(sealed, {StretchOf(era, 1, windows).era(), last_seal});
  };
  EXPECT_FALSE(replace(8, {20, 61}));
  EXPECT_FALSE(replace(8, {20, 40}, 100));
  EXPECT_TRUE(replace(8, {20, 40}));
  EXPECT_FALSE(replace(9, {20, 50}));
  EXPECT_TRUE(replace(8, {40, 60}));
  sealed = ParseCatalog(SerializeCatalog(sealed));
  EXPECT_EQ(sealed.eras_size(), 3);
  Sweep(store_, catalogs_, kRoomy);
  EXPECT_EQ(store_.Held()[Series{kEra}], WindowSet(Interval(0, 20)) + Interval(60, 100));
}

TEST_F(RetentionTest, TheForecastCountsOnThinningOnceItHasBegun) {
  const auto lasts = [&] { return ForecastOf(store_.Segments(), catalogs_, kRoomy, options_); };
  const Nanos before = lasts().summaries;
  wire::Catalog& sealed = catalogs_.sealed;
  sealed.set_release(kClusterFormat);
  sealed.mutable_floors()->set_graphs(60);
  sealed.mutable_floors()->set_thin(60);
  ASSERT_TRUE(Replace(sealed, {StretchOf(8, 1, {0, 60}).era(), 101}));
  EXPECT_EQ(lasts().summaries, options_.keep_summaries) << "it holds none that is thinned";
  const Block thin{{8}, {0, 60}, 0, {{0, Field::kHead, Bytes(std::string(6000, 'x'))}}};
  store_.Append({&thin, 1}, 1);
  EXPECT_GT(lasts().summaries, 4 * before);
  EXPECT_LT(lasts().summaries, 8 * before);
}

TEST(Allowance, FitsASmallFileSystemButIgnoresAPassingShortage) {
  constexpr uint64_t kGiB = 1 << 30;
  Allowance allowance(12 * kGiB);
  allowance.Observe(0, 10 * kGiB, 0);
  EXPECT_EQ(allowance.limit(), 6 * kGiB);
  Nanos now = 0;
  for (; now < 100 * kSecond; now += kSecond) allowance.Observe(5 * kGiB, 0, now);
  EXPECT_EQ(allowance.limit(), 6 * kGiB);
  for (; now < 300 * kSecond; now += kSecond) allowance.Observe(5 * kGiB, 0, now);
  EXPECT_EQ(allowance.limit(), 3 * kGiB);
  allowance.Observe(kGiB, 100 * kGiB, now);
  EXPECT_EQ(allowance.limit(), 12 * kGiB);
}

TEST(Allowance, ALastingShortageTakesNoRoomFromFinalResultsUntilTheyMustYield) {
  constexpr uint64_t kGiB = 1 << 30;
  Allowance allowance(12 * kGiB);
  allowance.Observe(0, 100 * kGiB, 0);
  allowance.Observe(3 * kGiB, 97 * kGiB, 0, 3 * kGiB);
  for (Nanos now = 0; now < 600 * kSecond; now += kSecond)
    allowance.Observe(3 * kGiB, 0, now, 3 * kGiB);
  EXPECT_EQ(allowance.limit(), 5 * kGiB);
  EXPECT_TRUE(allowance.Outgrown());
  allowance.Yield();
  EXPECT_LT(allowance.limit(), 2 * kGiB);
}

TEST(Allowance, AShortageAtTheStartTakesTimeToCountToo) {
  constexpr uint64_t kGiB = 1 << 30;
  Allowance allowance(12 * kGiB);
  Nanos now = 0;
  for (; now < 100 * kSecond; now += kSecond) allowance.Observe(3 * kGiB, 0, now);
  EXPECT_NEAR(allowance.limit(), 4 * kGiB, 10);
  for (; now < 300 * kSecond; now += kSecond) allowance.Observe(3 * kGiB, 0, now);
  EXPECT_LT(allowance.limit(), 2 * kGiB);
}

}  // namespace
}  // namespace stitch::results
