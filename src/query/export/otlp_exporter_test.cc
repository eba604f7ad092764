#include "query/export/otlp_exporter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>
#include <set>

#include "base/runtime/meta_keys.h"
#include "base/runtime/meta_table.h"
#include "query/answers/results.h"
#include "query/answers/typed_range.h"
#include "query/answers/words.h"
#include "query/export/places.h"
#include "trace/event/window.h"

namespace stitch {
namespace {

constexpr Nanos kBegin = 1'800'000'000 * kSecond;
constexpr Nanos kEnd = kBegin + 60 * kSecond;

// A minute with no request in it, so that no receiver is called.
struct Export : ::testing::Test, Answerer {
  Page Ask(const Question& question) override {
    Page page = Answer(question);
    page.cluster = cluster_id;
    return page;
  }

  Page Answer(const Question& question) {
    if (question.name == "extent") {
      return {fmt::format(R"({{"from_ns":{0},"to_ns":{1},"newest_ns":{1},"stored_before_ns":{2},)"
                          R"("sampled_from_ns":{6},"live":{4},"draining":{5},"note":{3}}})",
                          kBegin, newest, stored_before, note, live, draining,
                          std::min(sampled_from, newest))};
    }
    if (question.name == "status") {
      return {fmt::format(R"({{"now_ns":{},"results_lost":true,"nodes":[{{"live":{}}}],)"
                          R"("cluster_id":"{}"}})",
                          kEnd, all_live, cluster_id)};
    }
    if (question.name == "windows") return {windows};
    if (question.name == "place") {
      const auto store = [this](const auto& transaction) {
        return etcd_away ? std::nullopt : std::optional(etcd[cluster_id].Apply(transaction));
      };
      return Places(*this, store, [this] { return newest; }).Ask(question);
    }
    lists.push_back(question);
    return answer();
  }

  ExportCounts Run(bool follow, const Pause& pause) {
    return ExportOtlp(*this, {"", {{"range", "1m"}}}, {}, {.follow = follow}, pause);
  }

  Nanos newest = kEnd;
  Nanos stored_before = kEnd;
  Nanos sampled_from = INT64_MAX;
  std::string note = "null";
  std::string windows;
  bool live = true;
  bool draining = false;
  bool all_live = true;
  int cluster_id = 1;
  std::map<int, MetaTable> etcd;
  bool etcd_away = false;
  std::function<Page()> answer = [] { return Page(); };
  std::vector<Question> lists;
  const Pause never = [](Nanos) { return false; };
};

TEST_F(Export, IsNotWholeIfRequestsExpire) {
  EXPECT_TRUE(Run(false, never).whole);
  answer = [] { return Page{.missing = "some expired"}; };
  EXPECT_FALSE(Run(false, never).whole);
}

TEST_F(Export, IsNotWholeIfAPartOfItsRangeHasExpired) {
  answer = [] { return Page{.note = "All but the slow ones have expired."}; };
  EXPECT_FALSE(Run(false, never).whole);
  EXPECT_TRUE(ExportOtlp(*this, {}, {}, {.patience = kSecond}, never).whole) << "all that is kept";
  answer = [] { return Page(); };
  note = R"("Results from before then have expired.")";
  EXPECT_FALSE(Run(false, never).whole);
}

TEST_F(Export, IsNotWholeIfARestoreHasTakenAPartOfItsRange) {
  answer = [] { return Page{.note = std::string(kLostInARestore)}; };
  EXPECT_FALSE(Run(false, never).whole);
}

TEST_F(Export, WaitsALittleForTheSealAndIsNotWholeWithoutIt) {
  stored_before = kEnd - kSecond;
  EXPECT_FALSE(Run(false, never).whole);
  EXPECT_FALSE(Run(false, [](Nanos) { return true; }).whole) << "it was stopped";
  const auto seal = [&](Nanos) {
    stored_before = kEnd;
    return false;
  };
  EXPECT_TRUE(Run(false, seal).whole);
}

TEST_F(Export, IsNotWholeIfTheEndOfItsRangeHasNoResultsYet) {
  newest = stored_before = kEnd - 5 * kSecond;
  EXPECT_FALSE(Run(false, never).whole);
}

TEST_F(Export, IsNotWholeIfItsRangeHasYetToEnd) {
  const std::string range = RangeText({WindowOf(kBegin), WindowOf(kEnd + 60 * kSecond)});
  EXPECT_FALSE(ExportOtlp(*this, {"", {{"range", range}}}, {}, {.patience = kSecond}, never).whole);
}

TEST_F(Export, AFollowerIsNotWholeIfRequestsExpireBeforeItAsks) {
  answer = [] { return Page{.note = "All but the slow ones have expired."}; };
  for (const int rounds : {1, 2}) {
    etcd.clear();
    int pauses = 0;
    const auto go_on = [&](Nanos) {
      newest = stored_before += kSecond;
      return ++pauses == rounds;
    };
    EXPECT_EQ(Run(true, go_on).whole, rounds == 1) << "only its first range was old at its start";
  }
}

TEST_F(Export, AFollowerGoesPastResultsThatAreLostButWaitsForAStitcherThatIsDown) {
  const WindowRange all{WindowOf(kBegin), WindowOf(kEnd)};
  const WindowRange lost{all.begin + 10, all.begin + 14};
  std::vector<std::string> sent;
  answer = [&] {
    const std::string& text = lists.back().parameters["range"];
    const WindowRange asked = ParseRange("range", text, kEnd, all);
    if (asked.begin < lost.end && lost.begin < asked.end) throw ResultsUnknown(lost, "unknown");
    sent.push_back(text);
    return Page();
  };
  const auto briefly = [pauses = 0](Nanos) mutable { return ++pauses == 3; };
  all_live = false;
  EXPECT_TRUE(Run(true, briefly).whole);
  EXPECT_TRUE(sent.empty());
  all_live = true;
  EXPECT_FALSE(Run(true, briefly).whole);
  EXPECT_EQ(sent,
            (std::vector{RangeText({all.begin, lost.begin}), RangeText({lost.end, all.end})}));
}

TEST_F(Export, AFollowerAsksAgainForARangeThatAStitcherLacked) {
  answer = [&] { return lists.size() == 1 ? throw Error("behind") : Page(); };
  int pauses = 0;
  Run(true, [&](Nanos) { return ++pauses == 3; });
  ASSERT_EQ(lists.size(), 2);
  EXPECT_EQ(lists[0].parameters, lists[1].parameters);
  EXPECT_EQ(lists[0].parameters["stored"], "true");
}

TEST_F(Export, AProvisionalFollowerReadsAWindowWhenItIsNewChangedOrStored) {
  stored_before = kEnd - kWindowLength;
  std::vector<size_t> read;
  const auto go_on = [&](Nanos) {
    read.push_back(lists.size());
    windows =
        fmt::format(R"({{"start_ns":{},"digest":"{}"}})", kEnd - kWindowLength, read.size() / 3) +
        "\n";
    if (read.size() == 5) stored_before = kEnd;
    return read.size() == 7;
  };
  ExportOtlp(*this, {}, {}, {.follow = true, .provisional = true}, go_on);
  ASSERT_EQ(read, (std::vector<size_t>{0, 1, 1, 2, 2, 3, 3}));
  EXPECT_FALSE(lists[1].parameters.contains("stored"));
  EXPECT_TRUE(lists[2].parameters.contains("stored"));
}

TEST_F(Export, AProvisionalRangeWaitsForNoSeal) {
  stored_before = kBegin;
  EXPECT_TRUE(ExportOtlp(*this, {"", {{"range", "1m"}}}, {}, {.provisional = true}, never).whole);
  EXPECT_EQ(lists.at(0).parameters["range"], RangeText({WindowOf(kBegin), WindowOf(kEnd)}));
}

TEST_F(Export, AProvisionalRangeTakesNoSampleForAllOfItsRequests) {
  const auto run = [&](const Pause& pause) {
    lists.clear();
    return ExportOtlp(*this, {"", {{"range", "1m"}}}, {}, {.provisional = true}, pause).whole;
  };
  stored_before = kBegin;
  sampled_from = kEnd - 5 * kSecond;
  EXPECT_FALSE(run(never));
  EXPECT_EQ(lists.at(0).parameters["range"], RangeText({WindowOf(kBegin), WindowOf(sampled_from)}));
  EXPECT_TRUE(run([&](Nanos) {
    stored_before = sampled_from = kEnd;
    return false;
  }));
  EXPECT_EQ(lists.at(0).parameters["range"], RangeText({WindowOf(kBegin), WindowOf(kEnd)}));
}

TEST_F(Export, WaitsForTheRestOfItsRangeAfterTheLastStreamHasEnded) {
  std::tie(live, draining) = std::pair(false, true);
  newest = stored_before = kEnd - 5 * kSecond;
  EXPECT_FALSE(Run(false, never).whole);
  const auto drain = [&](Nanos) {
    newest = stored_before = kEnd - kSecond;
    return draining = false;
  };
  EXPECT_TRUE(Run(false, drain).whole);
  EXPECT_EQ(lists.back().parameters["range"], RangeText({WindowOf(kBegin), WindowOf(newest)}));
}

TEST_F(Export, FollowersThatAreStoppedAtRandomSendEveryWindowBetweenThem) {
  const std::filesystem::path places = ::testing::TempDir() + fmt::format("places-{}", getpid());
  std::mt19937 random(1);
  std::set<Window> sent;
  answer = [&] {
    if (random() % 3 == 0) throw Error("away");
    const WindowRange range = ParseRange("range", lists.back().parameters["range"], kEnd, {});
    for (Window window = range.begin; window < range.end; ++window) sent.insert(window);
    return Page();
  };
  const auto follow = [&](const std::string& url, const std::string& tenant, int rounds) {
    const auto go_on = [&](Nanos) {
      newest = stored_before += static_cast<Nanos>(random() % 700) * kSecond;
      return --rounds == 0;
    };
    ExportOtlp(*this, {}, {.url = url, .headers = {"tenant=" + tenant}},
               {.follow = true, .places = places}, go_on);
  };
  for (int run = 0; run < 50; ++run) {
    follow("one", "a", 1 + static_cast<int>(random() % 3));
    const std::set<Window> of_a = sent;
    follow("one", "b", 2);
    sent = of_a;
  }
  ASSERT_GT(sent.size(), 10'000);
  EXPECT_EQ(*sent.begin(), WindowOf(kEnd));
  EXPECT_EQ(*sent.rbegin() - *sent.begin() + 1, std::ssize(sent));

  lists.clear();
  follow("another", "a", 1);
  EXPECT_TRUE(lists.empty()) << "it begins at the present";
  std::filesystem::remove_all(places);
}

TEST_F(Export, AFollowerOnANewMachineSkipsNothingAfterEtcdIsRebuilt) {
  const auto go_on = [&, rounds = 0](Nanos) mutable {
    newest = stored_before += kSecond;
    return ++rounds == 100;
  };
  Run(true, go_on);
  const Nanos stopped = stored_before - kSecond;
  std::erase_if(etcd[cluster_id].entries,
                [](const auto& entry) { return !entry.first.starts_with(kKeptPlacePrefix); });
  newest = stored_before += 300 * kSecond;
  lists.clear();
  Run(true, [](Nanos) { return true; });
  const Nanos resumed =
      StartOf(ParseRange("range", lists.at(0).parameters["range"], kEnd, {}).begin);
  EXPECT_LE(resumed, stopped);
  EXPECT_GE(resumed, stopped - 60 * kSecond);
}

TEST_F(Export, AnotherTenantsFollowerSendsAllOfItsRange) {
  const std::filesystem::path places = ::testing::TempDir() + fmt::format("tenants-{}", getpid());
  for (const std::string tenant : {"a", "b"}) {
    lists.clear();
    ExportOtlp(*this, {"", {{"range", "1m"}}}, {.headers = {"tenant=" + tenant}},
               {.follow = true, .places = places}, [](Nanos) { return true; });
    EXPECT_FALSE(lists.empty()) << tenant;
  }
  std::filesystem::remove_all(places);
}

TEST_F(Export, AFollowerGoesOnWhereItStoppedThoughItHasARangeOrItsClusterIsRebuilt) {
  const std::filesystem::path places = ::testing::TempDir() + fmt::format("ranges-{}", getpid());
  for (const Question& question : {Question(), Question{"", {{"range", "1m"}}}}) {
    for (int run = 0; run < 4; ++run, cluster_id += run % 2) {
      const Window stopped = WindowOf(stored_before);
      newest = stored_before += 10 * kSecond;
      lists.clear();
      ExportOtlp(*this, question, {}, {.follow = true, .places = places, .cluster = "a:7400"},
                 [](Nanos) { return true; });
      if (run == 0) continue;
      ASSERT_EQ(lists.size(), 1) << run;
      EXPECT_EQ(ParseRange("range", lists[0].parameters["range"], kEnd, {}).begin, stopped) << run;
    }
  }
  std::filesystem::remove_all(places);
}

// Ten seconds pass, and a follower runs for one round. Returns where it began to send.
struct FollowerRestarts : Export {
  ~FollowerRestarts() override { std::filesystem::remove_all(places); }

  std::optional<Window> Follow(const Question& question, const Receiver& receiver,
                               const std::string& id = "") {
    newest = stored_before += 10 * kSecond;
    lists.clear();
    ExportOtlp(*this, question, receiver, {.follow = true, .places = places, .id = id},
               [](Nanos) { return true; });
    if (lists.empty()) return std::nullopt;
    return ParseRange("range", lists[0].parameters["range"], kEnd, {}).begin;
  }

  std::filesystem::path places = ::testing::TempDir() + fmt::format("restarts-{}", getpid());
};

TEST_F(FollowerRestarts, WithAnotherRangeOrNoneGoOnWhereTheyStopped) {
  Follow({"", {{"range", "1m"}}}, {});
  for (const Question& question : {Question(), Question{"", {{"range", "2s"}}}}) {
    const Window stopped = WindowOf(stored_before);
    EXPECT_EQ(Follow(question, {}), stopped);
  }
}

TEST_F(FollowerRestarts, WithAnIdGoOnWhereTheyStoppedWhateverElseHasChanged) {
  for (int key = 0; key < 3; ++key) {
    const Window stopped = WindowOf(stored_before);
    if (key > 0) Follow({}, {.headers = {"team=x", "tenant=b"}}, "b");
    std::filesystem::remove_all(places);
    const Receiver moved{.url = std::to_string(key), .headers = {fmt::format("key={}", key)}};
    EXPECT_EQ(Follow({}, moved, "a"), key > 0 ? std::optional(stopped) : std::nullopt);
  }
}

TEST_F(FollowerRestarts, NeedEitherEtcdOrTheirFileToGoOn) {
  Follow({}, {});
  Window stopped = WindowOf(stored_before);
  std::filesystem::remove_all(places);
  EXPECT_EQ(Follow({}, {}), stopped);
  stopped = WindowOf(stored_before);
  etcd_away = true;
  EXPECT_EQ(Follow({}, {}), stopped);
  std::filesystem::remove_all(places);
  EXPECT_EQ(Follow({}, {}), std::nullopt);
  etcd_away = false;
  EXPECT_LE(Follow({}, {}).value(), WindowOf(stored_before - 20 * kSecond)) << "it skips some";
}

TEST_F(FollowerRestarts, WithANewKeyAndNoIdSkipNothing) {
  Follow({}, {.headers = {"key=a1"}});
  const Window stopped = WindowOf(stored_before);
  Follow({}, {.headers = {"key=b"}});
  EXPECT_EQ(Follow({}, {.headers = {"key=a2"}}), stopped);
}

// The other one comes between two rounds or in the middle of one, and may see the follower stop.
TEST_F(Export, AFollowerSkipsNothingOfItsClusterAfterAnotherHasAnswered) {
  const std::filesystem::path places = ::testing::TempDir() + fmt::format("others-{}", getpid());
  for (const int runs : {1, 20}) {
    std::mt19937 random(runs);
    std::vector<Window> sent;
    const Window first = WindowOf(stored_before);
    cluster_id = 1;
    answer = [&] {
      if (random() % 8 == 0) cluster_id = 2;
      const WindowRange range = ParseRange("range", lists.back().parameters["range"], kEnd, {});
      for (Window at = range.begin; cluster_id == 1 && at < range.end; ++at) sent.push_back(at);
      return Page();
    };
    int rounds = 0;
    const auto go_on = [&](Nanos) {
      newest = stored_before += 10 * kSecond;
      if (random() % 4 == 0) cluster_id = 3 - cluster_id;
      return ++rounds % (100 / runs) == 0;
    };
    const ExportOptions options{.follow = true, .places = runs == 1 ? "" : places};
    etcd.clear();
    for (int run = 0; run < runs; ++run, cluster_id = 1) ExportOtlp(*this, {}, {}, options, go_on);
    ASSERT_GT(sent.size(), 100);
    EXPECT_TRUE(std::ranges::equal(sent, std::views::iota(first, sent.back() + 1))) << runs;
  }
  std::filesystem::remove_all(places);
}

}  // namespace
}  // namespace stitch
