#include "query/http/counters.h"

#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"
#include "query/answers/local_answerer.h"

namespace stitch {
namespace {

using testing::Calls;
using testing::FakeResults;

// The values of one metric's series.
std::vector<double> Scrape(Counters& counters, FakeResults& results,
                           const Exposition::Json& status = Exposition::Json::object()) {
  LocalAnswerer answerer(results);
  Exposition out;
  counters.Write(answerer, status, out);
  std::istringstream lines(out.Take());
  std::vector<double> values;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("stitch_request_duration_seconds_count"))
      values.push_back(std::stod(line.substr(line.rfind(' '))));
  }
  return values;
}

double RequestsIn(FakeResults& results) {
  return results.Summarize(results.extent.windows).RequestsOf({});
}

FakeResults& Stored(FakeResults& results) {
  results.extent.final_before = results.extent.windows.end;
  return results;
}

TEST(Counters, CountEachStoredRequestOnce) {
  Counters counters;
  FakeResults results;
  const double first = RequestsIn(results.Add(Calls({1, "GET /a"}, 100), 0, 10));
  EXPECT_EQ(Scrape(counters, Stored(results)), std::vector{first});
  EXPECT_EQ(Scrape(counters, results), std::vector{first});

  results.Add(Calls({1, "GET /a"}, 100), 10, 20);
  EXPECT_EQ(Scrape(counters, Stored(results)), std::vector{RequestsIn(results)});
}

TEST(Counters, GetOnceWhatAReturnedHostAdds) {
  Counters counters;
  const auto awaiting = [](FakeResults& results, uint64_t rejoin_steps) -> FakeResults& {
    results.extent.final_before = results.extent.windows.begin;
    results.extent.awaiting_before = results.extent.windows.end;
    results.extent.rejoin_steps = rejoin_steps;
    return results;
  };
  FakeResults split;
  split.Add(Calls({1, "GET /a"}, 60), 0, 10);
  EXPECT_EQ(Scrape(counters, awaiting(split, 0)), std::vector{RequestsIn(split)});
  FakeResults whole;
  whole.Add(Calls({1, "GET /a"}, 100), 0, 20);
  for (const uint64_t steps : {1, 2})
    EXPECT_EQ(Scrape(counters, awaiting(whole, steps)), std::vector{RequestsIn(whole)});
  EXPECT_EQ(Scrape(counters, Stored(whole)), std::vector{RequestsIn(whole)});
}

TEST(Counters, KeepNoRequestThatWasOnlyProvisional) {
  Counters counters;
  FakeResults early;
  Scrape(counters, early.Add(Calls({1, "GET /a"}, 100), 0, 10).AddBatch(100, 0, 9, 10));
  FakeResults results;
  results.Add(Calls({1, "GET /a"}, 100), 0, 20);
  const std::vector<double> values = Scrape(counters, Stored(results));
  EXPECT_EQ(std::reduce(values.begin(), values.end()), RequestsIn(results));
}

TEST(Counters, LeaveOutWhatEndedBeforeTheirStart) {
  Counters counters;
  FakeResults results;
  results.Add(Calls({1, "GET /a"}, 100), 0, 10).extent.live = false;
  const Nanos now = StartOf(results.extent.windows.end) + 60 * kSecond;
  EXPECT_THAT(Scrape(counters, results, {{"now_ns", now}}), ::testing::IsEmpty());
}

TEST(Counters, HaveABoundOnSeriesAndLoseNoRequestToIt) {
  Counters counters;
  FakeResults results;
  std::vector<double> values;
  for (uint64_t id = 1; id <= 400; ++id) {
    const uint64_t turn = (id - 1) / 20;
    results.Add(Calls({id}, 10), 5.0 * turn, 5.0 * turn + 1);
    if (id % 20 == 0) values = Scrape(counters, Stored(results));
  }
  EXPECT_THAT(values.size(),
              ::testing::AllOf(::testing::Gt(100), ::testing::Le(Counters::kMostSeries)));
  EXPECT_EQ(std::reduce(values.begin(), values.end()), RequestsIn(results));
}

}  // namespace
}  // namespace stitch
