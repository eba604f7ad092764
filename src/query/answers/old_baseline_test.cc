// Failures whose baseline 0.4.0 stored. That release did not count time-outs.
#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

// Heads of 0.4.0 have the same bytes after another mark.
struct UpgradedResults : FakeResults {
  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted) override {
    constexpr char kOldMark = 125;
    std::vector<WindowInfo> infos = FakeResults::Windows(range, wanted);
    for (WindowInfo& info : infos) {
      if (info.window >= upgraded) break;
      WireWriter out;
      info.head.latencies.Encode(out);
      std::string bytes = out.Take();
      bytes[0] = kOldMark;
      WireReader in(bytes);
      info.head.latencies = EntryLatencies::Decode(in);
    }
    return infos;
  }

  Window upgraded = 0;
};

// Three tenths of the clients always give up. From 30 s on, the ledger fails as many others.
Json FailuresAfterAnUpgradeAt(double upgrade, std::map<std::string, std::string> asked = {}) {
  UpgradedResults results;
  results.upgraded = Workload::Windows(0, upgrade).end;
  const auto fail = [&](Nanos now, Request& request) {
    if (now % 10 < 3) {
      const bool old = WindowOf(request.start + request.latency) < results.upgraded;
      request.nodes[0].hop.outcome = old ? Outcome::kClientLeft : Outcome::kGivenUp;
    } else if (now % 10 < 6 && now >= 30 * kSecond) {
      for (Node& node : request.nodes) node.hop.status = Status::kFailed;
    }
  };
  return results.Add(With(Calls({2, "POST /pay"}, 100), fail), 0, 50)
      .Why(std::move(asked))
      .at("failures");
}

TEST(OldBaseline, MakesNoNewFailuresOfSteadyTimeOuts) {
  const auto rise = [](const Json& failures) {
    return failures.at("range").get<double>() - failures.at("baseline").get<double>();
  };
  EXPECT_NEAR(rise(FailuresAfterAnUpgradeAt(0)), 0.3, 0.05);
  EXPECT_NEAR(rise(FailuresAfterAnUpgradeAt(30)), 0.3, 0.05);
}

TEST(OldBaseline, ThatIsAskedForHasTheRangesTimeOutsLeftOutToo) {
  const Json failures =
      FailuresAfterAnUpgradeAt(30, {{"range", Between(30, 50)}, {"baseline", Between(0, 30)}});
  EXPECT_NEAR(failures.at("range").get<double>(), 0.3, 0.05);
  EXPECT_EQ(failures.at("tier"), "ledger");
}

}  // namespace
}  // namespace stitch::testing
