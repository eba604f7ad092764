#include "query/answers/answers.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>

#include "query/answers/fake_results_test.h"
#include "query/answers/local_answerer.h"
#include "query/answers/parameters.h"
#include "query/answers/request_json.h"
#include "query/answers/sentence.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

using ::testing::AllOf;
using testing::Between;
using testing::Calls;
using ::testing::ContainsRegex;
using testing::FakeResults;
using ::testing::HasSubstr;
using testing::Json;
using ::testing::MatchesRegex;
using ::testing::Not;
using testing::Seconds;
using testing::Workload;

const Workload kCalm{.rate = 300};
const Workload kLocked{.rate = 300, .hold = 150 * kMillisecond};
const Workload kBusy{.rate = 1000};
const Workload kBurst{.rate = 1000, .hold = 25 * kMillisecond, .hold_period = 100 * kMillisecond};

TEST(Why, ComparesALiveClustersLatestMinuteWithTheCalmBeforeTheIncident) {
  const Json why = FakeResults().Add(kCalm, 0, 70).Add(kLocked, 70, 160).Why();
  EXPECT_EQ(why["range"]["to_ns"].get<Nanos>() - why["range"]["from_ns"].get<Nanos>(),
            60 * kSecond);
  EXPECT_EQ(Seconds(why["baseline"]["to_ns"]), 70);
  EXPECT_EQ(why["final"], false);
  EXPECT_THAT(why["verdict"],
              HasSubstr("on ledger-0 waiting on lock 0x7f3a, held by compactor (in fdatasync)"));
}

TEST(Why, ARangeCutOffAtTheSealIsNotFinalUntilEndedStreamsAreSealed) {
  FakeResults results;
  results.Add(kCalm, 0, 8).Add(kLocked, 8, 16);
  results.extent.final_before = results.extent.windows.end;
  results.extent.live = false;
  for (const bool draining : {true, false}) {
    results.extent.draining = draining;
    EXPECT_EQ(results.Why({{"range", "-4s..now"}})["final"], !draining);
  }
}

TEST(Why, IsNotFinalWhileItsBaselineMayStillFollow) {
  FakeResults results;
  const auto why = [&] { return results.Why({{"range", "1800000000..1800000006"}}); };
  results.Add(kLocked, 0, 6).extent.windows.end += 10;
  results.extent.final_before = results.extent.windows.end - 1;
  EXPECT_EQ(why()["final"], false);
  results.Add(kCalm, 12, 30);
  EXPECT_EQ(why()["final"], false);
  results.Add(kCalm, 30, 70);
  const Json settled = why();
  EXPECT_EQ(settled["final"], true);
  results.Add(kLocked, 70, 90);
  EXPECT_EQ(why(), settled);
}

TEST(Why, CountsAStallInTheRangesRate) {
  const Json why = FakeResults()
                       .Add(kCalm, 0, 62)
                       .AddHang("gateway", 500, 62, 70)
                       .Why({{"range", "-10s.."}, {"baseline", "-50s..-20s"}});
  ASSERT_EQ(why["state"], "hang");
  EXPECT_NEAR(why["range"]["per_second"], why["range"]["requests"].get<double>() / 10, 0.01);
  EXPECT_NEAR(why["baseline"]["per_second"], kCalm.rate, 10);
}

TEST(Why, GivesNoPercentileAboveTheSlowestRequest) {
  constexpr Nanos kLatency = 537 * kMillisecond;  // At the foot of a bucket.
  FakeResults results;
  results.Add({.workers = 1000,
               .rate = 100,
               .trouble =
                   [](Nanos, Request& request) {
                     request.nodes[0].hop.route = {1, "GET /"};
                     Workload::Spend(request, 2, {kLatency - request.latency, Kind::kDisk, 0});
                   }},
              0, 20);
  const Json why = results.Why();
  const auto map = [&] { return Json::parse(AnswerHeatmap(results, {"heatmap"}, 0).lines); };
  const std::string windows = AnswerWindows(results, {"windows"}, 0).lines;
  for (const Json& p99 :
       {why["range"]["latency_ns"], why["baseline"]["latency_ns"], map()["p99_ns"],
        map()["columns"][1]["p99_ns"], Json::parse(windows.substr(0, windows.find('\n')))["p99_ns"],
        why["endpoints"][0]["range"]["latency_ns"]}) {
    EXPECT_LE(p99, kLatency);
    EXPECT_GT(p99, 0.99 * kLatency);
  }
  results.extent.bounded_from = results.extent.windows.end;
  EXPECT_GT(map()["p99_ns"], kLatency) << "as the release that made them final said";
}

TEST(Why, SaysWhatExpiredGraphsLeaveOut) {
  FakeResults results;
  results.Add(
      Workload{
          .rate = 300,
          .trouble = [](Nanos, Request& request) { request.nodes[0].hop.route = {1, "GET /"}; }},
      0, 40);
  const WindowRange kept = Workload::Windows(30, 40);
  results.extent.graphs_from = kept.begin;
  const Json by_sums = results.Why({{"range", "-20s..now"}, {"tier", "ledger"}});
  EXPECT_EQ(by_sums["range"], results.Why({{"range", "-20s..now"}})["range"]);
  const Json by_graphs = results.Why({{"range", "-20s..now"}, {"host", "ledger-0"}});
  EXPECT_EQ(by_graphs["range"]["from_ns"], StartOf(kept.begin));
  EXPECT_THAT(by_graphs["note"], HasSubstr("have expired"));
  EXPECT_THROW(results.Why({{"range", "-30s..-20s"}, {"host", "ledger-0"}}), NotFound);
}

TEST(Why, FindsARiseThatIsTooNewToMoveTheMinute) {
  const Json why = FakeResults().Add(kCalm, 0, 100).Add(kLocked, 100, 104).Why();
  EXPECT_EQ(Seconds(why["range"]["from_ns"]), 100);
  EXPECT_EQ(why["causes"][0]["kind"], "lock");
  EXPECT_EQ(Seconds(why["began_ns"]), 100);
}

TEST(Requests, ShowNoDataInTheThreadsNamesThatAnEarlierReleaseSealed) {
  const Workload workload{.hold = kSecond, .trouble = [](Nanos, Request& request) {
                            request.nodes[2].hop.actors = {{"pay-49291730655", 7},
                                                           {"ann@example", 9}};
                          }};
  std::string text;
  workload.Run(0, 0.05, [&](const Request& request) {
    JsonWriter json(text);
    json.Line([&] { WriteRequest(json, request, true, Detail::kWaterfall); });
  });
  EXPECT_THAT(text, AllOf(HasSubstr("pay-*"), Not(HasSubstr("pay-4")), Not(HasSubstr("ann@"))));
}

TEST(Why, MakesDoWithAShortHistory) {
  FakeResults results;
  results.Add(kCalm, 0, 8).Add(kLocked, 8, 16);
  for (const Json& why : {results.Why(), results.Why({{"range", "-1m..now"}})}) {
    EXPECT_EQ(why["causes"][0]["kind"], "lock");
    EXPECT_EQ(Seconds(why["baseline"]["to_ns"]), 8);
  }
}

TEST(Why, ForgetsAnIncidentThatEndedOverAMinuteAgo) {
  const Json why = FakeResults().Add(kCalm, 0, 20).Add(kLocked, 20, 30).Add(kCalm, 30, 120).Why();
  EXPECT_EQ(why["causes"], Json::array());
}

TEST(Why, NotesAHostThatHasTooFewRequestsToMoveThePercentile) {
  const Workload calm{.ledgers = 250, .rate = 2000};
  Workload incident = calm;
  incident.trouble = [](Nanos, Request& request) {
    if (request.nodes[2].hop.host != "ledger-7") return;
    Workload::Spend(request, 2, {20 * kMillisecond, Kind::kDisk, 0});
  };
  const Json why = FakeResults().Add(calm, 0, 10).Add(incident, 10, 16).Why();
  EXPECT_EQ(why["causes"], Json::array());
  EXPECT_THAT(why["note"], HasSubstr("But p99.9 rose"));
  EXPECT_THAT(why["note"], HasSubstr("on ledger-7 waiting for the disk"));
}

TEST(Why, PointsToOneBurstThatIsLostInARangeAndExplainsItWhenAsked) {
  FakeResults results;
  results.Add(kCalm, 0, 12).Add(kCalm, 12, 50).Add(kBurst, 50, 50.5).Add(kCalm, 50.5, 80);
  const Json why = results.Why({{"range", "-65s..now"}});
  EXPECT_EQ(why["causes"], Json::array());
  const std::string note = why["note"];
  const size_t range = note.find("--range ") + 8;
  EXPECT_EQ(
      results.Why({{"range", note.substr(range, note.size() - range - 1)}})["causes"][0]["kind"],
      "lock");
}

TEST(Why, KeepsAdjacentPeriodsApart) {
  FakeResults results;
  results.Add(kCalm, 0, 10.2).Add({.rate = 300, .hold = 300 * kMillisecond}, 10.2, 16);
  const Json why = results.Why({{"range", Between(10.2, 16)}, {"baseline", Between(1, 10.2)}});
  EXPECT_EQ(why["baseline"]["to_ns"], why["range"]["from_ns"]);
  EXPECT_LT(why["baseline"]["latency_ns"], 4 * kMillisecond);
  EXPECT_EQ(why["causes"][0]["kind"], "lock");
}

const Workload kQuiet{.ledgers = 1, .rate = 8};
const Workload kQuietAndLocked{.ledgers = 1, .rate = 8, .hold = 300 * kMillisecond};

TEST(Why, SaysWhenAnIncidentBeganHoweverLongAgo) {
  for (const double length : {200, 900, 9000}) {
    FakeResults results;
    results.Add(kQuiet, 0, 1500).Add(kQuietAndLocked, 1500, 1500 + length);
    for (const Json& why : {results.Why(), results.Why({{"range", "-1m..now"}})}) {
      EXPECT_EQ(why["causes"][0]["kind"], "lock") << length;
      EXPECT_NEAR(Seconds(why["began_ns"]), 1500, 5) << length;
      EXPECT_LE(Seconds(why["baseline"]["to_ns"]), 1501);
      EXPECT_THAT(why["verdict"], HasSubstr("; it began at "));
    }
  }
}

TEST(Why, SaysThatAnIncidentHasJustEnded) {
  for (const double length : {20, 900}) {
    const double end = 300 + length;
    const Json why = FakeResults()
                         .Add(kQuiet, 0, 300)
                         .Add(kQuietAndLocked, 300, end)
                         .Add(kQuiet, end, end + 20)
                         .Why();
    EXPECT_EQ(why["causes"][0]["kind"], "lock");
    EXPECT_NEAR(Seconds(why["ended_ns"]), end, 3);
    EXPECT_THAT(why["verdict"], HasSubstr("; it ended at "));
  }
}

TEST(Why, ExplainsANewPauseThatRecursAndNotesOneThatAlwaysHas) {
  const Workload pausing{.rate = 300, .hold = 300 * kMillisecond, .hold_period = 20 * kSecond};
  const Json fresh = FakeResults().Add(kCalm, 0, 90).Add(pausing, 90, 230).Why();
  EXPECT_EQ(fresh["causes"][0]["kind"], "lock");
  EXPECT_THAT(fresh["verdict"], HasSubstr("it has come 7 times, about every 20 s; it began at"));
  EXPECT_EQ(Seconds(fresh["began_ns"]), 100);
  EXPECT_EQ(fresh["ended_ns"], nullptr);

  const Json old = FakeResults().Add(pausing, 1, 330).Why();
  EXPECT_EQ(old["causes"], Json::array());
  EXPECT_THAT(old["note"], ContainsRegex("recurs about every 20 s.*held by compactor"));
}

TEST(Why, TakesTheBusyHoursOfEachDayForNoIncident) {
  const Workload night{.ledgers = 1, .rate = 0.1};
  const Workload day{.ledgers = 1, .rate = 0.4, .hold = 300 * kMillisecond};
  constexpr double kHour = 3600;
  FakeResults results;
  results.Add(night, 0, 8 * kHour)
      .Add(day, 8 * kHour, 12 * kHour)
      .Add(kQuietAndLocked, 12 * kHour, 12 * kHour + 200);
  EXPECT_EQ(results.Why()["state"], "rise");
  results.Add(night, 12.1 * kHour, 32 * kHour).Add(day, 32 * kHour, 35 * kHour);
  results.Add(kQuietAndLocked, 35 * kHour, 35 * kHour + 200);
  EXPECT_EQ(results.Why()["state"], "calm");
}

TEST(Why, SaysWhenThereIsTooLittleData) {
  const Workload rare{.ledgers = 1, .rate = 0.5, .hold = kSecond};
  const Json why =
      FakeResults().Add(kCalm, 0, 20).Add(rare, 20, 26).Why({{"range", Between(20.5, 26)}});
  EXPECT_EQ(why["state"], "too_little_data");
  EXPECT_EQ(why["causes"], Json::array());
  EXPECT_THAT(why["verdict"], HasSubstr("too few"));
}

// Four in a hundred requests are statements, which always take 200 ms. Payments are half the rest.
Workload Shop(Nanos payment, bool failing = false) {
  return {.workers = 64, .rate = 300, .trouble = [=](Nanos now, Request& request) {
            Hop& root = request.nodes[0].hop;
            root.route = now % 25 == 0  ? Route{1, "GET /statement"}
                         : now % 2 == 0 ? Route{HashBytes("POST /pay")}
                                        : Route{3, "GET /balance"};
            if (root.route.id == 1)
              Workload::Spend(request, 2, {200 * kMillisecond, Kind::kDisk, 0});
            if (!root.route.name.empty()) return;
            Workload::Spend(request, 1, {payment, Kind::kSleep, 0});
            if (failing) root.status = request.nodes[1].hop.status = Status::kFailed;
          }};
}

TEST(Why, FindsARiseInOneEndpointWhileAnotherOwnsThePercentile) {
  FakeResults results;
  results.Add(Shop(0), 0, 20).Add(Shop(30 * kMillisecond), 20, 26);
  for (const Json& why : {results.Why(), results.Why({{"endpoint", "POST /pay"}})}) {
    EXPECT_EQ(why["endpoint"], EndpointName({HashBytes("POST /pay")}));
    EXPECT_EQ(why["causes"][0]["kind"], "sleep");
    EXPECT_EQ(why["causes"][0]["endpoint"], why["endpoint"]);
  }
  EXPECT_EQ(results.Why({{"endpoint", "GET /balance"}})["state"], "calm");
  EXPECT_THAT([&] { results.Why({{"endpoint", "GET /"}}); },
              ::testing::ThrowsMessage<NotFound>(HasSubstr("GET /balance")));
}

TEST(Why, CallsNoEndpointCalmThatMayHaveAnotherIdByNow) {
  const auto payments_as = [](uint64_t id) {
    return Workload{.workers = 64, .rate = 300, .trouble = [=](Nanos now, Request& request) {
                      request.nodes[0].hop.route = {now % 2 == 0 ? id : 3};
                    }};
  };
  const auto ask = [&](uint64_t later_id) {
    FakeResults results;
    results.Add(payments_as(HashBytes("POST /zahlen")), 0, 20).Add(payments_as(later_id), 20, 26);
    return results.Why({{"endpoint", "POST /zahlen"}});
  };
  EXPECT_THAT([&] { ask(7); }, ::testing::ThrowsMessage<NotFound>(HasSubstr(EndpointName({7}))));
  EXPECT_EQ(ask(3)["state"], "calm");
}

TEST(Why, SaysThatRequestsFailThoughNoneIsSlower) {
  const Json why = FakeResults().Add(Shop(0), 0, 20).Add(Shop(0, true), 20, 26).Why();
  EXPECT_EQ(why["state"], "failures");
  EXPECT_EQ(why["causes"], Json::array());
  EXPECT_EQ(why["failures"]["range"], 1);
  EXPECT_THAT(
      why["verdict"],
      ContainsRegex("^100% of endpoint .* fail, against none before; the errors begin in order; "
                    "gateway may also be failing by itself, as no such request succeeds$"));
}

TEST(Why, PutsALargeRiseAtAMinorEntryBeforeASmallOneAtTheBusiest) {
  const Workload a_little{.workers = 64, .rate = 4000, .trouble = [](Nanos, Request& request) {
                            Workload::Spend(request, 1, {2 * kMillisecond, Kind::kSleep, 0});
                          }};
  FakeResults results;
  results.Add({.workers = 64, .rate = 4000}, 0, 15).Add(a_little, 15, 21);
  const Json why =
      results.AddBatch(20, kMillisecond, 0, 15).AddBatch(20, 200 * kMillisecond, 15, 20.5).Why();
  EXPECT_EQ(why["entry"], "batch");
  EXPECT_EQ(why["others"][0]["entry"], "gateway");
}

TEST(Why, PicksWholeEndpointsByTierWhereRequestsAreMany) {
  const auto workload = [](Nanos audit, Nanos other) {
    return Workload{.workers = 256, .rate = 2000, .trouble = [=](Nanos now, Request& request) {
                      const bool pays = now % 4 == 0;
                      request.nodes[0].hop.route = pays ? Route{1, "POST /pay"} : Route{2, "GET /"};
                      if (pays) request.nodes[2].hop.tier = "audit";
                      Workload::Spend(request, 2, {pays ? audit : other, Kind::kDisk, 0});
                    }};
  };
  FakeResults results;
  results.Add(workload(0, 0), 0, 20).Add(workload(10 * kMillisecond, 90 * kMillisecond), 20, 30);
  EXPECT_EQ(results.Why()["causes"][0]["tier"], "ledger");
  const Json why = results.Why({{"tier", "audit"}});
  EXPECT_EQ(why["endpoint"], "POST /pay");
  EXPECT_EQ(why["causes"][0]["tier"], "audit");
}

TEST(Why, OnlyNotesASlightRiseWithNoOneCause) {
  Workload busy = kBusy;
  busy.trouble = [](Nanos, Request& request) {
    for (uint32_t node = 0; node < 3; ++node)
      Workload::Spend(request, node, {600 * kMicrosecond, Kind::kRunqueue, 0});
  };
  const Json why = FakeResults().Add(kBusy, 0, 70).Add(busy, 70, 85).Add(kBusy, 85, 120).Why();
  EXPECT_EQ(why["causes"], Json::array());
  EXPECT_THAT(why["note"], HasSubstr("it has no one cause"));
}

TEST(Why, PrefersTheMainTrafficToProbesThatShareItsRise) {
  Workload slow = kCalm;
  slow.trouble = [](Nanos, Request& request) {
    Workload::Spend(request, 2, {6 * kMillisecond, Kind::kDisk, 0});
  };
  FakeResults results;
  results.Add(kCalm, 0, 30)
      .AddBatch(12, 0, 0, 30)
      .Add(slow, 30, 45)
      .AddBatch(12, 900 * kMillisecond, 30, 44);
  EXPECT_EQ(results.Why()["entry"], "gateway");
  EXPECT_EQ(results.Why()["others"][0]["entry"], "batch");
}

TEST(Why, TakesNoProbeForTheMainTraffic) {
  FakeResults results;
  results.Add(kCalm, 0, 30)
      .Add(kLocked, 30, 40)
      .AddBatch(2, 0, 0, 30)
      .AddBatch(2, 300 * kMillisecond, 30, 39);
  EXPECT_EQ(results.Why()["entry"], "gateway");

  FakeResults calm;
  calm.Add(kCalm, 0, 60).AddBatch(4, 0, 0, 30).AddBatch(4, 5 * kMillisecond, 30, 59);
  EXPECT_EQ(calm.Why()["state"], "calm");
  EXPECT_EQ(calm.Why({{"entry", "batch"}})["state"], "rise");
}

TEST(Why, LetsNoLockThatIsAlwaysAwaitedElsewhereReplaceARise) {
  FakeResults results;
  results.Add(kCalm, 0, 12).Add(kBurst, 12, 18).AddBatch(3, 2 * kSecond, 0, 16);
  for (int second = 0; second < 18; second += 3) results.AddHang("batch", 3, second, second + 3);
  const Json why = results.Why();
  EXPECT_EQ(why["entry"], "gateway");
  EXPECT_EQ(why["hung"], 0);
}

TEST(Why, NamesAHangThatHasOutlastedTheLookBack) {
  const Json why = FakeResults().Add(kCalm, 0, 30).AddHang("gateway", 3, 30, 900).Why();
  EXPECT_EQ(why["state"], "hang");
  EXPECT_EQ(why["causes"][0]["kind"], "lock");
  EXPECT_EQ(Seconds(why["began_ns"]), 30);
}

const Route kRead{1, "GET /read"};
const Route kPay{2, "POST /pay"};

TEST(Why, NamesAHungEndpointWithFewOfTheRequests) {
  for (const double length : {15, 300}) {
    FakeResults results;
    results.Add(Calls(kPay, 20), 0, 20).Add(Calls(kRead, 200), 0, 20 + length);
    results.AddHang("gateway", 4, 20, 20 + length, kPay);
    for (const Json& why : {results.Why(), results.Why({{"endpoint", "POST /pay"}})}) {
      EXPECT_EQ(why["state"], "hang") << length;
      EXPECT_EQ(why["endpoint"], "POST /pay");
      EXPECT_THAT(why["verdict"], HasSubstr("4 requests to POST /pay have hung"));
    }
    EXPECT_EQ(results.Why({{"endpoint", "GET /read"}})["state"], "calm");
  }
}

TEST(Why, NamesSeveralHungRequestsThatMoveNoPercentile) {
  const auto why = [](const Route& route, int hung, double length, Nanos slowest = 0) {
    FakeResults results;
    results.Add(Calls(route, 300), 0, 20 + length);
    if (slowest > 0) results.Add(Calls(route, 0.5, slowest), 0, 15 + length);
    return results.AddHang("gateway", hung, 20, 20 + length, route).Why();
  };
  for (const Route& route : {kRead, Route()}) {
    for (const double length : {15, 300}) {
      const Json hang = why(route, 8, length);
      EXPECT_EQ(hang["state"], "hang") << length;
      EXPECT_THAT(hang["verdict"], ContainsRegex("^8 requests have hung .* waiting on a lock"));
    }
    EXPECT_EQ(why(route, 2, 15)["state"], "calm");
    EXPECT_EQ(why(route, 8, 15, 3 * kSecond)["state"], "calm") << "some always take seconds";
  }
}

TEST(Why, SaysThatMoreMayHangThanHostsTellOf) {
  const auto verdict = [](int hung) {
    return FakeResults().Add(kCalm, 0, 30).AddHang("gateway", hung, 30, 35).Why()["verdict"];
  };
  EXPECT_THAT(verdict(511), ContainsRegex("^511 requests have hung"));
  EXPECT_THAT(verdict(512), ContainsRegex("^at least 512 requests have hung"));
}

// The gateway answers with an error, after `extra` at the disk.
Workload Failing(const Route& route, double rate, Nanos extra = 0) {
  Workload calls = Calls(route, rate, extra);
  calls.trouble = [trouble = calls.trouble](Nanos now, Request& request) {
    trouble(now, request);
    request.nodes[0].hop.status = Status::kFailed;
  };
  return calls;
}

TEST(Why, TellsAHangThroughItsTimeOuts) {
  for (const double end : {142, 146, 170, 260, 330, 400}) {
    FakeResults results;
    results.Add(Calls(kPay, 0.5), 0, 80).Add(Failing(kPay, 0.5, 60 * kSecond), 80, end - 60);
    results.Add(Calls(kRead, 40), 0, end).AddHang("gateway", 30, end - 60, end, kPay, Kind::kDisk);
    const Json why = results.Why();
    ASSERT_FALSE(why["causes"].empty()) << end << why["verdict"];
    EXPECT_EQ(why["causes"][0]["kind"], "disk") << end;
    EXPECT_EQ(why["change"], "slower") << end << why["verdict"];
    EXPECT_LT(Seconds(why["baseline"]["to_ns"]), 90) << end;
  }
}

TEST(Why, TellsALongOutageThatHasEndedByItsOwnTime) {
  for (const double after : {15, 30, 50}) {
    FakeResults results;
    results.Add(Calls(kRead, 50, 40 * kMillisecond), 0, 70).Add(Failing(kRead, 50), 70, 370);
    const Json why = results.Add(Calls(kRead, 50, 40 * kMillisecond), 370, 370 + after).Why();
    EXPECT_EQ(why["state"], "failures") << after;
    EXPECT_THAT(why["verdict"], ContainsRegex("^(100|9[89])% of GET /read failed")) << after;
  }
}

TEST(Why, DatesNoIncidentToTheStartOfAnEarlierOne) {
  const Workload calm = Calls(kRead, 40), slow = Calls(kRead, 40, 300 * kMillisecond);
  for (const double after : {5, 15, 25, 35}) {
    FakeResults results;
    results.Add(calm, 0, 720).Add(slow, 720, 750).Add(calm, 750, 850).Add(slow, 850, 920);
    EXPECT_NEAR(Seconds(results.Add(calm, 920, 920 + after).Why()["began_ns"]), 850, 2) << after;
  }
}

TEST(Why, HintsAtNoRiseOverABaselineThatWasWorse) {
  FakeResults results;
  results.Add(Calls(kRead, 300), 0, 100).Add(Calls(kRead, 300, 500 * kMillisecond), 10, 20);
  results.Add(Calls(kRead, 300, 100 * kMillisecond), 80, 90);
  const Json why = results.Why({{"baseline", "1800000011..1800000019"}});
  EXPECT_THAT(why["note"].dump(), Not(HasSubstr("rose")));
}

TEST(Why, IsNotFinalWhileFailuresOutlastARise) {
  FakeResults results;
  results.Add(Calls(kRead, 100), 0, 90).Add(Failing(kPay, 100), 40, 90);
  const Json why = results.Add(Calls(kRead, 50, 300 * kMillisecond), 55, 65).Why();
  EXPECT_EQ(why["state"], "failures");
  EXPECT_EQ(why["range"]["to_ns"], StartOf(results.extent.windows.end));
  EXPECT_THAT(why["others"][0]["verdict"], HasSubstr(" rose "));
  EXPECT_EQ(why["final"], false);
  const Json one = results.Add(Calls(kRead, 50, 300 * kMillisecond), 40, 55).Why();
  EXPECT_THAT(one["verdict"], ContainsRegex("fail, .* rose | rose .* fail, "));
  EXPECT_EQ(one["final"], false);
}

TEST(Why, CallsTheCalleeOfMoreCallsNoLock) {
  const Workload more{.rate = 300, .trouble = [](Nanos, Request& request) {
                        for (int call = 1; call < 30; ++call) {
                          request.nodes.push_back(request.nodes[2]);
                          Workload::Spend(request, request.nodes.size() - 1,
                                          {600 * kMicrosecond, Kind::kCpu, 0});
                        }
                      }};
  const Json cause = FakeResults().Add(kCalm, 0, 20).Add(more, 20, 30).Why()["causes"][0];
  EXPECT_EQ(cause.at("calls")["tier"], "ledger");
  EXPECT_FALSE(cause.contains("lock_name"));
}

TEST(Why, NamesAQuietEndpointThatHangs) {
  FakeResults results;
  results.Add(Calls(kPay, 0.6), 0, 20).Add(Calls(kRead, 150), 0, 40);
  const Json why = results.AddHang("gateway", 12, 20, 40, kPay).Why();
  EXPECT_LT(why["baseline"]["requests"], 20);
  EXPECT_THAT(why["verdict"], HasSubstr("12 requests to POST /pay have hung"));
}

TEST(Why, BlamesAHangOnNoLongPollBesideIt) {
  const Route poll{3, "GET /poll"};
  for (const int end : {24, 28, 32, 36}) {
    FakeResults results;
    results.Add(Calls(kPay, 60), 0, 20).Add(Calls(kRead, 150), 0, end);
    results.Add(Calls(poll, 15, 4 * kSecond), 0, end - 4).AddHang("gateway", 8, 20, end, kPay);
    for (int from = 0; from < end; from += 4)
      results.AddHang("gateway", 60, from, from + 4, poll, Kind::kDisk);
    const Json why = results.Why();
    EXPECT_THAT(why["verdict"], ContainsRegex("^8 requests .*hung .* waiting on a lock$")) << end;
  }
}

TEST(Why, TakesNoSecondsBeforeTheFirstLongPollEndsAsCalm) {
  for (const double end : {15, 40, 150}) {
    const auto state = [&](double polls_from) {
      FakeResults results;
      results.Add(Calls(kRead, 150), 0, end).Add(Calls(kPay, 6, 5 * kSecond), polls_from, end - 5);
      return results.Why()["state"];
    };
    EXPECT_EQ(state(0), "calm") << end;
    EXPECT_EQ(state(6), "rise") << end;
  }
}

auto EnteringAt(std::string_view tier) {
  return [=](Nanos, Request& request) { request.nodes[0].hop.tier = tier; };
}

TEST(Why, SaysThatSteadyTrafficHasStopped) {
  for (const double silence : {15, 300, 3000}) {
    FakeResults results;
    EXPECT_EQ(results.Add(kCalm, 0, 40).Why()["state"], "calm");
    results.AddBatch(1, 0, 0, 40 + silence);
    for (const Json& why : {results.Why(), results.Why({{"range", "-15m..now"}}),
                            results.Why({{"entry", "gateway"}})}) {
      ASSERT_EQ(why["state"], "stopped") << silence << why["verdict"];
      EXPECT_THAT(why["verdict"], HasSubstr("No request has finished at gateway since"));
      EXPECT_NEAR(Seconds(why["stopped"]["since_ns"]), 40, 1 + silence / 50);
    }
    EXPECT_EQ(results.Add(kCalm, 40 + silence, 50 + silence).Why()["state"], "calm");
  }
}

TEST(Why, SaysThatTrafficHasStoppedAfterARise) {
  FakeResults results;
  const Json why = results.Add(kCalm, 0, 30).Add(kLocked, 30, 40).AddBatch(1, 0, 0, 60).Why();
  EXPECT_THAT(why["verdict"], HasSubstr(". But no request has finished at gateway since"));
  EXPECT_EQ(why["stopped"]["entry"], "gateway");
  const Json later = results.Add(kCalm, 40, 50).AddBatch(1, 0, 60, 70).Why();
  EXPECT_EQ(later["state"], "stopped");
  EXPECT_THAT(later["verdict"], ContainsRegex("^No request has finished.*; earlier, p99 rose"));
}

Json OtherAt(const Json& why, const std::string& entry) {
  for (const Json& other : why["others"]) {
    if (other["entry"] == entry) return other;
  }
  return Json::object();
}

TEST(Why, TellsOfEveryEntryTierThatStops) {
  FakeResults results;
  results.Add(kCalm, 0, 40).Add({.rate = 50, .trouble = EnteringAt("pay")}, 0, 55);
  const Json why = results.AddBatch(1, 0, 0, 80).Why();
  EXPECT_EQ(why["stopped"]["entry"], "gateway");
  EXPECT_NEAR(OtherAt(why, "pay").value("per_second", 0.0), 50, 10);
  EXPECT_THAT(why["note"].dump(), HasSubstr("also stopped at pay"));
}

TEST(Why, TellsOfEveryEntryTierThatHangs) {
  FakeResults results;
  const std::array<std::string, 8> tiers = {"a", "b", "c", "d", "e", "f", "g", "h"};
  for (const std::string& tier : tiers)
    results.Add({.rate = 50, .trouble = EnteringAt(tier)}, 0, 20).AddHang(tier, 8, 20, 30);
  const Json why = results.Why();
  EXPECT_EQ(why["state"], "hang");
  for (const std::string& tier : tiers) {
    if (why["entry"] == tier) continue;
    EXPECT_EQ(OtherAt(why, tier)["text"], "requests hang at " + tier);
  }
}

TEST(Why, TellsOfEveryEntryTierThatFails) {
  FakeResults results;
  const std::array<std::string, 6> tiers = {"a", "b", "c", "d", "e", "f"};
  for (const std::string& tier : tiers) {
    const auto fail = [&](Nanos, Request& request) {
      request.nodes[0].hop.tier = tier;
      request.nodes[0].hop.status = Status::kFailed;
    };
    results.Add({.rate = 50, .trouble = EnteringAt(tier)}, 0, 20)
        .Add({.rate = 50, .trouble = fail}, 20, 30);
  }
  const Json why = results.Why();
  EXPECT_EQ(why["others"].size(), 5);
  EXPECT_THAT(why["note"], HasSubstr("More entry tiers have"));
}

TEST(Why, KeepsTheDoubtsOfAHostThatHasNoRequestLeft) {
  struct Lossy : FakeResults {
    std::vector<WindowInfo> Windows(WindowRange range,
                                    const EntryLatencies::Wanted& wanted = {}) override {
      std::vector<WindowInfo> infos = FakeResults::Windows(range, wanted);
      for (WindowInfo& info : infos) {
        info.waiting_for = {"web-2"};
        info.head.ledger.lost[static_cast<size_t>(Loss::kRingFull)] = 1;
      }
      return infos;
    }
    std::vector<Window> WindowsThatMayHold(WindowRange, std::span<const uint64_t>) override {
      return {};
    }
  } results;
  const Json why = results.Add(kCalm, 0, 20).Why({{"host", "web-2"}});
  EXPECT_GT(why["lost_events"], 0);
  EXPECT_EQ(why["waiting_for"], Json({"web-2"}));
}

TEST(Why, FailsForLostResultsOnlyIfAskedAboutThem) {
  struct Damaged : FakeResults {
    std::vector<WindowInfo> Windows(WindowRange range,
                                    const EntryLatencies::Wanted& wanted = {}) override {
      for (const double at : {50, 90, 130}) {
        const WindowRange lost = Workload::Windows(at, at + 2);
        if (range.begin < lost.end && lost.begin < range.end) throw ResultsUnknown(lost, "lost");
      }
      return FakeResults::Windows(range, wanted);
    }
  } results;
  const Json why = results.Add(kCalm, 0, 280).Add(kLocked, 280, 300).Why();
  EXPECT_THAT(why["verdict"], HasSubstr("held by compactor"));
  EXPECT_THAT(why["note"], HasSubstr("cannot be read"));
  EXPECT_THROW(results.Why({{"range", "1800000125..1800000140"}}), ResultsUnknown);
  for (const char* verb : {"why", "incidents"})  // These also look for backlogs.
    EXPECT_THAT(LocalAnswerer(results).Ask({verb}).lines, HasSubstr("compactor"));
  Damaged in_an_incident;
  in_an_incident.Add(kCalm, 0, 40).Add(Shop(30 * kMillisecond), 40, 300);
  EXPECT_EQ(in_an_incident.Why()["state"], "too_little_data");
}

TEST(Why, TellsAnOutageFromALateHost) {
  struct Late : FakeResults {
    std::vector<WindowInfo> Windows(WindowRange range,
                                    const EntryLatencies::Wanted& wanted = {}) override {
      std::vector<WindowInfo> infos = FakeResults::Windows(range, wanted);
      for (WindowInfo& info : infos) info.waiting_for = {host};
      return infos;
    }
    std::string host = "idle-1";
  } results;
  results.Add(kCalm, 0, 40).Add({.rate = 1, .trouble = EnteringAt("probe")}, 0, 70);
  results.extent.final_before = Workload::Windows(0, 30).end;
  EXPECT_EQ(results.Why()["state"], "stopped");
  results.host = "gateway-0";
  const Json why = results.Why();
  EXPECT_EQ(why["state"], "too_little_data");
  EXPECT_THAT(why["verdict"], HasSubstr("no request has been seen at gateway since"));
  EXPECT_FALSE(why.contains("stopped"));
}

TEST(Why, CallsNoTierDownWhoseRequestsALateCallerMayHoldBack) {
  struct Late : FakeResults {
    std::vector<WindowInfo> Windows(WindowRange range,
                                    const EntryLatencies::Wanted& wanted = {}) override {
      std::vector<WindowInfo> infos = FakeResults::Windows(range, wanted);
      for (WindowInfo& info : infos) {
        if (info.window >= extent.final_before) info.waiting_for = {host};
      }
      return infos;
    }
    std::string host;
  };
  const auto only_at = [](std::string_view tier) {
    return [=](Nanos, Request& request) {
      for (Node& node : request.nodes) node.hop.tier = node.hop.host = tier;
    };
  };
  const auto state = [&](std::string_view host, double late_from) {
    Late results;
    results.Add(kCalm, 0, 5).Add({.rate = 50, .trouble = only_at("order")}, 0, 100);
    results.Add({.rate = 1, .trouble = only_at("probe")}, 0, 140);
    results.host = host;
    results.extent.final_before = Workload::Windows(0, late_from).end;
    return results.Why({{"entry", "order"}})["state"];
  };
  EXPECT_EQ(state("gateway-0", 100), "too_little_data");
  EXPECT_EQ(state("ledger-0", 100), "stopped");
  EXPECT_EQ(state("gateway-0", 80), "stopped");
  EXPECT_EQ(state("gateway-0", 120), "stopped");
}

TEST(Why, CallsNoEntryTierDownOfWhichItSeesOnlyAPart) {
  FakeResults results;
  results.Add(kCalm, 0, 40).extent.windows.end += 30 * kSecond / kWindowLength;
  results.extent.graphs_from = results.extent.windows.end;
  EXPECT_THAT(results.Why({{"tier", "ledger"}})["verdict"],
              ContainsRegex("^No request through ledger has .* at gateway .* one of them is down"));
  EXPECT_THAT(results.Why({{"tier", "gateway"}})["verdict"],
              ContainsRegex("^No request has .* at gateway .* it is down"));
}

TEST(Why, CallsThePresentNotCalmFromOldResults) {
  FakeResults results;
  const Nanos now = StartOf(results.Add(kCalm, 0, 40).extent.windows.end) + 30 * kSecond;
  const auto why = [&](std::map<std::string, std::string> parameters) {
    return Json::parse(AnswerWhy(results, {"why", std::move(parameters)}, now).lines);
  };
  for (const Json& present : {why({}), why({{"range", "-45s..now"}})}) {
    EXPECT_EQ(present["state"], "too_little_data");
    EXPECT_THAT(present["verdict"], HasSubstr(". But there is no result since "));
    EXPECT_TRUE(present.contains("unheard_since_ns"));
  }
  EXPECT_THAT(why({})["verdict"], Not(HasSubstr("no rise")));
  EXPECT_EQ(why({{"range", "-50s..-35s"}})["state"], "calm");
}

TEST(Why, DeniesNoRiseWhileAHostIsLate) {
  FakeResults results;
  results.Add(kCalm, 0, 80).late["ledger-9"] = Workload::Windows(0, 50).end;
  const Json why = results.Why();
  EXPECT_EQ(why["state"], "too_little_data");
  EXPECT_THAT(why["verdict"], AllOf(HasSubstr("may hide a rise"), Not(HasSubstr("no rise"))));
  EXPECT_EQ(results.Why({{"range", Between(30, 45)}})["state"], "calm");
}

TEST(Why, CallsThePresentNotCalmOnceEveryCollectorIsGone) {
  FakeResults results;
  const Nanos end = StartOf(results.Add(kCalm, 0, 40).extent.windows.end);
  const auto why = [&](Nanos later, std::map<std::string, std::string> parameters = {}) {
    return Json::parse(AnswerWhy(results, {"why", std::move(parameters)}, end + later).lines);
  };
  results.extent.live = false;
  EXPECT_EQ(why(30 * kSecond)["state"], "calm") << "as after a replay";
  results.extent.deserted = true;
  EXPECT_EQ(why(kSecond)["state"], "calm");
  EXPECT_EQ(why(30 * kSecond)["state"], "too_little_data");
  EXPECT_THAT(why(30 * kSecond)["verdict"], HasSubstr(". But there is no result since "));
  EXPECT_EQ(why(30 * kSecond, {{"range", "-50s..now"}})["state"], "calm");
}

TEST(Why, DatesNoRiseByWhereItsSearchBegan) {
  FakeResults results;
  results.Add(kCalm, 25, 40).Add(kLocked, 40, 55).Add(kCalm, 55, 105);
  const Json why = results.Why({{"baseline", Between(25, 35)}});
  EXPECT_EQ(why["state"], "rise");
  EXPECT_EQ(why["began_ns"], nullptr);
}

TEST(Why, TakesNoJobsEndAndNoNewProxyForAnOutage) {
  EXPECT_EQ(FakeResults().Add(kQuiet, 0, 600).AddBatch(100, 0, 500, 560).Why()["state"], "calm");
  const Workload direct{.rate = 300, .trouble = EnteringAt("order")};
  EXPECT_EQ(FakeResults().Add(kCalm, 0, 40).Add(direct, 40, 70).Why()["state"], "calm");
  EXPECT_EQ(FakeResults().Add(direct, 0, 40).Add(kCalm, 40, 70).Why()["state"], "calm");
}

TEST(Why, TellsOfADeadTierWhoseCalleeHasClientsOfItsOwn) {
  for (const double own : {200, 2000}) {
    FakeResults results;
    results.Add(kCalm, 0, 40)
        .Add({.workers = 64, .rate = own, .trouble = EnteringAt("order")}, 0, 70);
    EXPECT_EQ(results.Why()["state"], "stopped") << own;
  }
}

TEST(Why, TakesNoTierThatIsNoLongerTracedBesideSuchACalleeForDead) {
  for (const int end : {60, 62, 64, 66, 68, 240, 260}) {
    const auto direct = [](double rate) {
      return Workload{.rate = rate, .trouble = EnteringAt("order")};
    };
    FakeResults results;
    results.Add({.rate = 20}, 0, 40).Add(direct(100), 0, 40).Add(direct(120), 40, end);
    EXPECT_EQ(results.Why()["state"], "calm") << end;
  }
}

TEST(Why, TellsOfAnEntryTierWhoseCalleesGoOnUncounted) {
  const Workload orphans =
      testing::With({.trouble = EnteringAt("order")},
                    [](Nanos, Request& request) { request.origin = Origin::kUnknown; });
  for (const int end : {55, 130}) {
    const Json why = FakeResults().Add(kCalm, 0, 40).Add(orphans, 40, end).Why();
    EXPECT_EQ(why["state"], "stopped") << end;
    EXPECT_THAT(why["verdict"], ContainsRegex("at gateway since .* no longer traced"));
  }
}

TEST(Why, TakesADeadTiersLastCallsForNoTraffic) {
  for (const Origin origin : kAllOrigins) {
    const Workload orphans =
        testing::With({.trouble = EnteringAt("order")},
                      [=](Nanos, Request& request) { request.origin = origin; });
    FakeResults results;
    results.Add(kCalm, 0, 40).Add(orphans, 40, 41).extent.windows.end += 20 * kSecondWindows;
    EXPECT_EQ(results.Why()["state"], "stopped");
  }
}

TEST(Why, NamesAHangBehindATierThatIsNoLongerTraced) {
  const Json why = FakeResults().Add(kCalm, 0, 40).AddHang("order", 4, 42, 60).Why();
  EXPECT_EQ(why["state"], "hang");
  EXPECT_EQ(why["hung"], 4);
  // Not one that it never called, nor one that was open all along.
  EXPECT_EQ(FakeResults().Add(kCalm, 0, 40).AddHang("other", 4, 42, 60).Why()["state"], "stopped");
  EXPECT_EQ(FakeResults().Add(kCalm, 0, 40).AddHang("order", 4, 0, 60).Why()["state"], "stopped");
}

TEST(Why, TakesNoLongPollsThatEndWithTheRecordingForARise) {
  const Workload polls{.workers = 1000, .rate = 1, .trouble = [](Nanos now, Request& request) {
                         const Nanos held = std::min(10 * kSecond, 30 * kSecond + 1 - now);
                         request.nodes[0].hop.route = kPay;
                         Workload::Spend(request, 0, {held, Kind::kWait, 0});
                       }};
  FakeResults results;
  results.Add(Calls(kRead, 340), 0, 30.1).Add(polls, 0, 30).extent.live = false;
  EXPECT_EQ(results.Why()["state"], "calm");
}

TEST(Why, TakesNoLongPollForAHungEndpoint) {
  FakeResults results;
  results.Add(Calls(kPay, 2, 30 * kSecond), 0, 70).Add(Calls(kRead, 200), 30, 100);
  EXPECT_EQ(results.AddHang("gateway", 4, 80, 100, kPay).Why()["state"], "calm");
}

TEST(Why, ExplainsATotalStallThatIsOver) {
  for (const double length : {2, 30, 300}) {
    const double end = 20 + length + 0.25;
    const Workload stalled{.workers = 10'000, .rate = 20, .trouble = [=](Nanos now, Request& one) {
                             const auto wait = static_cast<Nanos>(end * kSecond) - now;
                             Workload::Spend(one, 2, {wait, Kind::kLock, 0});
                           }};
    FakeResults results;
    results.Add({.rate = 20}, 0, 20).Add(stalled, 20, end).AddHang("gateway", 20, 20, end);
    const Json why = results.Add({.rate = 20}, end, end + 20).Why();
    EXPECT_EQ(why["state"], "rise") << length;
    EXPECT_EQ(why["causes"][0]["kind"], "lock");
    EXPECT_NEAR(why["rise_ns"].get<double>() / kSecond, length, length / 5);
    EXPECT_THAT(why["verdict"], HasSubstr("; it ended at "));
    EXPECT_THAT(why["verdict"], Not(HasSubstr("load rose")));
  }
}

TEST(Why, FindsOneShortStallAfterARoughCalm) {
  const Workload rough{.workers = 1000, .rate = 100, .trouble = [](Nanos now, Request& request) {
                         const Nanos bump = now / kWindowLength % 3 == 0 ? 8 * kMillisecond : 0;
                         const bool stalled = now >= 12 * kSecond && now < 14 * kSecond;
                         const Nanos wait = stalled ? 14 * kSecond - now : bump;
                         Workload::Spend(request, 2, {wait, Kind::kLock, 0});
                       }};
  EXPECT_EQ(FakeResults().Add(rough, 0, 20).Why()["state"], "rise");
}

TEST(Why, TellsACrowdFromTrafficThatBeginsAfterProbes) {
  const auto why = [](const Route& later) {
    FakeResults results;
    results.Add(Calls(kRead, 2), 0, 35).Add(Calls(later, 150, 90 * kMillisecond), 35, 135);
    return results.Why();
  };
  EXPECT_EQ(why(kRead)["state"], "rise");
  EXPECT_EQ(why(kPay)["state"], "calm");
}

TEST(Why, FindsTheCalmBeforeAPauseInTraffic) {
  for (const double pause : {260, 3000, 40'000}) {
    for (const Nanos extra : {Nanos{0}, 40 * kMillisecond}) {
      const Json why = FakeResults()
                           .Add(Calls(kRead, 60), 0, 40)
                           .Add(Calls(kRead, 60, extra), 40 + pause, 60 + pause)
                           .Why();
      ASSERT_EQ(why["state"], extra > 0 ? "rise" : "calm") << pause;
      if (extra == 0) continue;
      EXPECT_EQ(why["causes"][0]["kind"], "disk");
      EXPECT_THAT(why["verdict"], Not(HasSubstr("load rose")));
    }
  }
}

TEST(Why, FindsAShortCalmBeforeALongIncident) {
  for (const double length : {270, 700, 6000}) {
    FakeResults results;
    results.Add(kQuiet, 0, 40).Add(kQuietAndLocked, 40, 40 + length);
    const Json why = results.Why();
    ASSERT_EQ(why["state"], "rise") << length;
    EXPECT_NEAR(Seconds(why["began_ns"]), 40, 5);
    const Json later = results.Add(kQuiet, 40 + length, 65 + length).Why();
    ASSERT_EQ(later["state"], "rise") << length;
    EXPECT_NEAR(Seconds(later["ended_ns"]), 40 + length, 3);
  }
}

TEST(Why, TakesNoIdleStartForTheCalmOfAllThatFollows) {
  FakeResults results;
  results.Add(Calls(kRead, 3), 0, 60).Add(Calls(kRead, 12, 20 * kMillisecond), 60, 6000);
  EXPECT_EQ(results.Why()["state"], "calm");
}

TEST(Why, SaysThatItsBaselineIsNotCalm) {
  FakeResults results;
  results.Add(Calls(kRead, 30, 40 * kMillisecond), 0, 200);
  EXPECT_EQ(results.Why()["note"], nullptr);
  EXPECT_THAT(results.Add(Calls(kRead, 30), 200, 225).Why()["note"],
              HasSubstr("The baseline is not calm"));
}

TEST(Why, NotesTheWaitOfTooFewHungRequestsToMoveThePercentile) {
  const Json why = FakeResults().Add(kCalm, 0, 40).AddHang("gateway", 3, 20, 40).Why();
  EXPECT_THAT(why["note"], ContainsRegex("3 requests have hung .*: .* waiting on a lock"));
}

TEST(Why, TakesTheEndOfAPauseInTrafficForNoMoreLoad) {
  const auto verdict = [](double rate) {
    FakeResults results;
    results.Add(Calls(kRead, 100), 0, 5).Add(Calls(kRead, 100), 15, 20);
    return results.Add(Calls(kRead, rate, 40 * kMillisecond), 20, 28).Why()["verdict"];
  };
  EXPECT_THAT(verdict(100), AllOf(HasSubstr("p99 rose"), Not(HasSubstr("load rose"))));
  EXPECT_THAT(verdict(300), HasSubstr("load rose"));
}

TEST(Why, TakesNoLongIncidentAsTheBaselineOfTheNext) {
  const Json why = FakeResults()
                       .Add(Calls(kRead, 30), 0, 100)
                       .Add(Calls(kRead, 30, 90 * kMillisecond), 100, 400)
                       .Add(Calls(kRead, 30), 400, 440)
                       .Add(Calls(kRead, 30, 30 * kMillisecond), 440, 470)
                       .Why();
  EXPECT_EQ(why["state"], "rise");
  EXPECT_NEAR(Seconds(why["began_ns"]), 440, 5);
  EXPECT_LT(why["baseline"]["latency_ns"], 5 * kMillisecond);
}

Workload SlowIn(uint32_t node, Kind kind, Nanos extra) {
  return {.workers = 1000, .rate = 80, .trouble = [=](Nanos, Request& request) {
            Workload::Spend(request, node, {extra, kind, 0});
          }};
}

TEST(Why, LetsNoCauseThatHasGoneHideThePresentOne) {
  for (const auto [ms, lull] : {std::pair(150, 3), {150, 0}, {32, 1}}) {
    FakeResults results;
    results.Add({.rate = 80}, 0, 20).Add(SlowIn(2, Kind::kDisk, ms * kMillisecond), 20, 26);
    results.Add({.rate = 80}, 26, 26 + lull)
        .Add(SlowIn(1, Kind::kSleep, 30 * kMillisecond), 26 + lull, 50);
    const Json why = results.Why();
    EXPECT_EQ(why["causes"][0]["kind"], "sleep") << ms;
    EXPECT_NEAR(Seconds(why["began_ns"]), 26 + lull, 1.5);
    EXPECT_EQ(Seconds(why["others"][0]["from_ns"]), 20);
  }
}

TEST(Why, KeepsAnIncidentThatEasesInOnePiece) {
  FakeResults results;
  results.Add({.rate = 80}, 0, 20).Add(SlowIn(2, Kind::kDisk, 150 * kMillisecond), 20, 26);
  const Json why = results.Add(SlowIn(2, Kind::kDisk, 30 * kMillisecond), 26, 50).Why();
  EXPECT_EQ(Seconds(why["began_ns"]), 20);
  EXPECT_EQ(why["others"], Json::array());
}

TEST(Why, SaysThatAnIncidentEndedWithinAGivenRange) {
  for (const double calm : {60, 900}) {
    FakeResults results;
    results.Add(kQuiet, 0, calm).Add(kQuietAndLocked, calm, calm + 100);
    const auto why = [&] { return results.Why({{"range", "-15m..now"}}); };
    EXPECT_EQ(why()["ended_ns"], nullptr);
    results.Add(kQuiet, calm + 100, calm + 125);
    EXPECT_NEAR(Seconds(why()["ended_ns"]), calm + 100, 4);
    EXPECT_THAT(why()["verdict"], HasSubstr("; it ended at "));
  }
}

TEST(Why, AnswersAsItDidAtAnEarlierTime) {
  FakeResults results;
  std::vector<Json> then;
  for (int step = 0; step < 6; ++step) {
    results.Add(step == 2 ? kLocked : kCalm, 30 * step, 30 * step + 29);
    then.push_back(results.Why());
  }
  results.Add(kLocked, 180, 190);
  for (const Json& view : then) {
    const Json link = results.Why({{"at", TimeText(view["at_ns"])}});
    for (const char* key : {"state", "verdict", "range", "baseline", "causes"})
      EXPECT_EQ(link[key], view[key]);
    EXPECT_EQ(link["final"], true);
  }
  EXPECT_THROW(results.Why({{"at", "-1h"}}), NotFound);
}

TEST(Why, SaysThatFailuresAreOverWhileTheRiseGoesOn) {
  FakeResults results;
  results.Add(Shop(0), 0, 20).Add(Shop(30 * kMillisecond, true), 20, 26);
  const Json why = results.Add(Shop(30 * kMillisecond), 26, 45).Why();
  EXPECT_THAT(why["verdict"], AllOf(HasSubstr(" failed until "), Not(HasSubstr("it ended"))));
  EXPECT_NEAR(Seconds(why["failures"]["ended_ns"]), 26, 1);
}

TEST(Why, LetsNoRiseThatIsOverHideFailures) {
  for (const double begin : {20, 45}) {
    FakeResults results;
    results.Add(Shop(0), 0, 20).Add(Shop(0, begin == 20), 20, 30);
    results.Add(Shop(900 * kMillisecond, begin == 20), 30, 34).Add(Shop(0, begin == 20), 34, 45);
    const Json why = results.Add(Shop(0, true), 45, 58).Why();
    ASSERT_NE(why["failures"], nullptr) << begin;
    EXPECT_EQ(why["failures"]["ended_ns"], nullptr);
  }
}

TEST(Why, TellsThatARiseHadEndedBeforeEveryCollectorDid) {
  FakeResults results;
  results.Add(kCalm, 0, 20).Add(kLocked, 20, 30).Add(kCalm, 30, 60);
  results.extent.live = false;
  results.extent.deserted = true;
  EXPECT_THAT(results.Why()["verdict"], HasSubstr("it ended at"));
}

TEST(Why, TakesTheLastRequestsOfAStoppedServerForNoIncident) {
  const auto state = [](Nanos latency) {
    FakeResults results;
    const Workload calm = Calls(kRead, 200, latency);
    Workload failing = calm;
    failing.trouble = [&](Nanos now, Request& request) {
      calm.trouble(now, request);
      request.nodes[0].hop.status = Status::kFailed;
    };
    return results.Add(calm, 0, 20).Add(failing, 20, 20.2).Why()["state"];
  };
  EXPECT_EQ(state(200 * kMillisecond), "calm");
  EXPECT_EQ(state(0), "failures") << "it had too few in hand";
}

TEST(Why, TellsOfFailuresThatBeginWithTheFirstEndpoints) {
  const auto failing = [](Nanos now, Request& request) {
    request.nodes[0].hop.route = kRead;
    if (now % 7 == 0) request.nodes[0].hop.status = Status::kFailed;
  };
  FakeResults results;
  results.Add(kCalm, 0, 20).Add({.rate = 300, .trouble = failing}, 20, 40);
  EXPECT_EQ(results.Why()["state"], "failures");
}

TEST(Why, GivesANewEndpointsOwnShareOfItsTime) {
  Workload exports = Calls(kPay, 20, 60 * kMillisecond);
  exports.trouble = [usual = exports.trouble](Nanos now, Request& request) {
    usual(now, request);
    Workload::Spend(request, 1, {30 * kMillisecond, Kind::kSleep, 0});
  };
  const Json why =
      FakeResults().Add(Calls(kRead, 100, 60 * kMillisecond), 0, 30).Add(exports, 20, 30).Why();
  EXPECT_THAT(why["verdict"],
              ContainsRegex("no endpoint is slower.* (3[23]% of its time is order.* sleeping|"
                            "6[56]% of its time is ledger.* disk)"));
}

TEST(Why, DeniesNoSlowerTailOfAnotherEndpoint) {
  Workload behind = Calls(kRead, 100);
  behind.trouble = [usual = behind.trouble](Nanos now, Request& request) {
    usual(now, request);
    Workload::Spend(request, 0, {now % 5 == 0 ? 60 * kMillisecond : 0, Kind::kQueue});
  };
  FakeResults results;
  results.Add(Calls(kRead, 100), 0, 20).Add(behind, 20, 30);
  const Json why = results.Add(Calls(kPay, 5, 150 * kMillisecond), 20, 30).Why();
  EXPECT_THAT(why["verdict"], AllOf(HasSubstr("rose"), Not(HasSubstr("no endpoint is slower"))));
}

TEST(Why, TakesNoStartOfTrafficLateInAWindowForMoreLoad) {
  FakeResults results;
  results.Add(Calls(kRead, 400), 0.49, 2).Add(Calls(kRead, 480, 40 * kMillisecond), 2, 6);
  EXPECT_THAT(results.Why()["verdict"], AllOf(HasSubstr("p99 rose"), Not(HasSubstr("load rose"))));
}

TEST(Why, TellsOfMoreLoadThatComesInBursts) {
  FakeResults results;
  for (int from = 0; from < 60; from += 4)
    results.Add(from < 40 ? Calls(kRead, 70) : Calls(kRead, 170, 40 * kMillisecond), from,
                from + 1);
  EXPECT_THAT(results.Why()["verdict"], HasSubstr("load rose"));
}

TEST(Why, TakesNoPauseOfOneEntryTierAndNoChanceForMoreLoad) {
  FakeResults paused;
  paused.AddBatch(5, 0, 0, 28).Add(Calls(kRead, 100), 0, 5).Add(Calls(kRead, 100), 15, 20);
  EXPECT_THAT(paused.Add(Calls(kRead, 100, 40 * kMillisecond), 20, 28).Why()["verdict"],
              AllOf(HasSubstr("p99 rose"), Not(HasSubstr("load rose"))));
  for (uint64_t id = 1; id <= 40; ++id) {
    FakeResults few;
    few.Add(Calls({id, "GET /"}, 4), 0, 60).Add(Calls({id, "GET /"}, 4, 90 * kMillisecond), 60, 62);
    EXPECT_THAT(few.Why()["verdict"], Not(HasSubstr("load rose"))) << id;
  }
}

// Each of these phrases has a test in which it must appear.
TEST(Why, SaysNothingElseOfOnePlainCauseOrOfSteadyTraffic) {
  FakeResults results;
  const Json calm = results.Add(Calls(kRead, 100), 0, 100).Add(Calls(kPay, 50), 0, 100).Why();
  results.Add(Calls(kPay, 50, 40 * kMillisecond), 100, 120);
  EXPECT_THAT(calm["verdict"], MatchesRegex("p99 is [0-9.]+ ms against [0-9.]+ ms in the baseline: "
                                            "no rise beyond noise"));
  const Json rise = results.Add(Calls(kRead, 100, 40 * kMillisecond), 100, 120).Why();
  EXPECT_THAT(rise["verdict"], MatchesRegex("p99 rose [0-9.]+ ms; [0-9]+% of it is ledger threads "
                                            "named worker waiting for the disk"));
  for (const Json& why : {calm, rise}) {
    EXPECT_EQ(why["note"], nullptr);
    EXPECT_EQ(why["doubts"], Json::array());
  }
}

TEST(Why, FindsAShortRiseUnasked) {
  for (const bool live : {false, true}) {
    for (const double start : {2, 80}) {
      FakeResults results;
      results.Add(kBusy, 0, start).Add(kBurst, start, start + 0.5).Add(kBusy, start + 1, start + 3);
      results.extent.live = live;
      const Json why = results.Why();
      EXPECT_EQ(Seconds(why["range"]["from_ns"]), start);
      EXPECT_THAT(why["verdict"], HasSubstr("on ledger-0 waiting on lock"));
    }
  }
}

// Every fifth request waits `wait` for a CPU.
Workload Crowded(Nanos wait) {
  return {.workers = 64, .trouble = [=](Nanos now, Request& request) {
            if (now % 5 == 0) Workload::Spend(request, 1, {wait, Kind::kRunqueue, 0});
          }};
}

TEST(Why, OnlyNotesABusyMomentOfTheMachineUnlessItIsGreat) {
  const auto why = [](Nanos wait) {
    return FakeResults().Add(kBusy, 0, 10).Add(Crowded(wait), 10, 11).Add(kBusy, 11, 14).Why();
  };
  const Json slight = why(15 * kMillisecond);
  EXPECT_EQ(slight["causes"], Json::array());
  EXPECT_THAT(slight["note"], ContainsRegex("There was a blip at --range .* waiting for a CPU"));
  EXPECT_EQ(why(70 * kMillisecond)["causes"][0]["kind"], "runqueue");
}

TEST(Why, ExplainsTheGreaterOfTwoRisesAndPointsToTheOther) {
  FakeResults results;
  results.Add(kBusy, 0, 5).Add(Crowded(150 * kMillisecond), 5, 5.2).Add(kBusy, 6, 20);
  results.Add(kBurst, 20, 22).Add(kBusy, 22, 26).extent.live = false;
  const Json why = results.Why();
  EXPECT_EQ(why["causes"][0]["kind"], "lock");
  const WindowRange other = Workload::Windows(5, 5.5);
  EXPECT_THAT(why["note"], HasSubstr("another rise at --range " + RangeText(other)));
}

TEST(Why, LetsNoEarlierRiseHideAHang) {
  FakeResults results;
  results.Add(kBusy, 0, 3)
      .Add(kLocked, 3, 7)
      .Add(kBusy, 7, 20)
      .AddHang("gateway", 900, 20, 26)
      .extent.live = false;
  const Json why = results.Why();
  EXPECT_THAT(why["verdict"], HasSubstr("hung for"));
  EXPECT_THAT(why["note"], HasSubstr("another rise"));
}

TEST(Why, FindsARiseAmongFewRequests) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const Workload calm{.ledgers = 1, .rate = 15, .seed = seed};
    const Workload locked{.ledgers = 1, .rate = 15, .seed = seed, .hold = 300 * kMillisecond};
    EXPECT_EQ(FakeResults().Add(calm, 0, 8).Add(locked, 8, 16).Why()["causes"][0]["kind"], "lock")
        << seed;
  }
}

TEST(Why, SearchesEachEntryTierByItself) {
  FakeResults results;
  results.Add(kCalm, 0, 12)
      .Add(kLocked, 12, 18)
      .Add(kCalm, 18, 30)
      .AddBatch(20, 800 * kMillisecond, 0, 29);
  const Json why = results.Why();
  EXPECT_EQ(why["entry"], "gateway");
  EXPECT_EQ(Seconds(why["range"]["from_ns"]), 12);
  EXPECT_EQ(why["causes"][0]["kind"], "lock");
  EXPECT_EQ(results.Why({{"entry", "batch"}})["causes"], Json::array());
}

TEST(Why, FindsTheRiseOfAMinorEntryTierThatIsAskedFor) {
  FakeResults results;
  results.Add({.rate = 4000}, 0, 24)
      .AddBatch(20, kMillisecond, 0, 15)
      .AddBatch(20, 90 * kMillisecond, 15, 20);
  const Json why = results.Why({{"entry", "batch"}});
  EXPECT_NEAR(Seconds(why["range"]["from_ns"]), 15, 1);
  EXPECT_EQ(why["causes"][0]["kind"], "disk");
}

TEST(Heatmap, AColumnIsFinalOnlyOnceNothingCanBeAddedToIt) {
  FakeResults results;
  results.Add(kCalm, 0, 10);
  Extent& extent = results.extent;
  // No wider column ends at an odd window.
  extent.final_before = extent.windows.end = (extent.windows.end - 2) | 1;
  const auto last_is_final = [&](Nanos later, std::map<std::string, std::string> parameters) {
    parameters["columns"] = "3";
    const Nanos now = StartOf(extent.windows.end) + later;
    const Json map = Json::parse(AnswerHeatmap(results, {"heatmap", parameters}, now).lines);
    EXPECT_EQ(map["columns"].front()["final"], true);
    return map["columns"].back()["final"] == true;
  };
  extent.live = true;
  EXPECT_FALSE(last_is_final(kSecond, {}));
  EXPECT_FALSE(last_is_final(kSecond, {{"range", "10s"}}));
  EXPECT_FALSE(last_is_final(kSecond, {{"range", "-10s.."}}));
  EXPECT_TRUE(last_is_final(kSecond, {{"range", "-10s..-1s"}}));
  extent.live = false;
  EXPECT_FALSE(last_is_final(0, {}));
  EXPECT_TRUE(last_is_final(60 * kSecond, {}));
}

TEST(Heatmap, KeepsEntryTiersApart) {
  FakeResults results;
  results.Add(kCalm, 0, 10).AddBatch(20, 800 * kMillisecond, 0, 9);
  const Json map =
      Json::parse(AnswerHeatmap(results, {"heatmap", {{"entry", "gateway"}}}, 0).lines);
  EXPECT_LT(map["p99_ns"], 10 * kMillisecond);
  for (const Json& column : map["columns"]) EXPECT_LT(column["p99_ns"], 10 * kMillisecond);
  EXPECT_EQ(map["entries"][0]["entry"], "batch");
  EXPECT_GT(map["entries"][0]["p50_ns"], 700 * kMillisecond);
  EXPECT_EQ(map["entries"][1]["requests"], map["requests"]);
}

TEST(Why, AnswersWithNoResultsAtAll) {
  EXPECT_EQ(FakeResults().Why()["verdict"], "No request finished in this range");
}

TEST(Answers, SayWhatHasExpired) {
  FakeResults results;
  results.Add(kCalm, 0, 10).extent.expired = true;
  const auto expired = ::testing::ThrowsMessage<NotFound>(HasSubstr("has expired"));
  EXPECT_THAT([&] { results.Why({{"range", "-2h..-1h"}}); }, expired);
  RejoinedWindows rejoined;
  AnswerRoom room;
  EXPECT_THAT([&] { AnswerShow(results, rejoined, room, {"show", {{"id", IdText({5, 5})}}}, 0); },
              expired);
  EXPECT_THAT(results.Why({{"range", "-2h..now"}})["note"], HasSubstr("have expired"));
  results.extent.graphs_from = results.extent.windows.end;
  EXPECT_THAT(LocalAnswerer(results).Ask({"requests"}).note, HasSubstr("all but the slow ones"));
}

TEST(Requests, SaySoIfTheyExpireWhileTheyAreRead) {
  struct Expiring : FakeResults {
    std::vector<Bytes> Graphs(Window /*window*/, bool /*slow_only*/) override {
      extent.graphs_from = extent.windows.end;
      return {};
    }
  } results;
  results.Add({}, 0, 2);
  EXPECT_THAT(LocalAnswerer(results).Ask({"requests"}).note, HasSubstr("all but the slow ones"));
}

TEST(Requests, SayThatALateHostHoldsSomeBack) {
  struct Late : FakeResults {
    std::vector<WindowInfo> Windows(WindowRange range,
                                    const EntryLatencies::Wanted& wanted = {}) override {
      std::vector<WindowInfo> infos = FakeResults::Windows(range, wanted);
      for (WindowInfo& info : infos) info.waiting_for = {"edge-1"};
      return infos;
    }
  } results;
  results.Add(kQuiet, 0, 5).Add(kCalm, 5, 20);
  EXPECT_EQ(LocalAnswerer(results).Ask({"requests"}).note, "");
  results.extent.final_before -= 20;
  EXPECT_THAT(LocalAnswerer(results).Ask({"requests"}).note, HasSubstr("Host edge-1 is late"));
}

TEST(Lists, SayThatResultsEndBeforeTheirRange) {
  FakeResults results;
  const Nanos now = StartOf(results.Add(kCalm, 0, 20).extent.windows.end) + 30 * kSecond;
  for (const auto answer : {AnswerBlame, AnswerSamples, AnswerWindows}) {
    EXPECT_THAT(answer(results, {"", {{"range", "-40s..-5s"}}}, now).note,
                HasSubstr("There is no result since"));
    EXPECT_EQ(answer(results, {"", {{"range", "-45s..-35s"}}}, now).note, "");
  }
  Bookmarks bookmarks;
  EXPECT_THAT(AnswerRequests(results, bookmarks, {"", {{"range", "-40s..-5s"}}}, now, kSecond).note,
              HasSubstr("There is no result since"));
}

TEST(Windows, AreNotFinalByALaterSealThanThatWhichNamesTheAbsentHosts) {
  FakeResults results;
  results.Add(kCalm, 0, 4);
  std::istringstream lines(LocalAnswerer(results).Ask({"windows"}).lines);
  int provisional = 0;
  for (std::string line; std::getline(lines, line);) provisional += !Json::parse(line)["final"];
  EXPECT_EQ(provisional, results.extent.windows.end - results.extent.final_before);
}

TEST(Requests, SaySoIfProvisionalOnesAreCountedButNotKept) {
  struct Provisional : FakeResults {
    std::vector<WindowInfo> Windows(WindowRange range,
                                    const EntryLatencies::Wanted& wanted = {}) override {
      std::vector<WindowInfo> infos = FakeResults::Windows(range, wanted);
      for (WindowInfo& info : infos) info.final = false;
      return infos;
    }
  } results;
  results.Add(kCalm, 0, 4);
  EXPECT_THAT(LocalAnswerer(results).Ask({"requests"}).note, HasSubstr("until they are final"));
  EXPECT_THAT(results.Why({{"host", "ledger-0"}})["note"], HasSubstr("until they are final"));
}

TEST(Answers, SayThatFiguresAreEstimatesOnlyWhereAPreviewIsSampled) {
  FakeResults results;
  results.Add(kCalm, 0, 4);
  const auto [begin, end] = results.extent.windows;
  const auto notes = [&] {
    LocalAnswerer answerer(results);
    return std::vector{answerer.Ask({"requests"}).note, answerer.Ask({"services"}).note,
                       results.Why({{"range", RangeText({begin, end})}})["note"].dump()};
  };
  results.extent.sampled = {{end, end + 2}};
  EXPECT_THAT(notes(), ::testing::Each(Not(HasSubstr("estimates"))));
  results.extent.sampled = {{end - 1, end + 2}};
  EXPECT_THAT(notes(), ::testing::Each(HasSubstr("estimates")));
}

TEST(Requests, SayThatANameMissesThoseOfCollectorsThatNameNothing) {
  FakeResults results;
  const auto note = [&] {
    return LocalAnswerer(results).Ask({"requests", {{"endpoint", "POST /pay"}}}).note;
  };
  results.Add(Calls(kPay, 20), 0, 2).Add(Calls(kRead, 20), 0, 2);
  EXPECT_THAT(note(), Not(HasSubstr("Not all collectors")));
  results.Add(Calls({7}, 20), 0, 2);
  EXPECT_THAT(note(), HasSubstr("Not all collectors"));
}

// A page ends after every few windows.
class Pages : public Answerer {
 public:
  Pages() { results.Add(kBusy, 0, 10); }

  Page Ask(const Question& question) override {
    if (question.parameters.contains("after")) meanwhile(results.extent);
    return AnswerRequests(results, bookmarks_, question, 0, 0);
  }
  void List(std::map<std::string, std::string> parameters = {}) {
    ForEachLine(*this, {"requests", std::move(parameters)}, [](std::string_view) {});
  }

  FakeResults results;
  std::function<void(Extent&)> meanwhile = [](Extent&) {};

 private:
  Bookmarks bookmarks_;
};

TEST(Requests, FailIfTheyExpireBetweenPages) {
  EXPECT_NO_THROW(Pages().List());
  Pages graphs;
  graphs.meanwhile = [](Extent& extent) { extent.graphs_from = extent.windows.end - 5; };
  EXPECT_THROW(graphs.List(), Incomplete);
  EXPECT_NO_THROW(graphs.List()) << "the first page's note has told of it";
  Pages windows;
  windows.meanwhile = [](Extent& extent) {
    extent.expired = true;
    extent.windows.begin = extent.windows.end - 1;
  };
  EXPECT_THROW(windows.List(), Incomplete);
}

TEST(Requests, AreNotEndedByAStitcherThatIsBehind) {
  const auto behind = ::testing::ThrowsMessage<Error>(HasSubstr("is behind"));
  Pages seal;
  seal.meanwhile = [](Extent& extent) { extent.final_before = extent.windows.begin + 1; };
  EXPECT_THAT([&] { seal.List(); }, behind);
  Pages end;
  end.meanwhile = [](Extent& extent) { extent.windows.end = extent.final_before; };
  EXPECT_THAT([&] { end.List(); }, behind);
  EXPECT_THAT([&] { Pages().List({{"final", "true"}}); }, behind);
}

TEST(Audit, BalancesOnlyIfCountsAndChecksumsAgree) {
  const auto balanced = [](uint64_t acknowledged, Tally in_graphs, bool caught_up) {
    FakeResults results;
    results.audit = {acknowledged, {.arrived = {10, 77}, .in_graphs = in_graphs}, {}, caught_up};
    return Json::parse(AnswerAudit(results, {"audit"}, 0).lines)["balanced"].get<bool>();
  };
  EXPECT_TRUE(balanced(10, {10, 77}, true));
  EXPECT_FALSE(balanced(10, {10, 78}, true)) << "one lost and one doubled";
  EXPECT_FALSE(balanced(11, {10, 77}, true));
  EXPECT_TRUE(balanced(15, {6, 1}, false));
  EXPECT_FALSE(balanced(15, {11, 1}, false));
  EXPECT_FALSE(balanced(9, {6, 1}, false));
}

TEST(Audit, CountsAsLostWithTheDisksAllThatIsInNoResult) {
  for (const uint64_t copies_lost : {3, 12}) {
    FakeResults results;
    results.audit = {12, {.arrived = {10, 77}, .in_graphs = {6, 1}}, {}, true};
    results.audit.copies_lost = copies_lost;
    EXPECT_EQ(Json::parse(AnswerAudit(results, {"audit"}, 0).lines)["lost"]["copies_lost"], 6);
  }
}

TEST(Parameters, ReadEveryFormOfTime) {
  const auto range = [](const std::string& text) {
    const Question question{"why", {{"range", text}}};
    return *Parameters(question, {"range"}, 100'000 * kSecond).Range("range", {4, 400'000});
  };
  using ::testing::FieldsAre;
  EXPECT_THAT(range("-5m..now"), FieldsAre(199'400, 200'000));
  EXPECT_THAT(range("-1d..-1h30m"), FieldsAre(27'200, 189'200));
  EXPECT_THAT(range("10.499999999..11.000000001"), FieldsAre(20, 23));
  EXPECT_THAT(range("1970-01-01T01:00:10+01:00..1970-01-01T00:00:11.5Z"), FieldsAre(20, 23));
  EXPECT_THAT(range(".."), FieldsAre(4, 400'000));
  for (const char* bad : {"", "now", "5..4", "1e3..now", "-5..now", "1..99999999999999999999",
                          "1..infinite-future"}) {
    EXPECT_THROW(range(bad), UsageError) << bad;
  }
}

TEST(Parameters, TakeOnlyTrueOrFalseAsASwitch) {
  FakeResults results;
  EXPECT_THROW(LocalAnswerer(results).Ask({"requests", {{"brief", "yes"}}}), UsageError);
}

TEST(Words, TellAHolderFromWaitersOfTheSameName) {
  const std::string route = std::string("postgres") + kRouteEnd;
  EXPECT_EQ(Describe({.route = route,
                      .host = "db-1",
                      .thread = "postgres",
                      .holder = "postgres",
                      .holder_tid = 27,
                      .kind = Kind::kLock}),
            "postgres threads on db-1 waiting on a lock, held by postgres thread 27");
}

TEST(Words, SpeakOfAnotherThreadOnlyInAWaitForOne) {
  const auto waiting_in = [](uint16_t syscall) {
    return Describe({.route = "edge", .syscall = syscall, .kind = Kind::kWait});
  };
  EXPECT_EQ(waiting_in(Segment::kNoSyscall), "the edge tier waiting to be resumed");
  EXPECT_EQ(waiting_in(SYS_wait4), "the edge tier waiting for a child process (in wait4)");
  EXPECT_EQ(waiting_in(SYS_futex), "the edge tier waiting for another thread (in futex)");
}

TEST(Words, KeepTextAndEscapeAllElse) {
  EXPECT_EQ(Printable("wörker-日本"), "wörker-日本");
  EXPECT_EQ(Printable("a\n\x1b[m"), "a\\x0a\\x1b[m");
  EXPECT_EQ(Printable("cut\xe6\x97"), "cut\\xe6\\x97");
  EXPECT_EQ(Printable("\xc0\xaf\xc2\x9b\xed\xa0\x80"), "\\xc0\\xaf\\xc2\\x9b\\xed\\xa0\\x80");
}

TEST(Words, RoundDurationsToThreeDigits) {
  EXPECT_EQ(DurationText(39'849'000), "39.8 ms");
  EXPECT_EQ(DurationText(999'600), "1 ms");
  EXPECT_EQ(DurationText(-1500), "-1.5 us");
  EXPECT_EQ(DurationText(7200 * kSecond), "120 min");
}

}  // namespace
}  // namespace stitch
