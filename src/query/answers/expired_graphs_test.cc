// What an incident's verdict loses with its graphs.
#include <gmock/gmock.h>

#include "analysis/join/testing.h"
#include "analysis/skeleton/local_join.h"
#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

using ::testing::HasSubstr;

// From 20 s on, the database refuses the pooler, which then fails each request at once.
class DeadDatabase : public FakeResults {
 public:
  DeadDatabase() {
    extent.windows = Workload::Windows(0, 40);
    extent.final_before = extent.windows.end;
    LocalJoin join(1, kSkewWindows);
    for (Window window = extent.windows.begin; window < extent.windows.end; ++window) {
      HostWindowWriter host;
      for (int i = 0; i < 50; ++i) Serve(StartOf(window) + i * kMillisecond, host);
      const Bytes records(host.Finish());
      join.AddRecords(window, {&records, 1});
      AddPieces(join.Settle({window, window + 1}, false), settled_);
    }
  }

  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted) override {
    std::vector<WindowInfo> infos;
    for (const auto& [window, settled] : settled_) {
      if (window < range.begin || window >= range.end) continue;
      infos.push_back({window, true, settled.head});
      infos.back().head.latencies.KeepEndpoints(wanted);
    }
    return infos;
  }
  Summary Summarize(WindowRange range) override {
    Summary merged;
    for (const WindowInfo& info : Windows(range, {}))
      merged.Merge(settled_.at(info.window).summary.Encode());
    return merged;
  }
  std::vector<Bytes> Graphs(Window window, bool slow_only) override {
    const std::vector<Bytes>& graphs = settled_.at(window).graphs;
    return slow_only || window < extent.graphs_from ? std::vector{graphs[0]} : graphs;
  }

 private:
  void Serve(Nanos time, HostWindowWriter& host) {
    HopBuilder pooler("pooler", {++connections_}, time);
    Hop& hop = pooler.hop();
    if (time < Workload::kStart + 20 * kSecond) {
      const Link query{kDatabase, static_cast<uint32_t>(10 * connections_)};
      host.AddHop(HopBuilder("postgres", query, time).Spend(Kind::kCpu, 100 * kMicrosecond));
      pooler.Call(query, 200 * kMicrosecond);
      hop.status = Status::kOk;
    } else {
      pooler.Spend(Kind::kExternal, 100 * kMicrosecond);
      hop.status = Status::kFailed;
      hop.segments[0].reason = Reason::kRefused;
      hop.segments[0].lead = 0;
      hop.leads.emplace_back().peer = ServerOf(kDatabase);
    }
    host.AddHop(pooler);
  }

  static constexpr uint64_t kDatabase = 5431;
  std::map<Window, Settled> settled_;
  uint64_t connections_ = 0;
};

TEST(ExpiredGraphs, LeaveADeadDatabaseBehindAPoolerNamed) {
  DeadDatabase results;
  const auto names_it = HasSubstr("postgres");
  EXPECT_THAT(results.Why().at("verdict").get<std::string>(), names_it);
  results.extent.graphs_from = results.extent.windows.end;
  const std::string verdict = results.Why().at("verdict");
  EXPECT_THAT(verdict, names_it);
}

}  // namespace
}  // namespace stitch::testing
