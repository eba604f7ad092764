// Answers about more endpoints or entry tiers than a summary tells apart.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "analysis/join/testing.h"
#include "analysis/skeleton/local_join.h"
#include "query/answers/answers.h"
#include "query/answers/bookmarks.h"
#include "query/offline/spilled_results.h"

namespace stitch::offline {
namespace {

using ::testing::HasSubstr;
using Json = nlohmann::json;
using Parameters = std::map<std::string, std::string>;

constexpr Window kFirst = WindowOf(1'800'000'000 * kSecond);

struct Made {
  std::string tier = "web";
  std::string endpoint;
  Nanos latency = kMillisecond;
  Kind kind = Kind::kCpu;
  bool failed = false;
  bool named = true;
};

class Expiring : public SpilledResults {
 public:
  Extent GetExtent() override {
    Extent extent = SpilledResults::GetExtent();
    if (expired) extent.graphs_from = extent.windows.end;
    return extent;
  }

  bool expired = false;
};

class ManyEndpoints : public ::testing::Test {
 protected:
  static std::string Name(size_t number) { return fmt::format("GET /{}", number); }

  // Requests are spread evenly over the endpoints, and then changed by `change`.
  void Serve(Window windows, int in_each, size_t endpoints,
             const std::function<void(Window, Made&)>& change = {}) {
    std::mt19937_64 random(1);
    LocalJoin join(2, kSkewWindows);
    uint64_t connection = 0;
    for (Window window = 0; window < windows; ++window) {
      HostWindowWriter writer;
      std::deque<Made> all(in_each);
      for (Made& made : all) {
        made.endpoint = Name(random() % endpoints);
        made.latency += static_cast<Nanos>(random() % 100'000);
        if (change) change(window, made);
        testing::HopBuilder builder(made.tier, {++connection});
        Hop& hop = builder.Spend(made.kind, made.latency).hop();
        hop.route = {HashBytes(made.endpoint)};
        if (made.named) hop.route.name = made.endpoint;
        hop.status = made.failed ? Status::kFailed : Status::kOk;
        writer.AddHop(hop);
        for (const std::string& name : {made.tier, made.endpoint}) {
          ++requests_[name];
          time_[name] += made.latency;
        }
      }
      const Bytes records(writer.Finish());
      join.AddRecords(kFirst + window, {&records, 1});
    }
    for (const Piece& piece : join.Settle({kFirst, kFirst + windows}, true)) results_.Add(piece);
    results_.Complete({kFirst, kFirst + windows}, 0, {});
  }

  Page Ask(auto answer, Parameters parameters) {
    return answer(results_, {"", std::move(parameters)}, StartOf(kFirst + 1000));
  }
  Json One(auto answer, Parameters parameters = {}) {
    return Json::parse(Ask(answer, std::move(parameters)).lines);
  }
  static int64_t Sum(const Page& page, const char* field) {
    int64_t sum = 0;
    std::istringstream lines(page.lines);
    for (std::string line; std::getline(lines, line);)
      sum += Json::parse(line)[field].get<int64_t>();
    return sum;
  }
  static uint64_t InBoth(const Json& sides) {
    return sides["range"]["requests"].get<uint64_t>() +
           sides["baseline"]["requests"].get<uint64_t>();
  }

  Expiring results_;
  std::map<std::string, int64_t> requests_;  // By tier and by endpoint.
  std::map<std::string, Nanos> time_;
  const Parameters halves_ = {{"range", "1800000010..1800000020"},
                              {"baseline", "1800000000..1800000010"}};
};

TEST_F(ManyEndpoints, AreEachCountedInFull) {
  Serve(40, 1500, 700);
  const Json heatmap = One(AnswerHeatmap);
  EXPECT_EQ(heatmap["note"], nullptr);
  EXPECT_EQ(heatmap["entries"][0]["endpoints"].size(), 700);
  for (const Json& each : heatmap["entries"][0]["endpoints"])
    EXPECT_EQ(each["requests"], requests_[each["endpoint"]]);
  const Json why = One(AnswerWhy, halves_);
  for (const Json& each : why["endpoints"]) EXPECT_EQ(InBoth(each), requests_[each["endpoint"]]);

  for (const size_t number : {0, 350, 699}) {
    const std::string name = Name(number);
    EXPECT_EQ(One(AnswerHeatmap, {{"endpoint", name}})["requests"], requests_[name]);
    EXPECT_EQ(Sum(Ask(AnswerWindows, {{"endpoint", name}}), "requests"), requests_[name]);
    const Page blame = Ask(AnswerBlame, {{"endpoint", name}});
    EXPECT_EQ(Sum(blame, "ns"), time_[name]);
    EXPECT_EQ(blame.note, "");
    Parameters asked = halves_;
    asked["endpoint"] = name;
    EXPECT_EQ(InBoth(One(AnswerWhy, asked)), requests_[name]);
  }
}

TEST_F(ManyEndpoints, NeedNoGraphsWhileEachPieceTellsThemApart) {
  Serve(40, 400, 700);
  results_.expired = true;
  for (size_t number = 0; number < 700; number += 70) {
    const Page blame = Ask(AnswerBlame, {{"endpoint", Name(number)}});
    EXPECT_EQ(Sum(blame, "ns"), time_[Name(number)]);
    EXPECT_EQ(blame.note, "");
  }
}

TEST_F(ManyEndpoints, SayHowManyRequestsCountOnceTheGraphsAreGone) {
  Serve(40, 1500, 700);
  results_.expired = true;
  const std::string name = Name(699);
  const Page blame = Ask(AnswerBlame, {{"endpoint", name}});
  EXPECT_LT(Sum(blame, "ns"), time_[name]);
  EXPECT_THAT(blame.note, HasSubstr(fmt::format("of the range's {} requests", requests_[name])));
  Parameters asked = halves_;
  asked["endpoint"] = name;
  const Json why = One(AnswerWhy, asked);
  EXPECT_THAT(why["note"], HasSubstr("of the baseline's"));
  EXPECT_NEAR(
      why["range"]["per_second"].get<double>() + why["baseline"]["per_second"].get<double>(),
      requests_[name] / 10.0, 0.01);
}

TEST_F(ManyEndpoints, HideNoRiseInOneOfThem) {
  Serve(120, 1500, 700, [](Window window, Made& made) {
    if (made.endpoint != Name(699)) return;
    if (window == 0) made.endpoint = Name(0);  // So that the others have taken all places.
    if (window >= 80) made = {"web", Name(699), kSecond / 5, Kind::kDisk};
  });
  const Json why = One(AnswerWhy);
  EXPECT_EQ(why["endpoint"], Name(699));
  ASSERT_FALSE(why["causes"].empty());
  EXPECT_EQ(why["causes"][0]["kind"], "disk");
}

TEST_F(ManyEndpoints, HideNoFailuresOfOneOfThem) {
  Serve(120, 1500, 700, [](Window window, Made& made) {
    made.failed = window >= 80 && made.endpoint == Name(699);
  });
  const Json why = One(AnswerWhy);
  ASSERT_EQ(why["state"], "failures");
  EXPECT_EQ(why["failures"]["endpoint"], Name(699));
  EXPECT_EQ(why["failures"]["range"], 1);
}

TEST_F(ManyEndpoints, AreCountedByNameOrIdIfOnlySomeCollectorsNameThem) {
  int next = 0;
  Serve(4, 100, 3, [&](Window, Made& made) {
    made.named = next++ % 2 == 0;
    made.tier = made.named ? "web" : "api";
  });
  for (const std::string& asked : {Name(0), EndpointName({HashBytes(Name(0))})}) {
    EXPECT_EQ(One(AnswerHeatmap, {{"endpoint", asked}})["requests"], requests_[Name(0)]);
    EXPECT_EQ(Sum(Ask(AnswerWindows, {{"endpoint", asked}}), "requests"), requests_[Name(0)]);
    EXPECT_EQ(Sum(Ask(AnswerBlame, {{"endpoint", asked}}), "ns"), time_[Name(0)]);
  }
}

TEST_F(ManyEndpoints, PastWhatHeadsTellApartAreNoted) {
  Serve(4, 3000, 10'000);
  EXPECT_THAT(One(AnswerHeatmap)["note"], HasSubstr("Only 4096 endpoints"));
  const Json brief = One(AnswerHeatmap, {{"range", "1800000000..1800000000.5"}});
  EXPECT_EQ(brief["note"], nullptr);
}

TEST_F(ManyEndpoints, EntryTiersPastWhatHeadsTellApartAreNotedAndCountedInFull) {
  int next = 0;
  Serve(4, 3000, 1,
        [&](Window, Made& made) { made.tier = fmt::format("tier-{:03}", next++ % 300); });
  for (const char* tier : {"tier-000", "tier-100", "tier-255"}) {
    EXPECT_EQ(One(AnswerHeatmap, {{"entry", tier}})["requests"], requests_[tier]);
    EXPECT_EQ(Sum(Ask(AnswerBlame, {{"entry", tier}}), "ns"), time_[tier]);
  }
  const Parameters last = {{"entry", "tier-299"}};
  EXPECT_THAT(One(AnswerHeatmap, last)["note"], HasSubstr("Only 256 entry tiers"));
  Bookmarks bookmarks;
  EXPECT_THAT(AnswerRequests(results_, bookmarks, {"", last}, 0).note,
              HasSubstr("Only 256 entry tiers"));
}

}  // namespace
}  // namespace stitch::offline
