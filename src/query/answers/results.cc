#include "query/answers/results.h"

#include <algorithm>
#include <map>

namespace stitch {

void Results::AddToTotals(const WindowInfo& info, Window span, std::vector<WindowInfo>& totals) {
  const Window first = info.window / span * span;
  if (totals.empty() || totals.back().window != first) totals.push_back({first, true});
  const bool stored = totals.back().stored() && info.stored();
  totals.back().final &= info.final;
  totals.back().awaits_supplement = stored && !totals.back().final;
  totals.back().head += info.head;
}

std::vector<WindowInfo> Results::Totals(WindowRange range, Window span,
                                        const EntryLatencies::Wanted& wanted) {
  std::vector<WindowInfo> totals;
  for (const WindowInfo& info : Windows(range, wanted)) AddToTotals(info, span, totals);
  return totals;
}

std::vector<std::vector<WindowInfo>> Results::TotalsEach(std::span<const WindowRange> ranges,
                                                         std::span<const Window> spans,
                                                         const EntryLatencies::Wanted& wanted) {
  std::vector<std::vector<WindowInfo>> each(ranges.size());
  for (size_t i = 0; i < ranges.size(); ++i)
    each[i] = spans[i] == 1 ? Windows(ranges[i], wanted) : Totals(ranges[i], spans[i], wanted);
  return each;
}

std::vector<Summary> Results::SummarizeEach(std::span<const WindowRange> ranges, const Traffic&) {
  std::vector<Summary> summaries;
  summaries.reserve(ranges.size());
  for (const WindowRange range : ranges) summaries.push_back(Summarize(range));
  return summaries;
}

std::vector<Window> Results::WindowsThatMayHold(WindowRange range, std::span<const uint64_t>) {
  std::vector<Window> windows;
  for (Window window = range.begin; window < range.end; ++window) windows.push_back(window);
  return windows;
}

std::vector<Picked> Results::Pick(std::span<const Window> windows, const RequestFilter&,
                                  bool slow_only) {
  std::vector<Picked> picked;
  picked.reserve(windows.size());
  for (const Window window : windows) picked.push_back({Graphs(window, slow_only)});
  return picked;
}

// Heads say how slow the slowest request of a span of windows is, whatever the selector. So spans
// are opened, the slowest first.
std::vector<Peak> Results::PeaksOf(WindowRange range, const RequestFilter& filter, size_t most) {
  const Window parts = std::clamp<size_t>(most, 512, 16384);
  std::map<std::pair<Nanos, Window>, Window> spans;  // Their ends, by minus the latency and begin.
  const auto open = [&](WindowRange whole) {
    Window length = 1;
    while ((whole.end - whole.begin) / length > parts) length *= kSpanFactor;
    for (const WindowInfo& total : Totals(whole, length)) {
      const Outcomes outcomes =
          total.head.latencies.OutcomesOf({.entry = filter.entry, .origin = filter.origin});
      if (outcomes.histogram.Count() == 0 || outcomes.slowest < filter.least) continue;
      spans[{-outcomes.slowest, std::max(total.window, whole.begin)}] =
          std::min(total.window + length, whole.end);
    }
  };
  std::vector<Peak> peaks;
  if (range.begin < range.end) open(range);
  while (peaks.size() < most && !spans.empty()) {
    const auto span = spans.extract(spans.begin());
    const auto [minus_latency, begin] = span.key();
    span.mapped() - begin == 1 ? peaks.push_back({begin, -minus_latency})
                               : open({begin, span.mapped()});
  }
  return peaks;
}

}  // namespace stitch
