// `why` for recordings that end while requests hang.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "analysis/join/testing.h"
#include "analysis/skeleton/local_join.h"
#include "query/answers/answers.h"
#include "query/offline/spilled_results.h"

namespace stitch::offline {
namespace {

constexpr Window kFirst = WindowOf(1'800'000'000 * kSecond);
constexpr Window kCalm = 30;
constexpr Window kEnd = 40;

// Fifty requests wait from the end of the calm, and end in the last window with these flags.
nlohmann::json WhyIfTheyEnd(uint8_t flags, const Question& question = {"why"}) {
  LocalJoin join(2, kSkewWindows);
  uint64_t connection = 100;
  for (Window window = 0; window < kEnd; ++window) {
    HostWindowWriter writer;
    for (uint64_t i = 1; i <= 50; ++i) {
      const Nanos age = StartOf(window + 1 - kCalm);
      if (window < kCalm) {
        writer.AddHop(testing::HopBuilder("web", {++connection}).Spend(Kind::kCpu, kMillisecond));
      } else if (window + 1 < kEnd) {
        writer.AddOpenHop(testing::HopBuilder("web", {i}).Spend(Kind::kDisk, age));
      } else {
        testing::HopBuilder ended("web", {i});
        ended.Spend(Kind::kUnknown, age).hop().flags = flags;
        writer.AddHop(ended);
      }
    }
    const Bytes records(writer.Finish());
    join.AddRecords(kFirst + window, {&records, 1});
  }
  SpilledResults results;
  for (const Piece& piece : join.Settle({kFirst, kFirst + kEnd}, true)) results.Add(piece);
  results.Complete({kFirst, kFirst + kEnd}, 0, {});
  return nlohmann::json::parse(AnswerWhy(results, question, StartOf(kFirst + 1000)).lines);
}

TEST(CutOff, RequestsAreToldAsTheyHung) {
  const nlohmann::json why = WhyIfTheyEnd(kHopNoReply | kHopTruncated);
  EXPECT_EQ(why["state"], "hang");
  EXPECT_EQ(why["causes"][0]["kind"], "disk");
  EXPECT_EQ(why["final"], true);
}

TEST(CutOff, AGivenRangeIsTakenAsItIs) {
  const Question question{"why", {{"range", "1800000015..1800000020"}}};
  EXPECT_EQ(WhyIfTheyEnd(kHopNoReply, question)["range"]["to_ns"], StartOf(kFirst + kEnd));
}

TEST(CutOff, ThoseThatWereAnsweredAtLastDoNotHang) { EXPECT_EQ(WhyIfTheyEnd(0)["state"], "rise"); }

}  // namespace
}  // namespace stitch::offline
