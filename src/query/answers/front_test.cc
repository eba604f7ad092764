// Requests from outside that enter at a tier which the front calls, as an import's do.
#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

using ::testing::HasSubstr;

Workload Site(Nanos extra = 0) { return Calls({1, "GET /"}, 30, extra); }

// Straight to the last tier, and far more than the site has.
Workload Import(Nanos extra = 0) {
  return With(Calls({2, "INSERT"}, 200), [=](Nanos, Request& request) {
    request.nodes = {request.nodes[2]};
    request.nodes[0].parent = request.nodes[0].call = kNone;
    request.nodes[0].hop.calls.clear();
    request.path.clear();
    request.latency = 0;
    Workload::Spend(request, 0, {kMillisecond + extra, Kind::kDisk, 0});
  });
}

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

TEST(Front, CanBeGiven) {
  FakeResults results;
  results.Add(Site(), 0, 90).Add(Import(), 0, 90);
  EXPECT_EQ(results.Why({{"front", "ledger"}})["entry"], "ledger");
  EXPECT_THROW(results.Why({{"front", "gatewy"}}), NotFound);
  EXPECT_THROW(results.Why({{"front", "gateway,"}}), UsageError);
}

TEST(Front, IsWhatAProfileIsOf) {
  FakeResults results;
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
