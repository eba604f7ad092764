#include "cluster/results/query/incident_log.h"

#include <gmock/gmock.h>

#include "base/core/compress.h"
#include "base/core/failure.h"
#include "base/sim/instant_etcd.h"
#include "base/sim/world.h"
#include "query/answers/fake_results_test.h"
#include "query/answers/local_answerer.h"
#include "query/answers/typed_range.h"

namespace stitch::testing {
namespace {

using results::IncidentLog;

// Its summaries can be made to say something else, as thinning or another release would.
struct ChangingResults : FakeResults {
  Summary Summarize(WindowRange range) override {
    return FakeResults::Summarize({range.begin + (blurred ? Length(range) / 4 : 0), range.end});
  }

  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted = {}) override {
    if (Meet(range, unreadable))
      throw ResultsUnknown(Common(range, unreadable), "they are unknown");
    return FakeResults::Windows(range, wanted);
  }

  bool blurred = false;
  WindowRange unreadable;
};

// As if a search crashed whenever its range has one of the `poisoned` windows.
struct Fragile : LocalAnswerer {
  using LocalAnswerer::LocalAnswerer;

  Page Ask(const Question& question) override {
    const auto range = question.parameters.find("range");
    if (question.name == "incident_records" && !question.parameters.contains("incident") &&
        poisoned.end != 0 &&
        (range == question.parameters.end() ||
         Meet(poisoned, ParseRange("range", range->second, 0, {})))) {
      throw FatalQuestion("it crashed");
    }
    sought += question.parameters.contains("incident") ? 1 : 0;
    return LocalAnswerer::Ask(question);
  }

  WindowRange poisoned;
  int sought = 0;  // Searches by id.
};

struct Stitcher {
  Stitcher(FakeResults& results, sim::InstantEtcd& etcd, const Stitcher* before = nullptr,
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

  static Workload Cart(bool failing) {
    return With(Calls({2, "GET /cart"}, 10), [=](Nanos, Request& request) {
      if (!failing) return;
      request.nodes[0].hop.status = Status::kFailed;
      request.nodes[0].hop.code = 500;
    });
  }

  // A minute at a time, as a live cluster gets them.
  void Play(int from, int to, const std::function<void(int from, int to)>& add) {
    for (; from < to; from += 60) {
      add(from, std::min(from + 60, to));
      one_.CatchUp();
    }
  }
  void Play(int from, int to, const Workload& workload) {
    Play(from, to, [&](int begin, int end) { results_.Add(workload, begin, end); });
  }
  size_t Stored() const {
    return std::ranges::count_if(etcd_.keys, [](const auto& each) {
      return each.first.starts_with("stitch/incidents/record/");
    });
  }

  ChangingResults results_;
  sim::InstantEtcd etcd_;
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

TEST_F(StoredIncidents, WaitForAHostThatMayReturnForHalfAsLongAsGraphsAreKept) {
  Extent& extent = results_.Add(Calm(), 90, 900).extent;
  extent.awaiting_before = extent.windows.end;
  extent.final_before = extent.windows.begin + 10;
  const auto stored = [&] {
    one_.CatchUp();
    return std::ranges::count_if(etcd_.keys, [](const auto& key) {
      return key.first.starts_with("stitch/incidents/record/");
    });
  };
  EXPECT_EQ(stored(), 0);
  extent.graphs_from = extent.windows.begin + 1;
  EXPECT_EQ(stored(), 1);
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
  EXPECT_EQ(Stored(), 3);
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

TEST_F(StoredIncidents, OneOfHoursIsStoredWholeUnderItsFirstId) {
  Play(90, 600, Calm());
  Play(600, 660, Slow());
  const Json first = one_.List().at(1);
  results_.Add(Slow(), 660, 7740);
  one_.CatchUp();
  Play(7740, 7800, Slow());
  EXPECT_EQ(one_.List().at(1)["incident"], first["incident"]);
  Play(7800, 8100, Calm());
  EXPECT_EQ(Stored(), 2);
  const std::vector<Json> rows = one_.List();
  ASSERT_EQ(rows.size(), 2);
  const Json why = Json::parse(one_.Why(first));
  for (const char* key : {"incident", "verdict", "began_ns", "ended_ns"})
    EXPECT_EQ(why[key], rows[1][key]);
  EXPECT_EQ(why["incident"], first["incident"]);
  EXPECT_NEAR(Seconds(why["range"]["from_ns"]), 600, 260);
  EXPECT_NEAR(Seconds(why["ended_ns"]), 7800, 2);
}

// A rise lasts from 200 to 500 s, and another endpoint fails for 20 s from the parameter on.
class OverlappingIncidents : public StoredIncidents, public ::testing::WithParamInterface<int> {
 protected:
  void Add(int from, int to) {
    for (int at = from; at < to; at += 2) {
      Workload search = at >= 200 && at < 500 ? Slow() : Calm();
      Workload cart = Cart(at >= GetParam() && at < GetParam() + 20);
      search.seed = cart.seed = at;
      results_.Add(search, at, at + 2).Add(cart, at, at + 2);
    }
  }
  static int Count(const std::vector<Json>& rows, const char* word) {
    return std::ranges::count_if(rows, [&](const Json& row) {
      return row["verdict"].get<std::string>().find(word) != std::string::npos;
    });
  }
};

TEST_P(OverlappingIncidents, AreListedOnceAndOpenThemselvesEverAfter) {
  std::map<std::string, const char*> words;  // Of each id.
  for (int now = 150; now <= 810; now += 60) {
    Add(now - 60, now);
    const std::vector<Json> rows = one_.CatchUp().List({{"range", Between(120, now)}});
    SCOPED_TRACE(fmt::format("at {}: {}", now, Json(rows).dump()));
    EXPECT_EQ(Count(rows, " rose "), now > 200 ? 1 : 0);
    EXPECT_EQ(Count(rows, " fail"), now > GetParam() ? 1 : 0);
    for (const Json& row : rows)
      words.try_emplace(row["incident"], Count({row}, " rose ") > 0 ? " rose " : " fail");
    for (const auto& [id, word] : words)
      EXPECT_EQ(Count({Json::parse(one_.Why({{"incident", id}}))}, word), 1) << id << word;
    if (now > 300) EXPECT_EQ(Count(one_.List({{"range", Between(150, 280)}}), " rose "), 1);
  }
  EXPECT_THAT(etcd_.keys, ::testing::SizeIs(1 + Stored())) << "none is left open";
}

INSTANTIATE_TEST_SUITE_P(Failures, OverlappingIncidents, ::testing::Values(188, 196, 230, 490),
                         ::testing::PrintToStringParamName());

TEST_F(StoredIncidents, AnIdThatNamesNoneIsAnError) {
  Play(90, 600, Calm());
  Play(600, 630, Slow());
  ListedIncident other = ListedIncident::Parse(one_.List().at(0)["incident"]);
  ListedIncident later = other;
  other.part += 1;
  later.began += 3 * kMinuteWindows;
  for (const ListedIncident& id : {other, later}) {
    EXPECT_THROW(one_.Why({{"incident", id.Text()}}), NotFound);
    EXPECT_THROW(one_.log.Ask({"why", {{"incident", id.Text()}, {"range", Between(590, 630)}}}),
                 NotFound);
    EXPECT_THROW(one_.log.Ask({"why", {{"incident", id.Text()}, {"baseline", Between(0, 50)}}}),
                 NotFound);
  }
}

TEST_F(StoredIncidents, ATimeThatCannotBeReadIsNamedAndSearchedWhenItCan) {
  results_.Add(Calm(), 90, 120);
  results_.unreadable = Workload::Windows(0, 110);
  Play(120, 900, Calm());
  Play(900, 930, Slow());
  Play(930, 1300, Calm());
  EXPECT_EQ(Stored(), 1) << "the later one does not wait";
  EXPECT_THAT(one_.log.Ask({"incidents"}).note, ::testing::HasSubstr("could not be read"));
  const int64_t mark = etcd_.keys["stitch/incidents/mark"].revision;
  for (int turn = 0; turn < 5; ++turn) one_.CatchUp();
  EXPECT_EQ(etcd_.keys["stitch/incidents/mark"].revision, mark) << "a failed try writes nothing";

  results_.unreadable = {};
  for (int turn = 0; turn < 3; ++turn) one_.CatchUp();
  EXPECT_EQ(Stored(), 2);
  EXPECT_EQ(etcd_.keys.size(), 1 + 2);
  EXPECT_NEAR(Seconds(one_.List({{"range", Between(50, 75)}}).at(0)["ended_ns"]), 90, 1);
}

TEST_F(StoredIncidents, ALongOneIsNotStoredWhileItsStartCannotBeRead) {
  Play(90, 400, Slow());
  results_.unreadable = Workload::Windows(30, 100);
  Play(400, 1000, Slow());
  Play(1000, 1400, Calm());
  EXPECT_EQ(Stored(), 0);
  results_.unreadable = {};
  for (int turn = 0; turn < 3; ++turn) one_.CatchUp();
  const std::vector<Json> rows = one_.List();
  ASSERT_EQ(rows.size(), 1);
  EXPECT_EQ(Stored(), 1);
  EXPECT_NEAR(Seconds(rows[0]["began_ns"]), 60, 1);
  EXPECT_NEAR(Seconds(rows[0]["ended_ns"]), 1000, 2);
}

TEST_F(StoredIncidents, AStopOfHoursKeepsItsIdAndItsExactTimes) {
  results_.Add(Calm(), 90, 9001).extent.windows.end += kMinuteWindows;
  results_.extent.final_before = results_.extent.windows.end;
  const Json early = one_.CatchUp().List().back();
  ASSERT_EQ(early["state"], "stopped");
  EXPECT_EQ(Json::parse(one_.Why(early))["state"], "stopped");
  Play(16003, 16400, Calm());
  EXPECT_EQ(Stored(), 2);
  const std::vector<Json> rows = one_.List();
  ASSERT_EQ(rows.size(), 2);
  EXPECT_NEAR(Seconds(rows[1]["began_ns"]), 9001, 1);
  EXPECT_NEAR(Seconds(rows[1]["ended_ns"]), 16003, 1);
  EXPECT_EQ(Json::parse(one_.Why(early))["verdict"], rows[1]["verdict"]);
}

TEST_F(StoredIncidents, OneWhoseTrafficCeasesIsKeptAsItWasLastSeen) {
  const auto others = [&](int from, int to) { results_.AddBatch(5, 0, from, to); };
  Play(90, 300, Slow());
  const Json first = one_.List().at(0);
  Play(300, 900, others);
  const std::string why = one_.Why(first);
  EXPECT_THAT(why, ::testing::HasSubstr("its end is not known"));
  EXPECT_NEAR(Seconds(Json::parse(why)["ended_ns"]), 300, 1);
  one_.fresh.sought = 0;
  results_.blurred = true;
  Play(900, 1020, others);
  EXPECT_EQ(one_.Why(first), why);
  EXPECT_EQ(one_.List().at(0)["verdict"], Json::parse(why)["verdict"]);
  EXPECT_EQ(one_.fresh.sought, 0);
}

TEST_F(StoredIncidents, ThoseOf060OpenAndAreListedOnce) {
  Play(90, 400, Calm());
  const std::vector<Json> rows = one_.List();
  const std::string why = one_.Why(rows.at(0));
  etcd_.keys.rbegin()->second.value = Compress(rows[0].dump() + '\n' + why);
  results_.blurred = true;
  Stitcher upgraded(results_, etcd_);
  EXPECT_EQ(upgraded.CatchUp().List(), rows);
  EXPECT_EQ(upgraded.Why(rows[0]), why);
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
