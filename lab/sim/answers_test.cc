// What a question costs a large cluster, in rounds of calls that wait for each other.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <set>

#include "lab/sim/trial.h"
#include "query/answers/local_answerer.h"

namespace stitch::trials {
namespace {

using Json = nlohmann::json;

class Asker {
 public:
  explicit Asker(Rig& rig) : rig_(rig), results_(rig.Reader(rig.servers[0])) {}

  std::vector<Json> Ask(const Question& question) {
    std::set<std::string> stitchers;
    for (const Rig::Server& server : rig_.servers) stitchers.insert(server.machine.address());
    std::set<Nanos> sent;
    rig_.world.on_call = [&](const auto& from, const auto& to, std::string_view method, Message&) {
      // The home is where the question is answered, so calls to it cross no network.
      if (method.starts_with("peer.results.") && !stitchers.contains(from) &&
          to != rig_.servers[0].machine.address()) {
        sent.insert(rig_.now());
      }
    };
    const Nanos began = rig_.now();
    std::vector<Json> lines;
    ForEachLine(answerer_, question, [&](auto line) { lines.push_back(Json::parse(line)); });
    rig_.world.on_call = nullptr;
    rounds = sent.size();
    took = rig_.now() - began;
    return lines;
  }

  size_t rounds = 0;  // Of the last question.
  Nanos took = 0;

 private:
  Rig& rig_;
  ClusterResults results_;
  LocalAnswerer answerer_{results_};
};

void WhenSettled(const std::function<void(Rig&, Asker&)>& check) {
  const Verdict verdict = RunTrial({.nodes = 8}, [&](Rig& rig, Checker& checker) {
    checker.Conclude();
    Asker asker(rig);
    check(rig, asker);
  });
  EXPECT_EQ(verdict.violation, "");
}

TEST(Answers, WhyTakesThreeRoundsAndAHeatMapTwo) {
  WhenSettled([](Rig&, Asker& asker) {
    const std::vector<Json> windows = asker.Ask({"windows"});
    const Nanos middle = windows[windows.size() / 2]["start_ns"];
    const Json why = asker.Ask({"why", {{"range", fmt::format("{}..", middle / kSecond)}}})[0];
    EXPECT_GT(why["baseline"]["requests"], 0);
    EXPECT_LE(asker.rounds, 3);
    uint64_t requests = 0;
    for (const Json& window : windows) requests += window["requests"].get<uint64_t>();
    EXPECT_EQ(asker.Ask({"heatmap", {{"columns", "1"}}})[0]["requests"], requests);
    EXPECT_LE(asker.rounds, 2);
  });
}

TEST(Answers, ShowTakesOneRoundAndWaitsForNoStitcherInParticular) {
  WhenSettled([](Rig& rig, Asker& asker) {
    const std::vector<Json> requests = asker.Ask({"requests"});
    rig.servers[3].machine.Pause();
    for (size_t i = 0; i < requests.size(); i += requests.size() / 30) {
      EXPECT_EQ(asker.Ask({"show", {{"id", requests[i]["id"]}}})[0]["blame"], requests[i]["blame"]);
      EXPECT_EQ(asker.rounds, 1);
      EXPECT_LT(asker.took, 20 * kMillisecond);
    }
  });
}

TEST(Answers, AListOfQuietWindowsTakesFewerRoundsThanItHasWindows) {
  WhenSettled([](Rig&, Asker& asker) {
    const size_t windows = asker.Ask({"windows"}).size();
    EXPECT_FALSE(asker.Ask({"requests"}).empty());
    EXPECT_LT(asker.rounds, windows);
  });
}

TEST(Answers, TheSlowestRequestsAreThoseOfTheWholeListAndTakeFourRounds) {
  WhenSettled([](Rig&, Asker& asker) {
    std::vector<Json> all = asker.Ask({"requests"});
    std::ranges::sort(all, {}, [](const Json& request) {
      return std::pair(-request["latency_ns"].get<Nanos>(), request["id"].get<std::string>());
    });
    for (const size_t count : {1, 3, 200}) {
      EXPECT_EQ(asker.Ask({"requests", {{"slowest", std::to_string(count)}}}),
                std::vector(all.begin(), all.begin() + std::min(count, all.size())));
    }
    asker.Ask({"requests", {{"slowest", "3"}}});
    EXPECT_LE(asker.rounds, 4);
  });
}

}  // namespace
}  // namespace stitch::trials
