// What a question costs a large cluster, in rounds of calls that wait for each other.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cluster/results/calls.h"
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
    picks = 0;
    rig_.world.on_call = [&](const auto& from, const auto& to, std::string_view method,
                             Message& message) {
      results::wire::ReadRequest read;
      if (method == results::kRead.name && read.ParseFromString(message.head))
        picks += read.reduction() == results::wire::ReadRequest::PICK ? 1 : 0;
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
  size_t picks = 0;   // Its reads of filtered graphs.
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

auto PlaceAmongTheSlowest(const Json& request) {
  return std::pair(-request["latency_ns"].get<Nanos>(), request["id"].get<std::string>());
}

TEST(Answers, WhyTakesTwoRoundsAndAHeatMapOne) {
  WhenSettled([](Rig&, Asker& asker) {
    const std::vector<Json> windows = asker.Ask({"windows"});
    const Nanos middle = windows[windows.size() / 2]["start_ns"];
    const Json why = asker.Ask({"why", {{"range", fmt::format("{}..", middle / kSecond)}}})[0];
    EXPECT_GT(why["baseline"]["requests"], 0);
    EXPECT_EQ(asker.rounds, 2);
    uint64_t requests = 0;
    for (const Json& window : windows) requests += window["requests"].get<uint64_t>();
    EXPECT_EQ(asker.Ask({"heatmap", {{"columns", "1"}}})[0]["requests"], requests);
    EXPECT_EQ(asker.rounds, 1);
  });
}

TEST(Answers, AHostsSumsAreMadeOnceAndDoNotDependOnEarlierQuestions) {
  WhenSettled([](Rig& rig, Asker& asker) {
    for (const Rig::Host& host : rig.hosts) {
      const Question why{"why", {{"host", host.name()}}};
      Asker fresh(rig);
      const std::vector<Json> first = fresh.Ask(why);
      EXPECT_EQ(asker.Ask(why), first);
      EXPECT_EQ(asker.Ask(why), first);
      EXPECT_GT(fresh.picks, 0);
      EXPECT_EQ(asker.picks, 0);
    }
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

TEST(Answers, TheSlowestRequestsAreThoseOfTheWholeListAndTakeThreeRounds) {
  WhenSettled([](Rig&, Asker& asker) {
    std::vector<Json> all = asker.Ask({"requests"});
    std::ranges::sort(all, {}, PlaceAmongTheSlowest);
    for (const size_t count : {1, 3, 200}) {
      EXPECT_EQ(asker.Ask({"requests", {{"slowest", std::to_string(count)}}}),
                std::vector(all.begin(), all.begin() + std::min(count, all.size())));
    }
    asker.Ask({"requests", {{"slowest", "3"}}});
    EXPECT_EQ(asker.rounds, 3);
    EXPECT_LE(asker.picks, 7) << "one for each peak";
  });
}

// Every stored request is read and tested in full, which no index or holder takes part in.
TEST(Answers, EveryFilterGivesWhatASearchOfAllRequestsDoes) {
  WhenSettled([](Rig& rig, Asker& asker) {
    const std::vector<Json> all = asker.Ask({"requests", {{"origin", "all"}}});
    const Json& one = all[all.size() / 2];
    const std::string client = one["hops"][0]["client"];
    const std::string address = client.substr(0, client.rfind(':'));
    using Filter = std::map<std::string, std::string>;
    const auto passes = [](const Json& request, const Filter::value_type& each) {
      const auto& [name, value] = each;
      const Json& hops = request["hops"];
      const std::string own = hops[0].value("client", "");
      if (name == "client") return own == value || own.starts_with(value + ":");
      if (name == "entry") return hops[0]["tier"] == value;
      if (name == "origin") return value == "all" || request["origin"] == value;
      return std::ranges::any_of(hops, [&](const Json& hop) { return hop[name] == value; });
    };
    std::vector<Filter> filters = {{{"client", client}},
                                   {{"client", address}},
                                   {{"client", "10.9.8.7"}},
                                   {{"entry", one["hops"][0]["tier"]}},
                                   {{"tier", one["hops"].back()["tier"]}},
                                   {{"origin", "internal"}}};
    for (const Rig::Host& host : rig.hosts) {
      filters.push_back({{"host", host.name()}, {"origin", "all"}});
      filters.push_back({{"host", host.name()}, {"client", address}});
    }
    size_t found = 0;
    for (Filter& filter : filters) {
      filter.emplace("origin", "outside");
      SCOPED_TRACE(::testing::PrintToString(filter));
      std::vector<Json> wanted = all;
      std::erase_if(wanted, [&](const Json& request) {
        return !std::ranges::all_of(filter, std::bind_front(passes, request));
      });
      found += wanted.size();
      EXPECT_TRUE(asker.Ask({"requests", filter}) == wanted);
      std::ranges::sort(wanted, {}, PlaceAmongTheSlowest);
      for (const size_t count : {300, 20, 1}) {
        filter["slowest"] = std::to_string(count);
        wanted.resize(std::min(count, wanted.size()));
        EXPECT_TRUE(asker.Ask({"requests", filter}) == wanted) << count;
      }
    }
    EXPECT_GT(found, 3 * all.size());
  });
}

}  // namespace
}  // namespace stitch::trials
