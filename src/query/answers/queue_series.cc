#include "query/answers/queue_series.h"

#include <set>

#include "analysis/detect/timeline.h"

namespace stitch {
namespace {

constexpr Window kMostSpans = 256;
constexpr Window kSpansOfAScale = 64;
constexpr Window kDay = WindowOf(24 * 3600 * kSecond);

Window RoundDown(Window window, Window span) { return window / span * span; }

}  // namespace

QueueSeries::QueueSeries(Results& results, Extent extent, WindowRange range, Window needed) {
  for (;;) {
    try {
      Read(results, extent, range);
      return;
    } catch (const ResultsUnknown& unknown) {
      if (unknown.windows.end <= extent.windows.begin || unknown.windows.end > needed) throw;
      extent.windows.begin = unknown.windows.end;
    }
  }
}

void QueueSeries::Read(Results& results, const Extent& extent, WindowRange range) {
  range = Common(range, extent.windows);
  if (Length(range) == 0) return;
  Window whole = 1;
  while (whole < Length(range) / kSpanFactor) whole *= kSpanFactor;
  const auto has_queues = [](const WindowInfo& info) {
    return !info.head.latencies.queues().all().empty();
  };
  if (std::ranges::none_of(results.BareTotals(range, whole, {}), has_queues)) return;

  Window span = Length(range) <= 2 * kMostSpans ? 2 : kSpanFactor;
  while (Length(range) > span * kMostSpans) span *= kSpanFactor;
  std::set<Window> partial;
  if (const WindowRange open = Common(range, {extent.stored_before(), range.end});
      Length(open) > 0) {
    for (const WindowInfo& info : results.Windows(open)) {
      if (!info.waiting_for.empty()) partial.insert(info.window);
    }
  }
  std::deque<QueueSpan> series;
  const Window first = std::max(extent.windows.begin, range.begin - kDay);
  for (Window end = range.end, from = range.begin; end > first;) {
    if (end <= extent.thinned.end) span = std::max(span, kLongestThinSum);
    const Window longer = span == 2 ? kSpanFactor : span * kSpanFactor;
    from = std::max(RoundDown(from, longer), first);
    std::vector<WindowInfo> totals;
    try {
      totals = results.BareTotals({from, end}, span, {});
    } catch (const ResultsUnknown&) {
      if (end == range.end) throw;
      break;
    }
    // Its workers may be gone, and its producers quiet, while messages wait.
    for (Window at = RoundDown(end - 1, span); at + span > from; at -= span) {
      const bool listed = !totals.empty() && totals.back().window >= at;
      const WindowInfo& info =
          heads_.emplace_back(listed ? std::move(totals.back()) : WindowInfo());
      if (listed) totals.pop_back();
      const WindowRange windows = Common({at, at + span}, {from, end});
      const bool stored = windows.end <= extent.stored_before();
      series.push_front({windows, &info.head.latencies, stored,
                         partial.lower_bound(windows.begin) != partial.lower_bound(windows.end)});
    }
    end = from;
    span = longer;
    from -= kSpansOfAScale * span;
  }
  queues_ = QueueHistory::AllOf(std::vector(series.begin(), series.end()));
}

}  // namespace stitch
