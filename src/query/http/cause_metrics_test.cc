#include "query/http/cause_metrics.h"

#include <gmock/gmock.h>

namespace stitch {
namespace {

using ::testing::HasSubstr;
using Json = Exposition::Json;

// A thousand tiers, each with a rise that has a hundred causes.
struct HugeEstate : Answerer {
  Page Ask(const Question& question) override {
    Page page;
    page.note = "A host is late.";
    Json others;
    for (int i = 0; i < tiers; ++i) {
      const std::string tier = fmt::format("t{}", i);
      page.lines += Json{{"tier", tier}, {"kind", "cpu"}, {"ns", kSecond}}.dump() + "\n";
      others.push_back({{"entry", tier}});
    }
    if (question.name == "blame") return page;
    const Json cause = {{"tier", "db"},      {"host", nullptr}, {"kind", "lock"},
                        {"holder", nullptr}, {"share", 0.01},   {"text", "a \"lock\""}};
    const Json side = {{"latency_ns", kSecond}};
    const std::string entry = question.parameters.empty() ? "t0" : question.parameters.at("entry");
    return {Json{{"entry", entry},
                 {"endpoint", "GET /a"},
                 {"others", others},
                 {"causes", std::vector(100, cause)},
                 {"range", side},
                 {"baseline", side},
                 {"ended_ns", entry == "t1" ? Json(5) : Json()}}
                .dump()};
  }

  int tiers = 1000;
};

size_t Series(const std::string& text) { return std::ranges::count(text, '{'); }

TEST(CauseMetrics, LightTiersShareOneLabelAndLoseNoTime) {
  HugeEstate estate;
  Exposition out;
  WriteBlame(estate, 10, out);
  const std::string text = out.Take();
  EXPECT_EQ(Series(text), 21);
  EXPECT_THAT(text, HasSubstr("stitch_blame_seconds{tier=\"(other)\",kind=\"cpu\"} 98\n"));
}

TEST(CauseMetrics, AScrapeLogsNothing) {
  HugeEstate estate;
  Exposition out;
  ::testing::internal::CaptureStderr();
  WriteBlame(estate, 10, out);
  EXPECT_EQ(::testing::internal::GetCapturedStderr(), "");
}

TEST(CauseMetrics, EachRiseThatGoesOnHasAVerdictAndTheFirstHaveCauses) {
  HugeEstate estate;
  estate.tiers = 31;
  Exposition out;
  WriteVerdicts(estate, {}, out);
  const std::string text = out.Take();
  EXPECT_EQ(Series(text), 30 * 2 + 20 * 3);
  EXPECT_THAT(text,
              HasSubstr(R"({entry="t3",rank="1",tier="db",kind="lock",text="a \"lock\""} 0.01)"));
  EXPECT_THAT(text, HasSubstr(R"(latency_seconds{entry="t0",endpoint="GET /a"} 1)"));
  EXPECT_THAT(text, ::testing::Not(HasSubstr("\"t1\"")));
}

TEST(CauseMetrics, FailuresAndAnOutageOutlastARiseThatIsOver) {
  struct : Answerer {
    Page Ask(const Question& /*question*/) override {
      return {R"({"entry": "web", "causes": [{}], "ended_ns": 5,
          "failures": {"endpoint": null, "tier": null, "host": null, "range": 0.5},
          "stopped": {"entry": "api", "per_second": 80}})"};
    }
  } estate;
  Exposition out;
  WriteVerdicts(estate, {}, out);
  const std::string text = out.Take();
  EXPECT_EQ(Series(text), 2);
  EXPECT_THAT(text, HasSubstr(R"(failed_ratio{entry="web"} 0.5)"));
  EXPECT_THAT(text, HasSubstr(R"(stopped_requests_per_second{entry="api"} 80)"));
}

TEST(CauseMetrics, EveryOutageCountsAndNothingThatIsNoLongerHeardOf) {
  struct : Answerer {
    Page Ask(const Question& /*question*/) override {
      return {R"({"entry": "web", "causes": [], "unheard_since_ns": 5,
          "failures": {"endpoint": null, "tier": null, "host": null, "range": 0.5},
          "stopped": {"entry": "api", "per_second": 80},
          "others": [{"entry": "pay", "per_second": 30}]})"};
    }
  } estate;
  for (const bool overloaded : {false, true}) {
    Exposition out;
    WriteVerdicts(estate, {{"overloaded", overloaded}, {"now_ns", 20 * kSecond}}, out);
    const std::string text = out.Take();
    EXPECT_EQ(Series(text), overloaded ? 3 : 2);
    EXPECT_THAT(text, HasSubstr(R"(stopped_requests_per_second{entry="pay"} 30)"));
  }
}

TEST(CauseMetrics, ARiseOutlastsAShortCutOfItsHosts) {
  struct : HugeEstate {
    Page Ask(const Question& question) override {
      Json why = Json::parse(HugeEstate::Ask(question).lines);
      why["unheard_since_ns"] = 0;
      return {why.dump()};
    }
  } estate;
  estate.tiers = 1;
  for (const int seconds : {20, 70}) {
    Exposition out;
    WriteVerdicts(estate, {{"overloaded", false}, {"now_ns", seconds * kSecond}}, out);
    EXPECT_EQ(Series(out.Take()), seconds == 20 ? 5 : 0);
  }
}

}  // namespace
}  // namespace stitch
