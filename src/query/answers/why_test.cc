#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

TEST(ThinnedWhy, CountsThePeriodsThatWereAskedFor) {
  struct Thinned : FakeResults {
    void Widen(std::span<WindowRange> ranges) override {
      const WindowRange first = Workload::Windows(0, 20);
      for (WindowRange& range : ranges) {
        if (range.end <= extent.thinned.end)
          range = range.begin < first.end ? first : Workload::Windows(20, 40);
      }
    }
  };
  for (const double from : {10, 25}) {
    Thinned results;
    results.Add(Calls({1, "GET /"}, 50), 0, 22);
    results.Add(Calls({1, "GET /"}, 80, 30 * kMillisecond), 22, 35);
    results.Add(Calls({1, "GET /"}, 50, 60 * kMillisecond), 35, 40);
    const auto why = [&] {
      return results.Why({{"range", Between(from, from + 5)}, {"baseline", Between(5, 10)}});
    };
    const Json before = why();
    results.extent.thinned = results.extent.windows;
    const Json after = why();
    for (const char* key : {"state", "range", "baseline", "rise_ns", "endpoints"})
      EXPECT_EQ(after[key], before[key]) << key;
    EXPECT_THAT(after["note"], ::testing::HasSubstr("blame has expired"));
  }
}

TEST(ThinnedWhy, KeepsItsCausesOrGivesNone) {
  struct Thinned : FakeResults {
    void Widen(std::span<WindowRange> ranges) override {
      for (WindowRange& range : ranges) {
        if (Length(Common(range, extent.thinned)) > 0) range = extent.thinned;
      }
    }
  } results;
  results.Add(Calls({1, "GET /"}, 50), 0, 20);
  results.Add(Calls({1, "GET /"}, 50, 30 * kMillisecond), 20, 30);
  results.Add(Calls({1, "GET /"}, 50, 90 * kMillisecond), 30, 40);
  const auto causes = [&] {
    return results.Why({{"range", Between(22, 28)}, {"baseline", Between(5, 10)}})["causes"];
  };
  const Json before = causes();
  results.extent.thinned = Workload::Windows(20, 40);
  const Json after = causes();
  EXPECT_TRUE(after.empty() || after == before);
}

TEST(Why, GivesTheClientsOwnRateWhereverARangeCutsRepeatedStalls) {
  for (const double rate : {30, 240}) {
    const Workload stalls{.workers = 10'000, .rate = rate, .trouble = [](Nanos now, Request& one) {
                            Workload::Spend(one, 2,
                                            {5 * kSecond - now % (5 * kSecond), Kind::kLock, 0});
                          }};
    FakeResults results;
    results.Add({.rate = 30}, 0, 20).Add(stalls, 20, 50);
    for (const double from : {21, 24, 25, 27, 30, 33}) {
      const Json why =
          results.Why({{"range", Between(from, from + 5)}, {"baseline", Between(1, 19)}});
      EXPECT_NEAR(why["range"]["per_second"].get<double>(), rate, rate / 4) << from;
      EXPECT_EQ(why["change"], rate > 30 ? "load" : "slower") << from;
    }
  }
}

TEST(Why, IsFinalAboutAnEmptyRangeOnlyOnceItStaysTheSame) {
  for (const double end : {-70, -3, 0, 2}) {
    FakeResults results;
    std::optional<Json> settled;
    const auto ask = [&] {
      const Question question{"why", {{"range", Between(end - 5, end)}}};
      const Json why =
          Json::parse(AnswerWhy(results, question, StartOf(results.extent.windows.end)).lines);
      if (!settled && why["final"]) settled = why;
      EXPECT_EQ(why, settled.value_or(why)) << end;
    };
    const Window first = Workload::Windows(0, 1).begin;
    results.extent.windows = {first, first};
    results.extent.final_before = first;
    ask();
    for (int now = 0; now < 80; now += 4) {
      results.Add(Calls({1, "GET /"}, 20), now, now + 4);
      ask();
    }
    EXPECT_TRUE(settled) << end;
  }
}

TEST(WhyOfARange, IsNotFinalBeforeTheRangeHasEnded) {
  FakeResults results;
  results.Add(Calls({1, "GET /"}, 50), 0, 30)
      .Add(Calls({1, "GET /"}, 50, 300 * kMillisecond), 30, 38)
      .Add(Calls({1, "GET /"}, 50), 38, 60);
  for (const double end : {55, 90}) {
    const Json why = results.Why({{"range", Between(25, end)}});
    EXPECT_EQ(why["state"], "rise");
    EXPECT_EQ(why["final"], end == 55);
  }
}

TEST(AGapInTraffic, IsNoOutageIfItsEventsWereDropped) {
  struct Lossy : FakeResults {
    std::vector<WindowInfo> Windows(WindowRange range,
                                    const EntryLatencies::Wanted& wanted = {}) override {
      std::vector<WindowInfo> infos = FakeResults::Windows(range, wanted);
      for (const double second : drops) {
        const Window window = Workload::Windows(0, second).end;
        if (!Meet(range, {window, window + 1})) continue;
        auto at = std::ranges::lower_bound(infos, window, {}, &WindowInfo::window);
        if (at == infos.end() || at->window != window) at = infos.insert(at, {window, true});
        at->head.ledger.lost[static_cast<size_t>(Loss::kSpoolFull)] += events;
      }
      return infos;
    }

    std::vector<double> drops;
    uint64_t events = 0;
  };
  const auto is_listed = [](std::vector<double> drops, uint64_t events) {
    Lossy results;
    std::tie(results.drops, results.events) = std::pair(drops, events);
    results.Add(Calls({1, "GET /"}, 50), 0, 60).Add(Calls({1, "GET /"}, 50), 80, 100);
    return !AnswerIncidents(results, {"incidents"}, 0).lines.empty();
  };
  EXPECT_TRUE(is_listed({}, 0));
  EXPECT_FALSE(is_listed({70}, 30'000));
  EXPECT_TRUE(is_listed({70}, 100)) << "too few to be its requests";
  EXPECT_TRUE(is_listed({50, 70}, 30'000)) << "some host loses as many all the time";
}

}  // namespace
}  // namespace stitch::testing
