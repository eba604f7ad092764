// Sums and lists against the requests that went into them.
#include <gmock/gmock.h>

#include "base/core/known_bug.h"
#include "query/answers/fake_results_test.h"
#include "query/answers/local_answerer.h"

namespace stitch {
namespace {

using testing::Between;
using testing::FakeResults;
using ::testing::HasSubstr;
using testing::Json;
using testing::Workload;

struct Rows {
  std::vector<Json> rows;
  std::string note;
};

Rows Ask(FakeResults& results, const Question& question, double now) {
  LocalAnswerer answerer(results, {}, 1,
                         [=] { return Workload::kStart + std::llround(now * kSecond); });
  Rows all;
  ForEachLine(
      answerer, question, [&](auto line) { all.rows.push_back(Json::parse(line)); },
      [&](auto note) { all.note = note; });
  return all;
}

enum class Ledger : uint8_t { kAnswers, kDead, kLate };

Workload WithLedger(Ledger ledger) {
  return {
      .rate = 20,
      .trouble =
          [=](Nanos, Request& request) {
            Call& call = request.nodes[1].hop.calls[0];
            call.server = {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 10, 0, 0, 7}, 80};
            call.answered = ledger != Ledger::kDead;
            call.outcome = call.answered ? Outcome::kReplied : Outcome::kRefused;
            if (ledger == Ledger::kAnswers) return;
            request.nodes.pop_back();
            std::erase_if(request.path, [](const Step& step) { return step.node == 2; });
          },
  };
}

std::set<std::string> CalleesOf(FakeResults& results, double from, double to) {
  std::set<std::string> callees;
  for (const Json& row : Ask(results, {"services", {{"range", Between(from, to)}}}, to).rows)
    callees.insert(row["callee"]);
  return callees;
}

TEST(Services, CallsToADeadServerStayWithItsTier) {
  for (const double dead_for : {3, 200, 7200}) {
    FakeResults results;
    results.Add(WithLedger(Ledger::kAnswers), 0, 5);
    results.Add(WithLedger(Ledger::kDead), dead_for + 5, dead_for + 10);
    EXPECT_THAT(CalleesOf(results, dead_for + 6, dead_for + 9), ::testing::Contains("ledger"));
  }
}

TEST(Services, CallsStayWithALateHostsTierButNotWithOneThatIsTracedNoMore) {
  FakeResults results;
  results.Add(WithLedger(Ledger::kAnswers), 0, 5).Add(WithLedger(Ledger::kLate), 5, 200);
  EXPECT_THAT(CalleesOf(results, 190, 195), ::testing::Contains("10.0.0.7:80"));
  results.late["ledger-0"] = results.extent.final_before = Workload::Windows(0, 5).end;
  EXPECT_THAT(CalleesOf(results, 190, 195), ::testing::Contains("ledger"));
}

// A linker that takes over with no residue lacks hops, though it waits for no host.
TEST(Services, ProvisionalCallsWithMissingHopsStayWithTheirTier) {
  FakeResults results;
  results.Add(WithLedger(Ledger::kAnswers), 0, 5).Add(WithLedger(Ledger::kLate), 5, 10);
  results.extent.final_before = Workload::Windows(0, 5).end;
  EXPECT_THAT(CalleesOf(results, 7, 10), ::testing::Contains("ledger"));
}

TEST(Services, CallsToALateHostStayWithItsTierWheneverItHasAnswered) {
  for (const double answered : {0, 3000, 4010, 4030}) {
    FakeResults results;
    results.Add(WithLedger(Ledger::kAnswers), answered, answered + 2);
    results.Add(WithLedger(Ledger::kLate), 4020, 4025);
    results.late["ledger-0"] = results.extent.final_before = Workload::Windows(0, 4000).end;
    EXPECT_THAT(CalleesOf(results, 4020, 4025), ::testing::Contains("ledger")) << answered;
  }
}

TEST(Services, CallsToAHostThatWasDeadInTheLastFinalMinuteStayWithItsTier) {
  FakeResults results;
  results.Add(WithLedger(Ledger::kAnswers), 0, 5).Add(WithLedger(Ledger::kDead), 90, 100);
  results.Add(WithLedger(Ledger::kLate), 100, 105);
  results.late["ledger-0"] = results.extent.final_before = Workload::Windows(0, 100).end;
  EXPECT_THAT(CalleesOf(results, 100, 105), ::testing::Contains("ledger"));
}

TEST(Services, WhileAHostIsAwaitedOnlyFinalResultsShowAnAddressToBeUntraced) {
  FakeResults results;
  results.Add({.rate = 20}, 0, 5).Add(WithLedger(Ledger::kLate), 8, 10);
  const auto traced = [&] {
    const Rows answer = Ask(results, {"services"}, 10);
    const Json& row = answer.rows.at(0);
    EXPECT_EQ(row["callee"], "10.0.0.7:80");
    EXPECT_EQ(answer.note.find("10.0.0.7:80") != std::string::npos, row["traced"].is_null());
    return row["traced"];
  };
  results.extent.final_before = Workload::Windows(0, 7).end;
  EXPECT_EQ(traced(), false);
  results.late["ledger-0"] = results.extent.final_before;
  EXPECT_EQ(traced(), nullptr);
  results.late["ledger-0"] = results.extent.final_before = Workload::Windows(0, 9).end;
  EXPECT_EQ(traced(), false);
}

TEST(Services, CountEachOfThousandsOfEndpointsExactly) {
  std::mt19937_64 random(7);
  std::map<std::string, std::pair<uint64_t, uint64_t>> made;
  FakeResults results;
  results.Add({.trouble =
                   [&](Nanos now, Request& request) {
                     Hop& root = request.nodes[0].hop;
                     const bool busy = now > 8 * kSecond && random() % 2 == 0;
                     root.route = {busy ? 5000 + random() % 8 : 1 + random() % 1500};
                     root.status = busy ? Status::kFailed : Status::kOk;
                     ++made[EndpointName(root.route)].first;
                     made[EndpointName(root.route)].second += busy ? 1 : 0;
                   }},
              0, 10);
  decltype(made) listed;
  for (const Json& row : Ask(results, {"services", {{"tier", "gateway"}}}, 10).rows) {
    if (row["callee"] != "gateway") continue;
    listed[row["operation"].is_null() ? "" : row["operation"]] = {row["calls"], row["failed"]};
  }
  EXPECT_TRUE(listed == made) << listed.size() << " rows for " << made.size();
}

TEST(Services, ARequestWhoseClientGaveUpHasFailedInEverySum) {
  uint64_t count = 0;
  FakeResults results;
  results.Add({.rate = 100,
               .trouble =
                   [&](Nanos, Request& request) {
                     if (++count % 5 == 0) request.nodes[0].hop.outcome = Outcome::kGivenUp;
                   }},
              0, 10);
  EXPECT_EQ(Ask(results, {"services"}, 10).rows[0]["failed"], count / 5);
  EXPECT_EQ(Ask(results, {"heatmap"}, 10).rows[0]["failed"], count / 5);
}

TEST(Services, ACancelledStreamCountsAlikeInEverySum) {
  for (const auto& [route, fails] : std::vector<std::pair<Route, bool>>{
           {{1, "GET /"}, true}, {{2}, true}, {{3, "/shop.Orders/Watch"}, false}, {{}, false}}) {
    FakeResults results;
    const auto cancel = [named = route](Nanos, Request& request) {
      Hop& root = request.nodes[0].hop;
      std::tie(root.stream, root.route, root.outcome) = std::tuple(1, named, Outcome::kGivenUp);
    };
    results.Add({.rate = 100, .trouble = cancel}, 0, 10);
    const Json entry = Ask(results, {"services"}, 10).rows[0];
    EXPECT_EQ(entry["failed"], fails ? entry["calls"] : Json(0)) << route.id;
    EXPECT_EQ(Ask(results, {"heatmap"}, 10).rows[0]["failed"], entry["failed"]) << route.id;
  }
}

// Results end at 20 s. One host has reported up to `heard`, and all others up to the end.
TEST(Notes, EveryAnswerAboutATimeThatHasEndedSaysIfItLacksAHost) {
  FakeResults results;
  results.Add({.rate = 100}, 0, 19.9);
  for (const double heard : {8, 14, 18, 20}) {
    results.late["ledger-0"] = results.extent.final_before = Workload::Windows(0, heard).end;
    for (const double now : {21, 23, 28, 40}) {
      for (double end = 6; end < now; ++end) {
        for (const char* name : {"windows", "services", "profile", "blame", "heatmap"}) {
          const Rows answer = Ask(results, {name, {{"range", Between(5, end)}}}, now);
          const bool noted =
              !answer.note.empty() || answer.rows.at(0).value("note", Json()).is_string();
          EXPECT_EQ(noted, end > heard) << name << " " << heard << " " << end << " " << now;
        }
      }
    }
  }
}

TEST(Notes, OneAboutThePresentSaysSoOnceAHostIsLate) {
  FakeResults results;
  results.Add({.rate = 100}, 0, 19.9);
  results.late["ledger-0"] = results.extent.final_before = Workload::Windows(0, 18).end;
  EXPECT_EQ(Ask(results, {"windows"}, 21).note, "");
  EXPECT_THAT(Ask(results, {"windows"}, 24).note, HasSubstr("Host ledger-0 is late"));
  EXPECT_THAT(Ask(results, {"windows"}, 26).note, HasSubstr("There is no result since"));
}

TEST(Notes, AComparisonWithPeersIsOfTheTimeThatStillHasGraphs) {
  FakeResults results;
  results.Add({.rate = 100}, 0, 20).extent.graphs_from = Workload::Windows(0, 12).end;
  const Json why = results.Why({{"host", "order-0"}, {"against", "peers"}});
  EXPECT_EQ(testing::Seconds(why["range"]["from_ns"]), 12);
  EXPECT_THAT(why["note"], HasSubstr("have expired"));
}

TEST(Filters, TakeANameAsItIsShown) {
  for (const char* tier : {"caf\xe9", "tab\t", "unit\\x2dname"}) {
    FakeResults results;
    results.Add(
        {.rate = 10, .trouble = [&](Nanos, Request& request) { request.nodes[0].hop.tier = tier; }},
        0, 2);
    const Json all = Ask(results, {"heatmap"}, 2).rows[0];
    const std::string shown = all["entries"][0]["entry"];
    EXPECT_EQ(Ask(results, {"heatmap", {{"entry", shown}}}, 2).rows[0]["requests"],
              all["requests"]);
  }
}

TEST(Notes, AClusterWithNoResultsYetTakesANameAsItIsShown) {
  FakeResults results;
  const Question question{"windows", {{"range", Between(1, 5)}}};
  EXPECT_NE(AnswerWindows(results, question, Workload::kStart + 20 * kSecond).note, "");
}

}  // namespace
}  // namespace stitch
