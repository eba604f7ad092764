// Requests from outside that enter at a tier which the front calls, as an import's do.
#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

using ::testing::HasSubstr;

Workload Site(Nanos extra = 0) { return Calls({1, "GET /"}, 30, extra); }

TEST(Front, IsWhatACalmVerdictIsAboutHoweverBusyATierBehindIt) {
  const Json why = FakeResults().Add(Site(), 0, 90).Add(Import(), 0, 90).Why();
  EXPECT_EQ(why["entry"], "gateway");
  EXPECT_EQ(why["front"], Json({"gateway"}));
}

TEST(Front, HasNotStoppedBecauseAnImportHasEnded) {
  const Json why = FakeResults().Add(Import(), 0, 60).Add(Site(), 60, 150).Why();
  EXPECT_EQ(why["state"], "calm") << why["verdict"];
  EXPECT_EQ(why["entry"], "gateway");
}

TEST(Front, LeadsIfItHasTroubleAndElseWhatIsBehindItDoes) {
  for (const Nanos ms : {0, 20}) {
    FakeResults results;
    results.Add(Site(), 0, 40).Add(Site(ms * kMillisecond), 40, 60);
    const Json why = results.Add(Import(), 0, 40).Add(Import(500 * kMillisecond), 40, 60).Why();
    ASSERT_EQ(why["state"], "rise");
    EXPECT_EQ(why["entry"], ms == 0 ? "ledger" : "gateway");
    EXPECT_THAT((ms == 0 ? why : why["others"].at(0))["verdict"], HasSubstr("behind the front"));
  }
}

TEST(Front, KeepsATierThatAProbeCallsNowAndThen) {
  FakeResults results;
  results.Add(Import(), 0, 90).Add(Calls({3, "GET /probe"}, 1), 0, 90);
  EXPECT_EQ(results.Why()["front"], Json({"gateway", "ledger"}));
  EXPECT_EQ(results.Why()["entry"], "ledger");
}

// Requests at a tier that no other tier calls.
Workload Aside(const Route& route) {
  return With(Import(), [=](Nanos, Request& request) {
    request.nodes[0].hop.tier = "aside";
    request.nodes[0].hop.route = route;
  });
}

TEST(Front, LacksAStoreThatOnlyWorkersUse) {
  const auto front = [](const Route& route) {
    return FakeResults().Add(Site(), 0, 30).Add(Aside(route), 0, 30).Why()["front"];
  };
  EXPECT_EQ(front({4, "select #12ab"}), Json({"gateway"}));
  EXPECT_EQ(front({4, "GET /logo"}), Json({"aside", "gateway"}));
  EXPECT_EQ(front({4, ""}), Json({"aside", "gateway"}));
}

TEST(Front, HasAStoreWhereThereIsNoApplication) {
  FakeResults results;
  results.Add(Import(), 0, 30).Add(Aside({4, "GET /metrics"}), 0, 30);
  EXPECT_EQ(results.Why()["front"], Json({"aside", "ledger"}));
}

TEST(Front, IsNotAlarmedByAFewMillisecondsBehindIt) {
  for (const Origin origin : {Origin::kOutside, Origin::kInternal}) {
    const auto import = [&](Nanos extra) {
      return With(Import(extra), [=](Nanos, Request& request) { request.origin = origin; });
    };
    FakeResults results;
    results.Add(Site(), 0, 90).Add(import(0), 0, 60).Add(import(3 * kMillisecond), 60, 90);
    EXPECT_EQ(results.Why()["state"], "calm");
    EXPECT_EQ(results.Why({{"entry", "ledger"}})["state"], "rise");
  }
}

TEST(Front, IsNotAlarmedByWaitsBetweenMessagesThatCannotBeRead) {
  for (const uint8_t flags : {uint8_t{0}, kHopUnsplit}) {
    const auto rests = [&](Nanos wait) {
      return With(Import(), [=](Nanos, Request& request) {
        request.origin = Origin::kInternal;
        request.nodes[0].hop.flags = flags;
        request.doubts.Add(Doubt::kMissingCaller);
        Workload::Spend(request, 0, {wait, Kind::kWait, 0});
      });
    };
    FakeResults results;
    results.Add(Site(), 0, 60).Add(rests(0), 0, 40).Add(rests(kSecond), 40, 59);
    EXPECT_EQ(results.Why()["state"], flags == 0 ? "rise" : "calm");
  }
}

TEST(Front, CanBeGiven) {
  FakeResults results;
  results.Add(Site(), 0, 90).Add(Import(), 0, 90);
  EXPECT_EQ(results.Why({{"front", "ledger"}})["entry"], "ledger");
  EXPECT_THROW(results.Why({{"front", "gatewy"}}), NotFound);
  EXPECT_THROW(results.Why({{"front", "gateway,"}}), UsageError);
}

TEST(Front, IsWhatAProfileIsOf) {
  FakeResults results;
  results.Add(Aside({4, "select #12ab"}), 0, 30);
  results.Add(Site(), 0, 30).Add(Import(), 0, 30).extent.graphs_from = results.extent.windows.end;
  const auto requests = [&](std::map<std::string, std::string> parameters) {
    const Page page = AnswerProfile(results, {"profile", std::move(parameters)}, 0);
    EXPECT_THAT(page.note, HasSubstr("entered at the front tier"));
    return Json::parse(page.lines.substr(0, page.lines.find('\n')))["requests"].get<double>();
  };
  EXPECT_NEAR(requests({}), 900, 100);
  EXPECT_NEAR(requests({{"front", "ledger"}}), 6000, 300);
}

}  // namespace
}  // namespace stitch::testing
