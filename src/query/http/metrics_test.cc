#include "query/http/metrics.h"

#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"
#include "query/answers/local_answerer.h"
#include "query/http/counters.h"

namespace stitch {
namespace {

TEST(Metrics, TellOfAStopThoughTheLastCollectorHasEndedWithItsServer) {
  testing::FakeResults results;
  results.Add(testing::Calls({1, "GET /a"}, 50), 0, 60);
  results.extent.live = false;
  results.extent.deserted = true;
  LocalAnswerer answerer(results, {}, 4, [] { return testing::Workload::kStart + 120 * kSecond; });
  Counters counters;
  const std::string text = Metrics(answerer, counters, true);
  EXPECT_THAT(text, ::testing::HasSubstr("stitch_verdict_stopped_requests_per_second{"));
}

TEST(Metrics, SayWhichEntryTiersAreBehindTheFront) {
  testing::FakeResults results;
  results.Add(testing::Calls({1, "GET /a"}, 30), 0, 60).Add(testing::Import(), 0, 60);
  results.extent.live = true;
  LocalAnswerer answerer(results, {}, 4, [&] { return StartOf(results.extent.windows.end); });
  Counters counters;
  const auto expect = [&](const std::string& front, const std::string& behind) {
    const std::string text = Metrics(answerer, counters, true);
    EXPECT_THAT(text, ::testing::HasSubstr("entry_behind_front{entry=\"" + front + "\"} 0"));
    EXPECT_THAT(text, ::testing::HasSubstr("entry_behind_front{entry=\"" + behind + "\"} 1"));
  };
  expect("gateway", "ledger");
  answerer.SetFront("ledger");
  expect("ledger", "gateway");
}

// Whether a scrape tells of a stop, so long after the end of a minute's traffic and of its stream.
bool TellsOfAStop(bool deserted, Nanos later) {
  testing::FakeResults results;
  results.Add(testing::Calls({1, "GET /a"}, 50), 0, 60);
  results.extent.live = false;
  results.extent.deserted = deserted;
  LocalAnswerer answerer(results, {}, 4,
                         [&] { return StartOf(results.extent.windows.end) + later; });
  Counters counters;
  const std::string text = Metrics(answerer, counters, true);
  EXPECT_THAT(text, ::testing::HasSubstr("stitch_answering 1"));
  return text.find("stitch_verdict_stopped_requests_per_second{") != std::string::npos;
}

TEST(Metrics, TellOfNoStopAfterAReplay) { EXPECT_FALSE(TellsOfAStop(false, 60 * kSecond)); }

TEST(Metrics, TellOfTheLastCollectorsStopAsLongAsOfAnother) {
  EXPECT_FALSE(TellsOfAStop(true, 5 * kSecond));
  for (const int seconds : {15, 70, 300, 1800, 3600})
    EXPECT_TRUE(TellsOfAStop(true, seconds * kSecond)) << seconds;
  for (const int hours : {2, 24, 2400})
    EXPECT_FALSE(TellsOfAStop(true, hours * kSecond * 3600)) << hours;
}

}  // namespace
}  // namespace stitch
