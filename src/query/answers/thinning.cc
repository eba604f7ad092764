#include "query/answers/thinning.h"

#include <ranges>
#include <set>

#include "query/answers/holders_client.h"
#include "query/answers/inquiry.h"

namespace stitch {
namespace {

static_assert(kThinnedAtOnce <= Policy::kRangeBlocks);
constexpr Window kLookBack = 8 * kThinnedAtOnce;
constexpr size_t kMostIncidents = 16;
constexpr size_t kMostEndpoints = 16;  // More take turns.

// Keeps the requests that are read through it.
class Keeper : public Results {
 public:
  Keeper(Results& results, WindowRange range, std::map<RequestId, Bytes>& kept)
      : results_(results), range_(range), kept_(kept) {}

  std::optional<Bytes> Graph(RequestId id) override {
    if (const auto known = kept_.find(id); known != kept_.end()) return known->second;
    std::optional<Bytes> graph = results_.Graph(id);
    if (graph && IsOwn(id.window)) Keep({{*graph}}, {});
    return graph;
  }
  std::vector<Picked> Pick(std::span<const Window> windows, const RequestFilter& filter,
                           bool slow_only) override {
    std::vector<Picked> picked = results_.Pick(windows, filter, slow_only);
    for (const Picked& some : picked) Keep(some, filter);
    return picked;
  }
  void KeepOne(Window window, const RequestFilter& filter) {
    Keep(results_.Pick({&window, 1}, filter, true)[0], filter, 1);
  }
  bool IsOwn(Window window) const { return window >= range_.begin && window < range_.end; }

  Extent GetExtent() override { return results_.GetExtent(); }
  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted) override {
    return results_.Windows(range, wanted);
  }
  Summary Summarize(WindowRange range) override { return results_.Summarize(range); }
  std::vector<Bytes> Graphs(Window window, bool slow_only) override {
    return Pick({&window, 1}, {}, slow_only)[0].graphs;
  }
  Audit GetAudit() override { return results_.GetAudit(); }

 private:
  void Keep(Picked picked, const RequestFilter& filter, ptrdiff_t most = PTRDIFF_MAX) {
    WindowRequests requests(std::move(picked), filter);
    for (const WindowRequests::One& one : requests.list() | std::views::take(most)) {
      if (IsOwn(one.id.window)) kept_[one.id] = one.stored->Copy({&one.index, 1});
    }
  }

  Results& results_;
  const WindowRange range_;
  std::map<RequestId, Bytes>& kept_;
};

class Thinning {
 public:
  Thinning(Results& results, const Extent& extent, WindowRange range)
      : results_(results), extent_(extent), range_(range) {}

  ThinResults Run() {
    ReadHeads();
    cuts_ = {range_.begin, range_.end};
    CutEvery(kLongestThinSum, range_);
    // An incident that follows may have its baseline here.
    const WindowRange next = Common({range_.end, range_.end + kThinnedAtOnce}, extent_.windows);
    for (const double percentile : {99.0, 50.0, 99.9}) {
      for (const WindowRange searched : {range_, next}) {
        if (Length(searched) > 0) KeepIncidents({.percentile = percentile, .range = searched});
      }
    }
    // A question about a longer range searches longer blocks, and finds other baselines.
    const WindowRange around{range_.begin - kThinnedAtOnce, range_.end + 2 * kThinnedAtOnce};
    KeepIncidents({.range = Common(around, extent_.windows)});
    std::vector<WindowRange> parts;
    for (auto at = cuts_.begin(); *at < range_.end; ++at) parts.push_back({*at, *std::next(at)});
    for (size_t i = 0; const Summary& sum : results_.SummarizeEach(parts)) {
      const WindowRange part = parts[i++];
      const bool any = thin_.heads.lower_bound(part.begin) != thin_.heads.lower_bound(part.end);
      thin_.summaries[part.begin] = any ? Bytes(sum.Encode()) : Bytes();
      KeepSlowest(part, {});
    }
    KeepSlowestOfEndpoints();
    return std::move(thin_);
  }

 private:
  void ReadHeads() {
    for (WindowInfo& info : results_.Windows(range_, AnyEndpoint)) {
      info.head.latencies.TakeSites();
      thin_.heads[info.window] = std::move(info.head);
    }
    for (WindowInfo& total : results_.Totals(range_, kSpanFactor, AnyEndpoint)) {
      const auto first = thin_.heads.lower_bound(total.window);
      if (first != thin_.heads.end())
        first->second.latencies.PutSites(total.head.latencies.TakeSites());
    }
  }

  void Cut(WindowRange at) {
    for (const Window window : {at.begin, at.end}) {
      if (keeper_.IsOwn(window)) cuts_.insert(window);
    }
  }
  void CutEvery(Window step, WindowRange within) {
    for (Window window = within.begin / step * step; window < within.end; window += step)
      Cut({window, window + step});
  }

  // A search of another range may place them a little otherwise, and a user will.
  void CutAround(const Incident& incident) {
    for (const std::optional<Window> edge : {incident.began, incident.ended}) {
      if (!edge) continue;
      CutEvery(1, {*edge - 1, *edge + 1});
      CutEvery(kSpanFactor, {*edge - kSpanFactor, *edge + kSpanFactor});
    }
    for (const Window edge : {incident.baseline.begin, incident.baseline.end})
      CutEvery(kSpanFactor, {edge, edge + 1});
    for (const WindowRange pause : incident.earlier) Cut(pause);
    CutAt(incident);
  }
  void CutAt(const Incident& incident) {
    Cut(incident.range);
    Cut(incident.baseline);
  }

  void KeepIncidents(const Asked& asked) {
    Inquiry inquiry(results_, extent_, asked);
    // Those that will prove to be blips are told from incidents by their sums too.
    if (asked.percentile == Asked().percentile) {
      for (const Incident& each : inquiry.Detected()) CutAt(each);
    }
    for (Finding& finding : inquiry.Incidents(kMostIncidents)) {
      CutAround(finding.about);
      if (finding.failing) CutAround(*finding.failing);
      KeepExamples(finding.verdict.causes);
      if (finding.rose()) NameHoldersClient(keeper_, extent_, finding.verdict);
      for (const Culprit& culprit : finding.failures.value_or(Failures()).culprits) {
        if (culprit.example) KeepExample(*culprit.example);
      }
    }
  }

  void KeepExamples(std::span<const Cause> causes) {
    for (const Cause& cause : causes) {
      for (const RequestId example : cause.examples) KeepExample(example);
      KeepExamples(cause.via);
    }
  }
  void KeepExample(RequestId id) {
    if (keeper_.IsOwn(id.window)) keeper_.Graph(id);
  }

  void KeepSlowest(WindowRange part, const Traffic& traffic) {
    Peak slowest{.latency = -1};
    for (const auto& [window, head] : std::ranges::subrange(thin_.heads.lower_bound(part.begin),
                                                            thin_.heads.lower_bound(part.end))) {
      const Outcomes own = head.latencies.OutcomesOf(traffic);
      if (own.histogram.Count() > 0 && own.slowest > slowest.latency)
        slowest = {window, own.slowest};
    }
    if (slowest.latency < 0) return;
    RequestFilter filter{.least = slowest.latency, .origin = traffic.origin};
    filter.entry = traffic.entry;
    filter.selector.endpoint = traffic.endpoint;
    keeper_.KeepOne(slowest.window, filter);
  }

  void KeepSlowestOfEndpoints() {
    std::map<uint64_t, Traffic> by_turn;
    const auto add = [&](const Traffic& traffic) {
      const uint64_t turn = Mix(range_.begin, static_cast<uint64_t>(*traffic.origin));
      by_turn[HashBytes(traffic.endpoint.value_or(""), HashBytes(*traffic.entry, turn))] = traffic;
    };
    for (const PieceHead& head : thin_.heads | std::views::values) {
      for (const Origin origin : kAllOrigins) {
        for (const EntryLatencies::Entry& entry : head.latencies.entries(origin)) {
          if (entry.endpoints.empty()) add({entry.name, std::nullopt, origin});
          for (const auto& endpoint : entry.endpoints) add({entry.name, endpoint.name, origin});
        }
      }
    }
    for (const Traffic& traffic : by_turn | std::views::values | std::views::take(kMostEndpoints))
      KeepSlowest(range_, traffic);
  }

  Results& results_;
  const Extent& extent_;
  const WindowRange range_;
  ThinResults thin_;
  Keeper keeper_{results_, range_, thin_.examples};
  std::set<Window> cuts_;
};

}  // namespace

ThinResults Thin(Results& results, Extent extent, WindowRange range) {
  extent.windows = Common(extent.windows, {range.begin - kLookBack, extent.stored_before()});
  return Thinning(results, extent, range).Run();
}

std::optional<WindowRange> FirstToThin(Results& results, WindowRange range) {
  for (const Window span : {kThinnedAtOnce << 12, kThinnedAtOnce << 6, kThinnedAtOnce}) {
    const std::vector<WindowInfo> totals = results.Totals(range, span);
    if (totals.empty()) return std::nullopt;
    range = Common(range, {totals[0].window, totals[0].window + span});
  }
  return range;
}

}  // namespace stitch
