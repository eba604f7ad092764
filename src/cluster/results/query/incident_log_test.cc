#include "cluster/results/query/incident_log.h"

#include <gmock/gmock.h>

#include "base/core/failure.h"
#include "base/sim/world.h"
#include "query/answers/fake_results_test.h"
#include "query/answers/local_answerer.h"
#include "query/answers/typed_range.h"

namespace stitch::testing {
namespace {

using results::IncidentLog;

struct FakeEtcd {
  MetaStore::Outcome operator()(const MetaStore::Transaction& transaction) {
    if (down) throw Error("etcd does not answer");
    const bool applied = std::ranges::all_of(transaction.conditions, [&](const auto& condition) {
      const auto at = keys.find(condition.key);
      return condition.revision == (at == keys.end() ? 0 : at->second.revision);
    });
    ++revision;
    for (const auto& [key, value] : transaction.writes) {
      if (applied && value) keys[key] = {key, *value, revision};
      if (applied && !value) keys.erase(key);
    }
    MetaStore::Outcome outcome{applied, revision};
    for (const std::string& prefix : transaction.reads) {
      for (const auto& [key, entry] : keys) {
        if (key.starts_with(prefix)) outcome.entries.push_back(entry);
      }
    }
    return outcome;
  }

  std::map<std::string, MetaStore::Entry> keys;
  int64_t revision = 0;
  bool down = false;
};

// Its summaries can be made to say something else, as thinning or another release would.
struct ChangingResults : FakeResults {
  Summary Summarize(WindowRange range) override {
    return FakeResults::Summarize(blurred ? Around(range, kMinuteWindows) : range);
  }

  bool blurred = false;
};

// As if a search crashed whenever its range has one of the `poisoned` windows.
struct Fragile : LocalAnswerer {
  using LocalAnswerer::LocalAnswerer;

  Page Ask(const Question& question) override {
    const auto range = question.parameters.find("range");
    if (question.name == "incidents" && poisoned.end != 0 &&
        (range == question.parameters.end() ||
         Meet(poisoned, ParseRange("range", range->second, 0, {})))) {
      throw FatalQuestion("it crashed");
    }
    return LocalAnswerer::Ask(question);
  }

  WindowRange poisoned;
};

struct Stitcher {
  Stitcher(FakeResults& results, FakeEtcd& etcd, const Stitcher* before = nullptr,
           uint64_t build = 1)
      : disk(before ? before->disk : sim::FakeDisk(world)),
        now([&] { return StartOf(results.extent.windows.end); }),
        fresh(results, {}, 1, now),
        log(fresh, results, std::ref(etcd), disk, now, build) {}

  Stitcher& CatchUp() {
    while (log.StoreSome()) {
    }
    return *this;
  }
  std::vector<Json> List(std::map<std::string, std::string> parameters = {}) {
    std::vector<Json> rows;
    ForEachLine(log, {"incidents", std::move(parameters)},
                [&](std::string_view line) { rows.push_back(Json::parse(line)); });
    return rows;
  }
  std::string Why(const Json& row) {
    return log.Ask({"why", {{"incident", row["incident"]}}}).lines;
  }

  sim::World world{1};
  sim::FakeDisk disk;
  std::function<Nanos()> now;
  Fragile fresh;
  IncidentLog log;
};

class StoredIncidents : public ::testing::Test {
 protected:
  // A slow disk from 60 to 90 s.
  StoredIncidents() { results_.Add(Calm(), 0, 60).Add(Slow(), 60, 90); }

  static Workload Calm() { return Calls({1, "GET /"}, 20); }
  static Workload Slow() { return Calls({1, "GET /"}, 20, 80 * kMillisecond); }

  ChangingResults results_;
  FakeEtcd etcd_;
  Stitcher one_{results_, etcd_};
};

TEST_F(StoredIncidents, KeepTheIdentityThatTheyHadWhileTheyWentOn) {
  const Json early = one_.CatchUp().List().at(0);
  ASSERT_EQ(early["ended_ns"], nullptr);
  EXPECT_EQ(results_.Why()["incident"], early["incident"]);
  results_.Add(Calm(), 90, 400);
  EXPECT_EQ(one_.CatchUp().List().at(0)["incident"], early["incident"]);
  const Json why = Json::parse(one_.Why(early));
  EXPECT_NEAR(Seconds(why["ended_ns"]), 90, 1);
  EXPECT_EQ(why["final"], true);
}

TEST_F(StoredIncidents, ReadTheSameOnAnyStitcherWhateverBecomesOfTheirSummaries) {
  results_.Add(Calm(), 90, 400);
  const std::vector<Json> rows = one_.CatchUp().List();
  ASSERT_EQ(rows.size(), 1);
  const std::string why = one_.Why(rows[0]);
  results_.blurred = true;
  ASSERT_NE(one_.fresh.Ask({"why", {{"incident", rows[0]["incident"]}}}).lines, why);
  Stitcher other(results_, etcd_);
  other.CatchUp();
  etcd_.down = true;
  for (Stitcher* each : {&one_, &other}) {
    EXPECT_EQ(each->List(), rows);
    EXPECT_EQ(each->List({{"range", Between(50, 75)}}), rows) << "with its end, beyond the range";
    EXPECT_EQ(each->Why(rows[0]), why);
  }
  EXPECT_TRUE(other.List({{"range", Between(200, 300)}}).empty());
}

TEST_F(StoredIncidents, AreListedOnceEachBesideOneThatGoesOn) {
  for (int now = 90; now < 990; now += 300) {
    results_.Add(Calm(), now, now + 70);
    one_.CatchUp();
    results_.Add(Calm(), now + 70, now + 270).Add(Slow(), now + 270, now + 300);
    one_.CatchUp();
  }
  const std::vector<Json> rows = one_.List();
  ASSERT_EQ(rows.size(), 4);
  EXPECT_EQ(rows[3]["ended_ns"], nullptr);
  EXPECT_EQ(etcd_.keys.size(), 1 + 3);
  EXPECT_EQ(Json::parse(one_.Why(rows[3]))["ended_ns"], nullptr);
}

TEST_F(StoredIncidents, AreWrittenBackToAnEtcdThatWasRebuilt) {
  results_.Add(Calm(), 90, 400);
  const std::vector<Json> rows = one_.CatchUp().List();
  etcd_.keys.clear();
  results_.blurred = true;
  one_.CatchUp();
  EXPECT_EQ(Stitcher(results_, etcd_).CatchUp().List(), rows);
}

TEST_F(StoredIncidents, ReadTheSameAtOnceAfterARestartAndOutliveEtcdWithIt) {
  results_.Add(Calm(), 90, 400);
  const std::vector<Json> rows = one_.CatchUp().List();
  const std::string why = one_.Why(rows.at(0));
  etcd_.keys.clear();
  results_.blurred = true;
  Stitcher restarted(results_, etcd_, &one_);
  EXPECT_EQ(restarted.Why(rows[0]), why);
  restarted.CatchUp();
  EXPECT_EQ(Stitcher(results_, etcd_).CatchUp().Why(rows[0]), why);
}

TEST_F(StoredIncidents, ReadTheSameAtOnceOnAStitcherThatWasAwayWhenTheyWereStored) {
  results_.Add(Calm(), 90, 400);
  const std::vector<Json> rows = one_.CatchUp().List();
  const std::string why = one_.Why(rows.at(0));
  results_.blurred = true;
  EXPECT_EQ(Stitcher(results_, etcd_).List(), rows);
  EXPECT_EQ(Stitcher(results_, etcd_).Why(rows[0]), why);
}

TEST_F(StoredIncidents, ReplaceWhatAStitcherWithAnEmptyDiskHasWorkedOutForARebuiltEtcd) {
  results_.Add(Calm(), 90, 400);
  const Json row = one_.CatchUp().List().at(0);
  const std::string why = one_.Why(row);
  etcd_.keys.clear();
  results_.Add(Calm(), 400, 500);
  results_.blurred = true;
  Stitcher empty(results_, etcd_);
  ASSERT_NE(empty.CatchUp().Why(row), why);
  EXPECT_EQ(one_.CatchUp().Why(row), why);
  EXPECT_EQ(empty.CatchUp().Why(row), why);
}

TEST_F(StoredIncidents, AreNotStoredBeforeTheirWindowsAre) {
  results_.Add(Calm(), 90, 400).extent.final_before = Workload::Windows(0, 80).end;
  one_.CatchUp();
  EXPECT_THAT(etcd_.keys, ::testing::IsEmpty());
}

TEST_F(StoredIncidents, ATimeThatCannotBeSearchedIsNamedAndLeftToTheNextBuild) {
  results_.Add(Calm(), 90, 900).Add(Slow(), 900, 930).Add(Calm(), 930, 1300);
  one_.fresh.poisoned = Workload::Windows(70, 71);
  for (int tries = 0; !FailureOf([&] { one_.CatchUp(); }).empty(); ++tries) ASSERT_LT(tries, 30);
  Stitcher restarted(results_, etcd_, &one_);
  restarted.fresh.poisoned = one_.fresh.poisoned;
  for (Stitcher* each : {&one_, &restarted}) {
    const Page page = each->CatchUp().log.Ask({"incidents"});
    EXPECT_NEAR(Seconds(Json::parse(page.lines)["began_ns"]), 900, 1);
    EXPECT_THAT(page.note, ::testing::HasSubstr("It is tried again after an upgrade"));
    EXPECT_THAT(each->log.Ask({"incidents", {{"range", Between(800, 1000)}}}).note,
                ::testing::Not(::testing::HasSubstr("upgrade")));
  }
  Stitcher upgraded(results_, etcd_, &one_, 2);
  EXPECT_EQ(upgraded.CatchUp().List().size(), 2);
  EXPECT_THAT(upgraded.log.Ask({"incidents"}).note,
              ::testing::Not(::testing::HasSubstr("upgrade")));
  EXPECT_EQ(etcd_.keys.size(), 1 + 2);
}

TEST_F(StoredIncidents, ExpireWithTheirResults) {
  results_.Add(Calm(), 90, 400);
  one_.CatchUp();
  results_.Add(Calm(), 400, 500).extent.windows.begin = Workload::Windows(0, 100).end;
  EXPECT_TRUE(one_.CatchUp().List().empty());
  EXPECT_EQ(etcd_.keys.size(), 1);
}

}  // namespace
}  // namespace stitch::testing
