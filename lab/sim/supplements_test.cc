// Windows that are stored without a host, and what it sends for them later.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "lab/sim/play_test.h"
#include "query/answers/local_answerer.h"
#include "query/answers/words.h"

namespace stitch::trials {
namespace {

using Json = nlohmann::json;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr Nanos kWait = 6 * kSecond;

Rig::Options Waiting(Nanos duration = 40 * kSecond) {
  Rig::Options options{.duration = duration};
  options.node.wait_for_hosts = kWait;
  return options;
}

Rig::Host& HostNamed(Rig& rig, std::string_view prefix) {
  return *std::ranges::find_if(rig.hosts,
                               [&](auto& one) { return one.name().starts_with(prefix); });
}

struct Answer {
  std::vector<Json> lines;
  std::string note;
};

Answer Ask(Rig& rig, const Question& question) {
  ClusterResults results = rig.Reader(*rig.AnyReady());
  LocalAnswerer answerer(results, {}, 1, [&] { return rig.now(); });
  Answer answer;
  ForEachLine(
      answerer, question, [&](std::string_view line) { answer.lines.push_back(Json::parse(line)); },
      [&](std::string_view note) { answer.note += note; });
  return answer;
}

Extent ExtentOf(Rig& rig) { return rig.Reader(*rig.AnyReady()).GetExtent(); }

uint64_t LateEvents(Rig& rig) { return Ask(rig, {"audit"}).lines[0]["unmatched"]["late"]; }

// Returns some windows that are stored without the host.
WindowRange Silence(Rig& rig, Checker& checker, Rig::Host& host) {
  checker.retirement = true;
  checker.Watch(12 * kSecond);
  host.lag = sim::kForever;
  const Window cut = WindowOf(rig.now());
  checker.Watch(kWait + 8 * kSecond);
  return {cut + 4, cut + 12};
}

// The same, but they are final too.
WindowRange Retired(Rig& rig, Checker& checker, Rig::Host& host) {
  const WindowRange without = Silence(rig, checker, host);
  rig.Retire(host);
  checker.Watch(4 * kSecond);
  return without;
}

TEST(Supplements, WindowsAreStoredWithoutASilentHostAndBecomeFinalWhenItHasPassedThem) {
  Play(Waiting(), [](Rig& rig, Checker& checker) {
    Rig::Host& host = HostNamed(rig, "ledger");
    const WindowRange without = Silence(rig, checker, host);
    const Extent extent = ExtentOf(rig);
    EXPECT_GT(extent.stored_before(), WindowOf(rig.now() - 3 * kSecond));
    EXPECT_LT(extent.final_before, without.begin);
    const Question windows{"windows", {{"range", RangeText(without)}}};
    const Answer before = Ask(rig, windows);
    ASSERT_EQ(before.lines.size(), 8);
    for (const Json& window : before.lines) {
      EXPECT_EQ(window["stored"], true);
      EXPECT_EQ(window["final"], false);
      EXPECT_THAT(window["waiting_for"], ElementsAre(host.name()));
    }
    host.lag = 0;
    checker.Conclude();
    const Answer after = Ask(rig, windows);
    ASSERT_EQ(after.lines.size(), 8);
    for (Window at = without.begin; const Json& window : after.lines) {
      EXPECT_EQ(window["final"], true);
      EXPECT_THAT(window["waiting_for"], IsEmpty());
      EXPECT_THAT(window["sealed_without"], IsEmpty());
      EXPECT_EQ(window["digest"], fmt::format("{:016x}", rig.workload.reference.at(at++).digest));
    }
    EXPECT_EQ(after.note, "");
    EXPECT_EQ(LateEvents(rig), 0);
  });
}

TEST(Supplements, ThatComeAfterARetirementChangeNoWindow) {
  Play(Waiting(), [](Rig& rig, Checker& checker) {
    Rig::Host& host = HostNamed(rig, "ledger");
    const Question windows{"windows", {{"range", RangeText(Retired(rig, checker, host))}}};
    const Answer before = Ask(rig, windows);
    host.lag = 0;
    checker.Conclude();
    const Answer after = Ask(rig, windows);
    EXPECT_EQ(after.lines, before.lines);
    EXPECT_THAT(after.note, HasSubstr("Give --late to include what host " + host.name()));
    EXPECT_GT(LateEvents(rig), 0);
  });
}

TEST(Supplements, LateListsEachSplitRequestOnceAndWhole) {
  for (const char* tier : {"gateway", "order", "ledger"}) {
    Play(Waiting(), [tier](Rig& rig, Checker& checker) {
      Rig::Host& host = HostNamed(rig, tier);
      const WindowRange without = Retired(rig, checker, host);
      host.lag = 0;
      checker.Conclude();
      Question requests{"requests", {{"range", RangeText(without)}, {"origin", "all"}}};
      const std::vector<Json> split = Ask(rig, requests).lines;
      requests.parameters["late"] = "true";
      const Answer whole = Ask(rig, requests);
      uint64_t made = 0;
      for (Window window = without.begin; window < without.end; ++window)
        made += rig.workload.reference.at(window).requests;
      EXPECT_EQ(whole.lines.size(), made) << tier;
      EXPECT_NE(whole.lines, split);
      EXPECT_EQ(whole.note, "");
      for (const Json& request : whole.lines) {
        EXPECT_EQ(request["origin"], "outside");
        EXPECT_THAT(request["doubts"], IsEmpty());
      }
      ClusterResults results = rig.Reader(rig.servers[0]);
      EXPECT_THAT(DifferencesWithLate(rig, results), IsEmpty());
    });
  }
}

TEST(Supplements, ShowFollowsACallIntoOne) {
  Play(Waiting(), [](Rig& rig, Checker& checker) {
    Rig::Host& host = HostNamed(rig, "ledger");
    const WindowRange without = Retired(rig, checker, host);
    const std::vector<Json> listed = Ask(rig, {"requests", {{"range", RangeText(without)}}}).lines;
    const auto cut = std::ranges::find_if(listed, [](auto& one) { return !one["doubts"].empty(); });
    ASSERT_NE(cut, listed.end());
    const Question show{"show", {{"id", (*cut)["id"]}}};
    EXPECT_THAT(Ask(rig, show).lines[0].dump(), Not(HasSubstr(host.name())));
    host.lag = 0;
    checker.Conclude();
    const Answer shown = Ask(rig, show);
    EXPECT_THAT(shown.lines[0]["doubts"], IsEmpty());
    EXPECT_EQ(shown.lines[0]["latency_ns"], (*cut)["latency_ns"]);
    EXPECT_THAT(shown.lines[0].dump(), HasSubstr(host.name()));
    EXPECT_THAT(shown.note, HasSubstr("from its supplement"));
  });
}

TEST(Supplements, OutliveAnyDisksThatAreLostOneAfterAnother) {
  Play(Waiting(), [](Rig& rig, Checker& checker) {
    Rig::Host& host = HostNamed(rig, "order");
    Retired(rig, checker, host);
    host.lag = 0;
    checker.Conclude();
    for (size_t i = 0; i < rig.servers.size(); ++i) {
      ASSERT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 120 * kSecond));
      Wipe(rig, i);
      rig.world.RunFor(5 * kSecond);
    }
    checker.Conclude();
  });
}

TEST(Supplements, OfARetiredHostHaveItsLastMomentsAndTheAuditCatchesUp) {
  Play(Waiting(), [](Rig& rig, Checker& checker) {
    Rig::Host& host = HostNamed(rig, "ledger");
    Silence(rig, checker, host);
    checker.Watch(rig.workload.end + 5 * kSecond - rig.now());
    EXPECT_EQ(Ask(rig, {"audit"}).lines[0]["caught_up"], false);
    rig.Retire(host);
    checker.Watch(3 * kSecond);
    const Extent extent = ExtentOf(rig);
    EXPECT_EQ(extent.final_before, extent.windows.end);
    ASSERT_EQ(extent.supplements.size(), 1);
    const Json audit = Ask(rig, {"audit"}).lines[0];
    EXPECT_EQ(audit["caught_up"], true);
    EXPECT_EQ(audit["balanced"], true);
    EXPECT_EQ(audit["open"], 0);
    EXPECT_EQ(audit["supplements"][0]["host"], host.name());
    EXPECT_EQ(audit["supplements"][0]["arrived"], audit["in_supplements"]["arrived"]);
    uint64_t arrived = audit["in_supplements"]["arrived"];
    for (const Json& window : Ask(rig, {"windows", {{"range", RangeText(extent.windows)}}}).lines)
      arrived += window["events"].get<uint64_t>();
    EXPECT_EQ(arrived, audit["acknowledged"]);
    host.lag = 0;
    checker.Conclude();
  });
}

TEST(Supplements, ResultsExpireThoughADeadHostKeepsThemProvisional) {
  Rig::Options options = Waiting(70 * kSecond);
  options.node.disk = 512 << 10;
  Play(options, [](Rig& rig, Checker& checker) {
    checker.retention = true;
    const WindowRange without = Silence(rig, checker, rig.hosts[0]);
    checker.Watch(40 * kSecond);
    const Extent extent = ExtentOf(rig);
    EXPECT_LT(extent.final_before, without.begin);
    EXPECT_GT(extent.graphs_from, without.end);
    EXPECT_GT(extent.stored_before(), WindowOf(rig.now() - 3 * kSecond));
  });
}

TEST(Supplements, WithTheResultsHoldEachHopOnceThroughLateStartsAndReturns) {
  const auto trial = [](size_t index) {
    return RunTrial(DrawLateOptions(index + 1), LateStartsAndReturns);
  };
  for (const Verdict& verdict : RunTrials(16, 4, trial))
    ADD_FAILURE() << "seed " << verdict.seed << ": " << verdict.violation;
}

}  // namespace
}  // namespace stitch::trials
