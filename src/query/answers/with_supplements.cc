#include "query/answers/with_supplements.h"

#include <boost/icl/interval_set.hpp>
#include <ranges>

#include "analysis/detect/timeline.h"
#include "query/answers/awaited.h"
#include "query/answers/rejoin.h"

namespace stitch {
namespace {

// A hop is filed within so many windows of its caller's call.
constexpr Window kEdge = kSkewWindows + 1;
// One join takes windows until it has so many, or so many stored requests.
constexpr Window kWindowsAtOnce = 32;
constexpr uint64_t kRequestsAtOnce = 50'000;

using WindowSet =
    boost::icl::interval_set<Window, std::less, boost::icl::right_open_interval<Window>>;

Nanos SlowestOf(const WindowInfo& info) {
  return info.head.latencies.OutcomesOf(kAllTraffic).slowest;
}

void RequireFew(std::span<const WindowInfo> windows) {
  uint64_t requests = 0;
  for (const WindowInfo& info : windows) requests += info.head.requests;
  if (requests <= WithSupplements::kMostRequests) return;
  throw UsageError(
      "late: it joins at most {} requests again, and this takes {}. Give a shorter range",
      WithSupplements::kMostRequests, requests);
}

// What is left of the absences where hosts have supplements.
std::vector<Absence> Unsupplemented(const Extent& stored, WindowRange range) {
  std::vector<Absence> left;
  for (Absence absence : stored.absences(range)) {
    const WindowRange asked = Common(absence.windows, range);
    WindowSet windows({asked.begin, asked.end});
    for (const auto& [host, has] : stored.supplements) {
      if (host == absence.host) windows -= WindowSet::interval_type(has.begin, has.end);
    }
    for (const auto run : windows) {
      absence.windows = {run.lower(), run.upper()};
      left.push_back(absence);
    }
  }
  return left;
}

}  // namespace

RejoinedWindows::Value RejoinedWindows::Find(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto found = kept_.find(key);
  return found == kept_.end() ? nullptr : found->second;
}

void RejoinedWindows::Keep(const Key& key, Value value) {
  const std::lock_guard lock(mutex_);
  if (!kept_.try_emplace(key, value).second) return;
  oldest_first_.push_back(key);
  for (bytes_ += value->MemoryBytes(); bytes_ > kMostBytes; oldest_first_.pop_front())
    bytes_ -= kept_.extract(oldest_first_.front()).mapped()->MemoryBytes();
}

WithSupplements::WithSupplements(Results& stored, RejoinedWindows& kept)
    : stored_(stored), kept_(kept), extent_(stored.GetExtent()) {
  std::vector<Supplement> in_order = extent_.supplements;
  std::ranges::sort(in_order, {}, [](const Supplement& one) { return one.windows.begin; });
  const bool some_expired = extent_.expired || extent_.graphs_from > extent_.windows.begin;
  const WindowRange whole{some_expired ? extent_.graphs_from : 0, extent_.stored_before()};
  Run* last = nullptr;
  for (const auto& [host, windows] : in_order) {
    const WindowRange wide = Common({windows.begin - kEdge, windows.end + kEdge}, whole);
    if (Length(wide) <= 0) continue;
    if (last == nullptr || last->windows.end < wide.begin) last = &(runs_[wide.begin] = {wide});
    last->windows.end = std::max(last->windows.end, wide.end);
    last->hash += HashBytes(host, Mix(windows.begin, windows.end));
  }
}

std::vector<std::string> WithSupplements::LateHostsOf(const Request& request) const {
  std::set<std::string> hosts;
  for (const auto& [host, windows] : extent_.supplements) {
    for (const Node& node : request.nodes) {
      const Window window = WindowOf(WrappingSum(node.hop.end, node.hop.clock_offset));
      if (node.hop.host == host && window >= windows.begin && window < windows.end)
        hosts.insert(host);
    }
  }
  return {hosts.begin(), hosts.end()};
}

Extent WithSupplements::GetExtent() {
  Extent extent = extent_;
  extent.supplements.clear();
  extent.absences = std::bind_front(Unsupplemented, extent_);
  // A late host may have begun before any other.
  if (!runs_.empty() && runs_.begin()->first + kEdge < extent.windows.begin)
    extent.windows.begin = extent.graphs_from = runs_.begin()->first + kEdge;
  return extent;
}

Window WithSupplements::ReachOfRequests(Window end) {
  Window reach = end;
  for (const WindowInfo& info :
       stored_.Windows({end, std::min(end + kHorizonWindows, extent_.stored_before())})) {
    if (SlowestOf(info) >= StartOf(info.window - end)) reach = info.window + 1;
  }
  return reach;
}

std::vector<WithSupplements::Part> WithSupplements::PartsOf(WindowRange range) {
  std::vector<Part> parts;
  for (auto at = runs_.begin(); at != runs_.end() && at->first < range.end; ++at) {
    Run& run = at->second;
    if (run.windows.end + kHorizonWindows <= range.begin) continue;
    while (!std::exchange(run.measured, true)) {
      run.windows.end = ReachOfRequests(run.windows.end);
      for (auto next = std::next(at); next != runs_.end() && next->first <= run.windows.end;) {
        run.windows.end = std::max(run.windows.end, next->second.windows.end);
        run.hash += next->second.hash;
        run.measured = false;
        next = runs_.erase(next);
      }
    }
    const WindowRange common = Common(run.windows, range);
    if (Length(common) <= 0) continue;
    if (range.begin < common.begin) parts.push_back({{range.begin, common.begin}});
    parts.push_back({common, &run});
    range.begin = common.end;
  }
  if (range.begin < range.end) parts.push_back({range});
  return parts;
}

RejoinedWindows::Value WithSupplements::Rejoined(const Run& run, Window window, Window end) {
  const uint64_t hash = Mix(run.hash, run.windows.end);
  if (latest_.contains(window)) return latest_[window];
  if (RejoinedWindows::Value known = kept_.Find({window, hash})) return known;
  AwaitedAnswer::RequireWaiting();

  WindowRange wanted{window, std::min({end, window + kWindowsAtOnce, run.windows.end})};
  Nanos longest = 0;
  for (uint64_t requests = 0; const WindowInfo& info : stored_.Windows(wanted)) {
    if (requests >= kRequestsAtOnce) wanted.end = std::min(wanted.end, info.window);
    requests += info.head.requests;
    longest = std::max(longest, SlowestOf(info));
  }
  std::vector<LateWindow> late = stored_.LateWindows(wanted);
  for (const LateWindow& one : late) {
    HostWindow::Decode(one.records.view()).ForEachHop([&](PackedHop hop, bool) {
      longest = std::max(longest, hop.outline().duration);
    });
  }
  const Window back = std::min(WindowOf(longest), kHorizonWindows) + kEdge;
  const WindowRange read =
      Common({wanted.begin - back, ReachOfRequests(wanted.end) + kEdge}, run.windows);
  const std::vector<WindowInfo> infos = stored_.Windows(read);
  RequireFew(infos);
  for (const WindowRange margin : {WindowRange{read.begin, wanted.begin}, {wanted.end, read.end}})
    std::ranges::move(stored_.LateWindows(margin), std::back_inserter(late));

  Rejoin rejoin(wanted, std::move(late), !Unsupplemented(extent_, wanted).empty());
  for (const WindowInfo& info : infos) {
    for (const Bytes& graphs : stored_.Graphs(info.window, false))
      rejoin.AddStored(info.window, graphs.view());
  }
  std::map<Window, RejoinedWindow> made = rejoin.Finish();
  latest_.clear();
  for (Window each = wanted.begin; each < wanted.end; ++each) {
    latest_[each] = std::make_shared<const RejoinedWindow>(std::move(made[each]));
    kept_.Keep({each, hash}, latest_[each]);
  }
  return latest_[window];
}

std::vector<WindowInfo> WithSupplements::RejoinedInfos(const Part& part,
                                                       const EntryLatencies::Wanted& wanted) {
  const std::vector<WindowInfo> stored = stored_.Windows(part.windows);
  RequireFew(stored);
  std::vector<WindowInfo> infos;
  auto next = stored.begin();
  for (Window window = part.windows.begin; window < part.windows.end; ++window) {
    const bool is_stored = next != stored.end() && next->window == window;
    WindowInfo info = is_stored ? *next++ : WindowInfo{window, window < extent_.final_before};
    info.awaits_supplement = !info.final;
    const RejoinedWindows::Value rejoined = Rejoined(*part.run, window, part.windows.end);
    info.head.requests = rejoined->head.requests;
    info.head.latencies = rejoined->head.latencies;
    info.head.latencies.KeepEndpoints(wanted);
    if (is_stored || info.head.requests > 0) infos.push_back(std::move(info));
  }
  return infos;
}

std::vector<WindowInfo> WithSupplements::Windows(WindowRange range,
                                                 const EntryLatencies::Wanted& wanted) {
  std::vector<WindowInfo> all;
  for (const Part& part : PartsOf(range)) {
    std::ranges::move(
        part.run ? RejoinedInfos(part, wanted) : stored_.Windows(part.windows, wanted),
        std::back_inserter(all));
  }
  return all;
}

std::vector<WindowInfo> WithSupplements::Totals(WindowRange range, Window span,
                                                const EntryLatencies::Wanted& wanted) {
  std::vector<WindowInfo> totals;
  for (const Part& part : PartsOf(range)) {
    for (const WindowInfo& info :
         part.run ? RejoinedInfos(part, wanted) : stored_.Totals(part.windows, span, wanted))
      AddToTotals(info, span, totals);
  }
  return totals;
}

Summary WithSupplements::Summarize(WindowRange range) {
  Summary sum;
  for (const auto& [windows, run] : PartsOf(range)) {
    if (run == nullptr) {
      sum.Merge(stored_.Summarize(windows).Encode());
      continue;
    }
    RequireFew(stored_.Windows(windows));
    for (Window window = windows.begin; window < windows.end; ++window) {
      const RejoinedWindows::Value rejoined = Rejoined(*run, window, windows.end);
      if (!rejoined->summary.empty()) sum.Merge(rejoined->summary);
    }
  }
  return sum;
}

std::vector<Bytes> WithSupplements::Graphs(Window window, bool slow_only) {
  const Run* run = RunAt(window);
  if (run == nullptr) return stored_.Graphs(window, slow_only);
  const RejoinedWindows::Value rejoined = Rejoined(*run, window, run->windows.end);
  std::vector<Bytes> all = rejoined->graphs;
  for (const Bytes& graphs : stored_.Graphs(window, false)) {
    join::StoredRequests requests(graphs.view());
    std::vector<uint32_t> kept;
    const std::vector<RequestOutline> outlines = requests.Outlines();
    for (const RequestOutline& request : outlines) {
      if (!rejoined->replaced.contains(request.id.hash)) kept.push_back(request.index);
    }
    if (!kept.empty()) all.push_back(kept.size() == outlines.size() ? graphs : requests.Copy(kept));
  }
  return all;
}

std::vector<Picked> WithSupplements::Pick(std::span<const Window> windows,
                                          const RequestFilter& filter, bool slow_only) {
  std::vector<Window> unchanged;
  std::ranges::copy_if(windows, std::back_inserter(unchanged),
                       [&](Window window) { return RunAt(window) == nullptr; });
  std::vector<Picked> stored = stored_.Pick(unchanged, filter, slow_only);
  std::vector<Picked> picked;
  for (auto next = stored.begin(); const Window window : windows) {
    picked.push_back(RunAt(window) ? Picked{.graphs = Graphs(window, false), .whole = true}
                                   : std::move(*next++));
  }
  return picked;
}

std::vector<Peak> WithSupplements::PeaksOf(WindowRange range, const RequestFilter& filter,
                                           size_t most) {
  std::vector<Peak> peaks;
  for (const auto& [windows, run] : PartsOf(range)) {
    std::ranges::copy(
        run ? Results::PeaksOf(windows, filter, most) : stored_.PeaksOf(windows, filter, most),
        std::back_inserter(peaks));
  }
  std::ranges::sort(peaks, {}, [](Peak peak) { return std::pair(-peak.latency, peak.window); });
  peaks.resize(std::min(peaks.size(), most));
  return peaks;
}

std::vector<Window> WithSupplements::WindowsThatMayHold(WindowRange range,
                                                        std::span<const uint64_t> keys) {
  std::vector<Window> all;
  for (const auto& [windows, run] : PartsOf(range)) {
    std::ranges::copy(run ? Results::WindowsThatMayHold(windows, keys)
                          : stored_.WindowsThatMayHold(windows, keys),
                      std::back_inserter(all));
  }
  return all;
}

std::optional<Bytes> WithSupplements::RejoinedGraph(RequestId id) {
  const Run* run = RunAt(id.window);
  if (run == nullptr) return std::nullopt;
  const RejoinedWindows::Value rejoined = Rejoined(*run, id.window, id.window + 1);
  for (const Bytes& graphs : rejoined->graphs) {
    if (std::optional<std::string> found = FindRequest(graphs.view(), id))
      return Bytes(std::move(*found));
  }
  return std::nullopt;
}

std::optional<Bytes> WithSupplements::Graph(RequestId id) {
  const std::optional<Bytes> rejoined = RejoinedGraph(id);
  return rejoined ? rejoined : stored_.Graph(id);
}

}  // namespace stitch
