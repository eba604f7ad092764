#include "query/report/report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "analysis/explain/workload_test.h"
#include "query/answers/fake_results_test.h"
#include "query/answers/request_json.h"

namespace stitch {
namespace {

TEST(Report, AnAnswerOfAnEarlierReleaseAbortsNothing) {
  for (const auto render : {WhyText, StatusText, WindowRow, RequestRow, ShowText, AuditText})
    EXPECT_THROW(render("{}"), nlohmann::json::out_of_range);
}

TEST(WindowRow, SaysThatAProvisionalWindowIsStored) {
  auto window = testing::Json::parse(R"({"start_ns": 0, "final": false, "stored": false,
      "requests": 1, "p50_ns": 1, "p99_ns": 1, "digest": "0", "waiting_for": ["db-1"], "origins": {}})");
  EXPECT_THAT(WindowRow(window.dump()),
              ::testing::ContainsRegex("provisional.* 0  waiting for db-1"));
  window["stored"] = true;
  EXPECT_THAT(WindowRow(window.dump()),
              ::testing::ContainsRegex("provisional.* 0  stored, waiting for db-1"));
}

TEST(WhyText, GivesNoEndWhileFailuresGoOn) {
  const testing::Workload failing{.rate = 100, .trouble = [](Nanos, Request& request) {
                                    request.nodes[0].hop.status = Status::kFailed;
                                  }};
  const Route read{1, "GET /read"};
  testing::FakeResults results;
  results.Add(testing::Calls(read, 100), 0, 60).Add(failing, 30, 60);
  const auto why = results.Add(testing::Calls(read, 50, 300 * kMillisecond), 35, 40).Why();
  EXPECT_EQ(why["ended_ns"], nullptr);
  const auto one = results.Add(testing::Calls(read, 50, 300 * kMillisecond), 30, 45).Why();
  EXPECT_THAT(WhyText(one.dump()),
              ::testing::HasSubstr("and failures go on, though the rise ended"));
}

TEST(Report, ALockWithManyHoldersIsWhereMostOfTheTimeWent) {
  Request request;
  request.nodes.push_back({.hop = {.host = "db-1", .tier = "db", .locks = {{0x7f3a}}}});
  request.nodes[0].hop.actors.push_back({"worker", 1, 1});
  testing::Workload::Spend(request, 0, {4 * kMillisecond, Kind::kSleep, 0});
  for (uint32_t holder = 1; holder <= 96; ++holder) {
    request.nodes[0].hop.actors.push_back({"worker", 1 + holder, 1});
    testing::Workload::Spend(
        request, 0,
        {.duration = kMillisecond, .kind = Kind::kLock, .actor = 0, .lock = 0, .holder = holder});
  }
  const auto line = [&](Detail detail) { return RequestLine(request, true, detail); };
  EXPECT_THAT(RequestRow(line(Detail::kBrief)), ::testing::HasSubstr("96% lock on db-1"));
  EXPECT_THAT(ShowText(line(Detail::kWaterfall)),
              ::testing::ContainsRegex("85% +85 ms +lock +db +db-1"));
}

TEST(Services, ASharePrintedIsOfAllCalls) {
  const auto text = [](int failed, int unseen) {
    const testing::Json row = {{"callee", "web"},  {"caller", nullptr}, {"calls", 1000},
                               {"per_second", 1},  {"failed", failed},  {"refused", 0},
                               {"unseen", unseen}, {"p50_ns", 1},       {"p99_ns", 1},
                               {"from_ns", 0},     {"to_ns", 1}};
    return ServicesText(std::vector{row.dump()});
  };
  EXPECT_THAT(text(20, 882), ::testing::HasSubstr(" 2%+ "));
  EXPECT_THAT(text(20, 0), ::testing::HasSubstr(" 2% "));
  EXPECT_THAT(text(0, 1000), ::testing::HasSubstr(" unseen "));
}

}  // namespace
}  // namespace stitch
