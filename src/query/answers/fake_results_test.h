// Results of made-up workloads, for tests of answers.
#pragma once

#include <nlohmann/json.hpp>

#include "analysis/explain/workload_test.h"
#include "query/answers/answers.h"
#include "query/answers/known_names.h"

namespace stitch::testing {

using Json = nlohmann::json;

// Heads and summaries, and no graphs.
class FakeResults : public Results {
 public:
  FakeResults& Add(const Workload& workload, double from, double to) {
    Workload seen = workload;
    seen.trouble = [&](Nanos now, Request& request) {
      for (Node& node : request.nodes) node.hop.status = Status::kOk;
      workload.trouble(now, request);
    };
    std::set<Window> changed;
    seen.Run(from, to, [&](const Request& request) {
      auto& [head, summary] = windows_[request.id.window];
      ++head.requests;
      head.latencies.Add(request);
      summary.Add(request);
      changed.insert(request.id.window);
    });
    for (const Window window : changed) {
      auto& [head, summary] = windows_[window];
      if (with_culprits) head.latencies.SetCulprits(summary);
    }
    extent.windows = {windows_.begin()->first, windows_.rbegin()->first + 1};
    extent.final_before = extent.windows.end - 4;
    return *this;
  }
  // A nightly job's calls straight to the last tier, as slow as `latency`.
  FakeResults& AddBatch(double rate, Nanos latency, double from, double to) {
    Workload batch{.workers = 1000, .rate = rate, .seed = 9};
    batch.trouble = [&](Nanos, Request& request) {
      request.nodes[0].hop.tier = "batch";
      Workload::Spend(request, 2, {latency, Kind::kDisk, 0});
    };
    return Add(batch, from, to);
  }
  // Hops of `tier` that wait for a lock all that time.
  FakeResults& AddHang(std::string_view tier, int hops, double from, double to,
                       const Route& route = {}, Kind kind = Kind::kLock, Doubts doubts = {}) {
    const WindowRange windows = Workload::Windows(from, to);
    extent.windows.end = std::max(extent.windows.end, windows.end);
    for (Window window = windows.begin + 1; window < windows.end; ++window) {
      const Segment wait{.duration = StartOf(window + 1 - windows.begin), .kind = kind};
      for (int hop = 0; hop < hops; ++hop) {
        Hop open{.host = tier, .tier = tier, .segments = {wait}};
        open.route = route;
        open.doubts = doubts;
        windows_[window].second.AddOpenHop(window, open);
      }
    }
    return *this;
  }
  Json Why(std::map<std::string, std::string> parameters = {}) {
    const Question question{"why", std::move(parameters)};
    CheckNames(*this, question);
    return Json::parse(AnswerWhy(*this, question, StartOf(extent.windows.end)).lines);
  }

  Extent GetExtent() override { return extent; }
  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted = {}) override {
    std::vector<WindowInfo> infos;
    for (auto at = windows_.lower_bound(range.begin); at != windows_.end() && at->first < range.end;
         ++at)
      infos.push_back({at->first, true, at->second.first});
    for (WindowInfo& info : infos) {
      info.head.latencies.KeepEndpoints(wanted);
      for (const auto& [host, from] : late) {
        if (info.window >= from) info.waiting_for.push_back(host);
      }
    }
    return infos;
  }
  Summary Summarize(WindowRange range) override {
    Summary merged;
    for (const WindowInfo& info : Windows(range))
      merged.Merge(windows_[info.window].second.Encode());
    return merged;
  }
  std::vector<Bytes> Graphs(Window, bool) override { return {}; }
  std::optional<Bytes> Graph(RequestId) override { return std::nullopt; }
  Audit GetAudit() override { return audit; }

  Extent extent{.live = true};
  Audit audit;
  bool with_culprits = true;           // Unlike the heads that 0.5.0 stored.
  std::map<std::string, Window> late;  // The first window that lacks each host.

 private:
  std::map<Window, std::pair<PieceHead, Summary>> windows_;
};

inline double Seconds(const Json& time) {
  return 1.0 * (time.get<Nanos>() - Workload::kStart) / kSecond;
}

inline std::string Between(double from, double to) {
  return fmt::format("{:.2f}..{:.2f}", from + Workload::kStart / 1e9, to + Workload::kStart / 1e9);
}

inline Workload With(Workload workload, const std::function<void(Nanos, Request&)>& more) {
  workload.trouble = [=, usual = workload.trouble](Nanos now, Request& request) {
    usual(now, request);
    more(now, request);
  };
  return workload;
}

// So many requests a second to one endpoint, each with `extra` at the disk.
inline Workload Calls(const Route& route, double rate, Nanos extra = 0) {
  return {.workers = 1000, .rate = rate, .seed = route.id, .trouble = [=](Nanos, Request& request) {
            request.nodes[0].hop.route = route;
            Workload::Spend(request, 2, {extra, Kind::kDisk, 0});
          }};
}

// Straight to the last tier, and 200 a second.
inline Workload Import(Nanos extra = 0) {
  return With(Calls({2, "INSERT"}, 200), [=](Nanos, Request& request) {
    request.nodes = {request.nodes[2]};
    request.nodes[0].parent = request.nodes[0].call = kNone;
    request.nodes[0].hop.calls.clear();
    request.path.clear();
    request.latency = 0;
    Workload::Spend(request, 0, {kMillisecond + extra, Kind::kDisk, 0});
  });
}

}  // namespace stitch::testing
