// Incidents that overlap, follow each other or only seem to be there.
#include <gmock/gmock.h>

#include "base/core/known_bug.h"
#include "query/answers/fake_results_test.h"
#include "query/answers/local_answerer.h"

namespace stitch {
namespace {

using ::testing::AllOf;
using testing::Calls;
using testing::FakeResults;
using ::testing::HasSubstr;
using testing::Json;
using ::testing::Not;
using testing::Seconds;
using testing::With;
using testing::Workload;

const Route kRead{1, "GET /read"};
const Route kPay{2, "POST /pay"};
constexpr uint32_t kGateway = 0;
constexpr uint32_t kOrder = 1;
constexpr uint32_t kLedger = 2;

// So many tenths get that code from `node`, and its callers pass it on.
Workload Failing(const Workload& workload, uint32_t node, int tenths, Code code) {
  return With(workload, [=](Nanos now, Request& request) {
    for (uint32_t at = 0; at <= node && now % 10 < tenths; ++at) {
      request.nodes[at].hop.status = code >= 500 ? Status::kFailed : Status::kClientError;
      request.nodes[at].hop.code = code;
    }
  });
}

Workload Sleeping(const Workload& workload, Nanos ms) {
  return With(workload, [=](Nanos, Request& request) {
    Workload::Spend(request, kOrder, {ms * kMillisecond, Kind::kSleep, 0});
  });
}

// Its first request is the first of a new listener at the entry.
Workload Launched(const Workload& workload, Nanos not_listening = kNeverListened,
                  bool new_program = true) {
  return With(workload, [=, first = std::make_shared<bool>(true)](Nanos, Request& request) {
    if (!std::exchange(*first, false)) return;
    request.nodes[kGateway].hop.first_of_program = new_program;
    request.nodes[kGateway].hop.not_listening = not_listening;
  });
}

Workload At(const char* tier, const Workload& workload) {
  return With(workload, [=](Nanos, Request& request) { request.nodes[kGateway].hop.tier = tier; });
}

// The cluster goes on hearing from its hosts.
void GoOnUntil(double end, FakeResults& results) {
  results.extent.windows.end = Workload::Windows(0, end).end;
  results.extent.final_before = results.extent.windows.end - 2;
}

std::vector<Json> Listed(FakeResults& results) {
  LocalAnswerer answerer(results, {}, 1, [&] { return StartOf(results.extent.windows.end); });
  std::vector<Json> rows;
  ForEachLine(answerer, {"incidents"}, [&](auto line) { rows.push_back(Json::parse(line)); });
  return rows;
}

void ExpectTold(FakeResults& results, const auto& matcher) {
  const Json why = results.Why();
  EXPECT_THAT(why["verdict"].dump() + why["note"].dump(), matcher);
  EXPECT_THAT(Json(Listed(results)).dump(), matcher);
}

TEST(Overlaps, FailuresAreToldBesideOthersWithAnotherCulprit) {
  for (const Code code : {429, 500}) {
    for (const double second : {20, 32}) {
      for (const double rate : {15, 150}) {
        SCOPED_TRACE(fmt::format("{} {} {}", code, second, rate));
        FakeResults results;
        results.Add(Calls(kRead, 120), 0, 20).Add(Calls(kPay, rate), 0, second);
        results.Add(Failing(Calls(kRead, 120), kOrder, 10, code), 20, 44);
        results.Add(Failing(Calls(kPay, rate), kLedger, 10, 503), second, 44);
        ExpectTold(results, AllOf(HasSubstr("begin in order"), HasSubstr("begin in ledger")));
      }
    }
  }
}

TEST(Overlaps, ACulpritThatIsMendedGivesWayToTheNext) {
  FakeResults results;
  results.Add(Calls(kPay, 100), 0, 15).Add(Failing(Calls(kPay, 100), kOrder, 10, 500), 15, 40);
  results.Add(Failing(Calls(kPay, 100), kLedger, 3, 503), 40, 55);
  EXPECT_THAT(results.Why()["verdict"], AllOf(HasSubstr("ledger"), Not(HasSubstr("order"))));
  const std::vector<Json> rows = Listed(results);
  ASSERT_EQ(rows.size(), 2);
  EXPECT_NEAR(Seconds(rows[0]["ended_ns"]), 40, 1);
  EXPECT_NEAR(Seconds(rows[1]["began_ns"]), 40, 1);
  results.extent.live = false;
  EXPECT_THAT(results.Why()["verdict"], HasSubstr("ledger"));
}

TEST(Overlaps, EachCulpritHasItsOwnTurnsEvenInARise) {
  for (const Nanos ms : {0, 200}) {
    const Workload ill = Sleeping(Calls(kPay, 60), ms);
    FakeResults results;
    results.Add(Calls(kPay, 60), 0, 15).Add(Failing(ill, kOrder, 10, 500), 15, 27);
    results.Add(Failing(ill, kLedger, 10, 503), 27, 39).Add(Failing(ill, kOrder, 10, 500), 39, 51);
    std::vector<Json> rows = Listed(results);
    std::erase_if(
        rows, [](const Json& row) { return row.dump().find("in ledger") == std::string::npos; });
    ASSERT_EQ(rows.size(), 1) << ms;
    EXPECT_THAT(rows[0]["verdict"], Not(HasSubstr("begin in order")));
    EXPECT_NEAR(Seconds(rows[0]["began_ns"]), 27, 1);
    EXPECT_NEAR(Seconds(rows[0]["ended_ns"]), 39, 1);
  }
}

TEST(Overlaps, FailuresFromTheStartGiveWayToTheNextCulprit) {
  FakeResults results;
  results.Add(Failing(Calls(kPay, 100), kOrder, 5, 500), 0, 20);
  results.Add(Failing(Calls(kPay, 100), kLedger, 5, 500), 20, 45);
  const std::string verdict = results.Why()["verdict"];
  ASSERT_THAT(verdict, HasSubstr("ledger"));
  EXPECT_THAT(verdict, Not(HasSubstr("order")));
}

TEST(Overlaps, HostsOfOneTierThatFailInTurnAreTwo) {
  const auto at = [](const char* host, int tenths) {
    return With(Failing(Calls(kPay, 50), kLedger, tenths, 500),
                [=](Nanos, Request& request) { request.nodes[kLedger].hop.host = host; });
  };
  FakeResults results;
  results.Add(at("ledger-1", 0), 0, 20).Add(at("ledger-1", 6), 20, 40);
  results.Add(at("ledger-1", 0), 40, 60);
  results.Add(at("ledger-2", 0), 0, 40).Add(at("ledger-2", 6), 40, 60);
  const Json why = results.Why();
  ASSERT_EQ(why["failures"]["tier"], "ledger");
  EXPECT_EQ(why["failures"]["host"], "ledger-2");
}

TEST(Overlaps, ACauseBetweenTwoTimesOfAnotherHasItsOwnTurn) {
  for (const double back : {50, 65}) {
    SCOPED_TRACE(back);
    const Workload usual = Calls(kPay, 60);
    FakeResults results;
    results.Add(usual, 0, 20).Add(Sleeping(usual, 150), 20, 35);
    results.Add(Calls(kPay, 60, 150 * kMillisecond), 35, back);
    results.Add(Sleeping(usual, 150), back, back + 15).Add(usual, back + 15, back + 35);
    const std::vector<Json> rows = Listed(results);
    ASSERT_EQ(rows.size(), 3);
    for (const size_t at : {0, 2}) EXPECT_THAT(rows[at]["verdict"], HasSubstr("sleeping"));
    EXPECT_THAT(rows[1]["verdict"], AllOf(HasSubstr("disk"), Not(HasSubstr("sleeping"))));
    EXPECT_NEAR(Seconds(rows[1]["began_ns"]), 35, 1);
    EXPECT_NEAR(Seconds(rows[1]["ended_ns"]), back, 1);
  }
}

TEST(Overlaps, AreToldApartInWhatAnEarlierReleaseStored) {
  const Workload usual = Calls(kPay, 60);
  FakeResults results;
  results.with_culprits = false;
  results.Add(usual, 0, 20).Add(Sleeping(usual, 150), 20, 35);
  results.Add(Calls(kPay, 60, 150 * kMillisecond), 35, 50).Add(usual, 50, 70);
  results.Add(Failing(usual, kOrder, 5, 500), 70, 85).Add(Failing(usual, kLedger, 5, 500), 85, 100);
  std::vector<std::string> verdicts;
  for (const Json& row : Listed(results)) verdicts.push_back(row["verdict"]);
  EXPECT_THAT(verdicts,
              ::testing::ElementsAre(HasSubstr("sleeping"), HasSubstr("disk"),
                                     HasSubstr("begin in order"), HasSubstr("begin in ledger")));
}

TEST(Overlaps, ACauseOnTopOfALastingOneIsNotToldAsGoingOn) {
  const auto lasting = [](Nanos ms_on_top) {
    return With(Calls(kPay, 50), [=](Nanos now, Request& request) {
      if (Mix(now) % 100 < 15)
        Workload::Spend(request, kOrder, {60 * kMillisecond, Kind::kSleep, 0});
      if (ms_on_top > 0 && Mix(now + 1) % 100 < 20)
        Workload::Spend(request, kLedger, {ms_on_top * kMillisecond, Kind::kSleep, 0});
    });
  };
  FakeResults results;
  results.Add(Calls(kPay, 50), 0, 20).Add(lasting(0), 20, 42);
  results.Add(lasting(80), 42, 56).Add(lasting(0), 56, 80);
  std::string going_on;
  for (const Json& row : Listed(results)) {
    if (row["ended_ns"].is_null()) going_on += row["verdict"].get<std::string>();
  }
  ASSERT_THAT(going_on, HasSubstr("sleeping"));
  EXPECT_THAT(going_on, AllOf(HasSubstr("order"), Not(HasSubstr("ledger"))));
}

TEST(Overlaps, ABaselineThatMovesBeforeFailuresLeavesOutAStall) {
  for (const double stall : {0, 50}) {
    SCOPED_TRACE(stall);
    const Workload usual = Calls(kPay, 60);
    FakeResults results;
    results.Add(Sleeping(usual, 900), stall, stall + 1).Add(usual, 0, stall);
    results.Add(usual, stall + 1, stall + 20);
    results.Add(Failing(usual, kOrder, 3, 500), stall + 20, stall + 35);
    results.Add(Calls(kPay, 60, 120 * kMillisecond), stall + 35, stall + 55);
    ExpectTold(results, AllOf(HasSubstr("disk"), Not(HasSubstr("rose -"))));
  }
}

TEST(Overlaps, ARiseIsToldBesideAnyNumberOfSlowEndpoints) {
  for (const uint64_t endpoints : {2, 8, 20}) {
    FakeResults results;
    for (uint64_t id = 10; id < 10 + endpoints; ++id) {
      results.Add(Calls({id}, 30), 0, 15).Add(Calls({id}, 30, 200 * kMillisecond), 15, 41);
    }
    results.Add(Calls(kPay, 12), 0, 27).Add(Sleeping(Calls(kPay, 12), 100), 27, 41);
    ExpectTold(results, AllOf(HasSubstr("disk"), HasSubstr("sleeping")));
  }
}

TEST(Overlaps, ARiseIsToldBesideAHang) {
  FakeResults results;
  results.Add(Calls(kRead, 4), 0, 15).AddHang("gateway", 100, 15, 42, kRead);
  results.Add(Calls(kPay, 100), 0, 27).Add(Sleeping(Calls(kPay, 100), 400), 27, 42);
  ExpectTold(results, AllOf(HasSubstr("hung"), HasSubstr("sleeping")));
}

TEST(Overlaps, AFewHungRequestsComeBeforeASmallRise) {
  FakeResults results;
  results.Add(Calls(kPay, 400), 0, 25).Add(Sleeping(Calls(kPay, 400), 15), 25, 40);
  EXPECT_THAT(results.AddHang("gateway", 8, 22, 40, kPay).Why()["verdict"], HasSubstr("have hung"));
}

TEST(Overlaps, AnOutageComesBeforeALaterSmallRiseElsewhere) {
  const Workload failing = Failing(Calls(kPay, 50), kLedger, 10, 500);
  FakeResults results;
  results.Add(Calls(kPay, 50), 0, 15).Add(failing, 15, 60).Add(Sleeping(failing, 30), 60, 70);
  results.extent.live = false;
  EXPECT_THAT(results.Why()["verdict"], HasSubstr("begin in ledger"));
  ExpectTold(results, HasSubstr("sleeping"));
}

TEST(Overlaps, ARiseIsToldAtAnEntryTierWithFewOfTheRequests) {
  FakeResults results;
  results.Add(At("assets", Calls(kRead, 400)), 0, 40).Add(Sleeping(Calls(kPay, 15), 300), 0, 20);
  results.Add(Sleeping(Calls(kPay, 15), 900), 20, 40);
  ExpectTold(results, HasSubstr("sleeping"));
}

TEST(Outages, AreListedWithTheirEndAndHideNoLaterOne) {
  FakeResults results;
  results.Add(Calls(kPay, 100), 0, 15).Add(Launched(Calls(kPay, 100)), 35, 43);
  EXPECT_EQ(results.Why()["state"], "stopped");
  EXPECT_NEAR(Seconds(results.Why()["stopped"]["ended_ns"]), 35, 1);
  GoOnUntil(63, results);
  EXPECT_EQ(results.Why()["stopped"]["ended_ns"], nullptr);
  EXPECT_NEAR(Seconds(results.Why()["stopped"]["since_ns"]), 43, 1);
  results.Add(Launched(Calls(kPay, 100)), 70, 400);
  EXPECT_EQ(results.Why()["state"], "calm");
  const std::vector<Json> rows = Listed(results);
  ASSERT_EQ(rows.size(), 2);
  EXPECT_NEAR(Seconds(rows[0]["began_ns"]), 15, 4);
  EXPECT_NEAR(Seconds(rows[1]["ended_ns"]), 70, 4);
  EXPECT_EQ(results.Why({{"incident", rows[1]["incident"]}})["verdict"], rows[1]["verdict"]);
}

TEST(Outages, AreToldByTheListenerAndNotByARestart) {
  FakeResults closed;
  closed.Add(Calls(kPay, 50), 0, 25).Add(Launched(Calls(kPay, 50), 20 * kSecond, false), 45, 60);
  ExpectTold(closed, HasSubstr("was not listening for 20 s"));
  FakeResults paused;
  paused.Add(Calls(kPay, 50), 0, 25).Add(Launched(Calls(kPay, 50), kSecond / 5), 45, 60);
  EXPECT_EQ(paused.Why()["state"], "calm");
  ExpectTold(paused, AllOf(HasSubstr("its clients had paused"), Not(HasSubstr("listen"))));
}

TEST(Outages, AreNoneWhileOneHostListens) {
  const auto second = [](const Workload& workload) {
    return With(workload,
                [](Nanos, Request& each) { each.nodes[kGateway].hop.host = "gateway-1"; });
  };
  for (const bool both : {false, true}) {
    FakeResults results;
    results.Add(Calls(kPay, 50), 0, 35).Add(second(Calls(kRead, 50)), 0, 7);
    results.Add(Launched(Calls(kPay, 50), both ? 15 * kSecond : 0, false), 50, 65);
    results.Add(second(Launched(Calls(kRead, 50), 36 * kSecond, false)), 50, 65);
    EXPECT_EQ(results.Why()["state"], both ? "stopped" : "calm");
    ExpectTold(results, Not(HasSubstr("36 s")));
  }
}

TEST(Outages, ComeBeforeARiseAtAnotherTier) {
  const Workload site = At("site", Calls(kRead, 100));
  FakeResults results;
  results.Add(site, 0, 45).Add(Sleeping(site, 500), 45, 65).Add(Calls(kPay, 100), 0, 50);
  EXPECT_EQ(results.Why()["state"], "stopped");
  ExpectTold(results, AllOf(HasSubstr("No request"), HasSubstr("sleeping")));
}

TEST(Stalls, OfAFewClientsLastThoughTheirFirstRequestsFinish) {
  for (const int clients : {1, 2, 4}) {
    FakeResults results;
    results.Add(Calls(kPay, 5 * clients), 0, 35);
    for (int each = 0; each < clients; ++each)
      results.Add(Sleeping(Calls(kPay, 1e-3), 25'000), 35 + 0.05 * each, 35.3);
    EXPECT_EQ(results.Why()["state"], "rise") << clients;
    results.AddHang("gateway", clients, 60, 70, kPay, Kind::kSleep);
    EXPECT_THAT(results.Why()["state"], ::testing::AnyOf("rise", "hang")) << clients;
  }
}

TEST(Stalls, ThatAreNoIncidentLeaveAPeriodOnePercentile) {
  FakeResults results;
  results.Add(Calls(kPay, 4), 0, 60).AddHang("gateway", 1, 38.5, 40, kPay);
  const auto why = [&](double range, double baseline) {
    return results.Why({{"range", testing::Between(range, range + 20)},
                        {"baseline", testing::Between(baseline, baseline + 20)},
                        {"percentile", "99.9"}});
  };
  const Json first = why(20, 0);
  ASSERT_EQ(first["hung"], 1);
  EXPECT_EQ(first["range"]["latency_ns"], why(40, 20)["baseline"]["latency_ns"])
      << first["verdict"];
}

TEST(Stalls, AHangLeavesAPeriodOnePercentile) {
  FakeResults results;
  results.Add(Calls(kPay, 20), 0, 60).AddHang("gateway", 30, 25, 40, kPay);
  const std::string period = testing::Between(20, 40);
  const Json first = results.Why({{"range", period}, {"baseline", testing::Between(0, 20)}});
  const Json later = results.Why({{"range", testing::Between(40, 60)}, {"baseline", period}});
  ASSERT_EQ(first["state"], "hang");
  EXPECT_EQ(first["range"]["latency_ns"], later["baseline"]["latency_ns"]);
}

TEST(Outages, TheEndOfALoadTestIsNone) {
  FakeResults results;
  GoOnUntil(120, results.Add(Calls(kPay, 50), 0, 60));
  KnownBug("it looks like a cut in the network",
           [&] { EXPECT_NE(results.Why()["state"], "stopped"); });
}

TEST(Outages, APauseHidesNoLaterOneAndAJobsRestsAreNone) {
  FakeResults cut;
  cut.Add(Calls(kPay, 100), 0, 60).Add(Calls(kPay, 100), 80, 100);
  GoOnUntil(120, cut);
  EXPECT_EQ(cut.Why()["state"], "stopped");
  for (const double runs_for : {5, 25}) {
    FakeResults job;
    for (double from = 0; from < 200; from += 40) job.Add(Calls(kPay, 100), from, from + runs_for);
    EXPECT_TRUE(Listed(job).empty());
  }
}

TEST(Outages, OfATierThatWasDeployedLateCount) {
  FakeResults results;
  results.Add(At("site", Calls(kRead, 100)), 0, 65).Add(Launched(Calls(kPay, 100)), 30, 50);
  GoOnUntil(65, results);
  EXPECT_EQ(results.Why()["state"], "stopped");
}

TEST(Outages, OfRefusalsAreNoBaseline) {
  const Workload usual = Calls(kPay, 100, 80 * kMillisecond);
  FakeResults results;
  results.Add(usual, 0, 15).Add(Failing(Calls(kPay, 100), kGateway, 10, 401), 15, 30);
  results.Add(usual, 30, 45);
  ExpectTold(results, Not(HasSubstr("rose")));
}

TEST(Mix, LessGoodTrafficMakesNoFailures) {
  FakeResults results;
  results.Add(Failing(Calls(kPay, 6), kGateway, 8, 401), 0, 40);
  results.Add(Calls(kRead, 300), 0, 20).Add(Calls(kRead, 40), 20, 40);
  ExpectTold(results, Not(HasSubstr("refused")));
}

TEST(Mix, AnEndpointThatFellIsNamed) {
  FakeResults results;
  results.Add(Calls(kPay, 2, 300 * kMillisecond), 0, 50);
  results.Add(Calls(kRead, 600), 0, 25).Add(Calls(kRead, 40), 25, 50);
  EXPECT_THAT(results.Why()["verdict"], HasSubstr("GET /read went from"));
}

TEST(Mix, AnEndpointThatFellIsNamedThoughTheSlowOneGrewALittle) {
  FakeResults results;
  results.Add(Calls(kPay, 2, 300 * kMillisecond), 0, 25)
      .Add(Calls(kPay, 4, 300 * kMillisecond), 25, 50);
  results.Add(Calls(kRead, 600), 0, 25).Add(Calls(kRead, 40), 25, 50);
  EXPECT_THAT(results.Why()["verdict"], HasSubstr("GET /read went from"));
}

TEST(Mix, NoEndpointIsSlowerIsSaidOnlyIfSo) {
  for (const Nanos main : {100, 140}) {
    FakeResults results;
    results.Add(Sleeping(Calls(kPay, 150), 100), 0, 15)
        .Add(Sleeping(Calls(kPay, 150), main), 15, 27);
    results.Add(Calls(kRead, 0.4, 600 * kMillisecond), 0, 15);
    results.Add(Calls(kRead, 8, 600 * kMillisecond), 15, 27);
    const std::string verdict = results.Why()["verdict"];
    EXPECT_EQ(verdict.find("no endpoint is slower") != verdict.npos, main == 100) << verdict;
  }
}

TEST(Overlaps, AnotherTiersFailuresAreNoPartOfARise) {
  const Workload job = With(At("reports", Calls(kRead, 20)),
                            [](Nanos, Request& request) { request.origin = Origin::kInternal; });
  FakeResults results;
  results.Add(Calls(kPay, 100), 0, 20).Add(Sleeping(Calls(kPay, 100), 200), 20, 50);
  results.Add(job, 0, 35).Add(Failing(job, kGateway, 10, 500), 35, 50);
  const Json why = results.Why();
  EXPECT_EQ(why["failures"], nullptr);
  EXPECT_THAT(why["note"].dump(), HasSubstr("begin in reports"));
}

}  // namespace
}  // namespace stitch
