#include "query/answers/results.h"

namespace stitch {
namespace {

std::vector<std::vector<Bytes>> GraphsOfEach(Results& results, std::span<const Window> windows,
                                             bool slow_only) {
  std::vector<std::vector<Bytes>> graphs;
  graphs.reserve(windows.size());
  for (const Window window : windows) graphs.push_back(results.Graphs(window, slow_only));
  return graphs;
}

}  // namespace

void Results::AddToTotals(const WindowInfo& info, Window span, std::vector<WindowInfo>& totals) {
  const Window first = info.window / span * span;
  if (totals.empty() || totals.back().window != first) totals.push_back({first, true});
  totals.back().final &= info.final;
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

std::vector<std::vector<Bytes>> Results::AllGraphs(std::span<const Window> windows) {
  return GraphsOfEach(*this, windows, false);
}

std::vector<std::vector<Bytes>> Results::SlowGraphs(std::span<const Window> windows, Nanos) {
  return GraphsOfEach(*this, windows, true);
}

}  // namespace stitch
