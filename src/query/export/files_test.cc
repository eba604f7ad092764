#include "query/export/files.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace stitch {
namespace {

class OneRow final : public Answerer {
 public:
  explicit OneRow(std::string thread) : thread_(std::move(thread)) {}

  Page Ask(const Question& question) override {
    if (question.name == "samples") return {samples};
    return {R"({"route":["api"],"kind":"cpu","host":"a 1","lock":null,"holder":null,"ns":500,)"
            R"("thread":")" +
            thread_ + "\"}\n"};
  }

  std::string samples;

 private:
  std::string thread_;
};

std::string Folded(const char* thread) {
  OneRow answerer(thread);
  return FoldedStacks(answerer, {}).lines;
}

TEST(FoldedStacksTest, ANameNeverEndsInWhatLooksLikeACount) {
  EXPECT_EQ(Folded("Worker 12"), "api;[cpu];a 1;Worker_12 500\n");
  EXPECT_EQ(Folded("Worker 1.5"), "api;[cpu];a 1;Worker_1.5 500\n");
  EXPECT_EQ(Folded("GC Thread#0"), "api;[cpu];a 1;GC Thread#0 500\n");
}

TEST(FoldedStacksTest, SampledFramesTakeTheirPartOfTheTime) {
  OneRow answerer("worker");
  for (const char* host : {"a 1", "elsewhere"}) {
    answerer.samples += fmt::format(
        R"({{"tier":"api","host":"{}","kind":"cpu","of_holder":false,"stack":["a;b","main"],"part":0.8}})"
        "\n",
        host);
  }
  EXPECT_EQ(FoldedStacks(answerer, {}).lines,
            "api;[cpu];a 1;main;a:b 400\napi;[cpu];a 1;worker 100\n");
}

TEST(PerfettoTraceTest, ALargeOneComesInPartsAndKeepsItsRoomMeanwhile) {
  using Json = nlohmann::json;
  static constexpr int kHops = 3000;
  struct Chain final : Answerer {
    Page Ask(const Question& /*question*/) override {
      const Json row = Json::parse(
          R"({"kind":"cpu","lock":null,"host":"a","call":null,"offset_ns":0,"ns":1000})");
      Json hop = Json::parse(R"({"host":"a","tier":"web","offset_ns":0,"start_mono_ns":0,
          "end_mono_ns":1000,"parent":null,"call":0,"calls":[{"offset_ns":5}]})");
      hop["segments"].push_back(row);
      Json request = {{"id", "1"}};
      for (int i = 0; i < kHops; hop["parent"] = i++) {
        request["hops"].push_back(hop);
        request["path"].push_back(row);
      }
      return {.lines = request.dump(), .room = room.Reserve(2 << 20)};
    }
    AnswerRoom room{0};
  } answerer;
  Parts next = PerfettoTrace(answerer, {});
  EXPECT_THROW(answerer.room.Reserve(2 << 20), NoRoom);
  std::string text;
  for (std::string part; !(part = next()).empty(); text += part) EXPECT_LT(part.size(), 1'100'000);
  EXPECT_GT(text.size(), 2'000'000);
  std::map<std::string, int> phases;
  for (const Json trace = Json::parse(text); const Json& event : trace["traceEvents"]) {
    ++phases[event["ph"]];
  }
  EXPECT_EQ(phases, (std::map<std::string, int>{
                        {"M", 3 + kHops}, {"X", 3 * kHops}, {"s", kHops - 1}, {"f", kHops - 1}}));
  next = nullptr;
  EXPECT_NO_THROW(answerer.room.Reserve(2 << 20));
}

}  // namespace
}  // namespace stitch
