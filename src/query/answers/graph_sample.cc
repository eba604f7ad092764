#include "query/answers/graph_sample.h"

#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"

namespace stitch {
namespace {

constexpr Window kMostWindows = 2048;
constexpr Window kMostRuns = 32;  // Windows that follow each other are one read.

}  // namespace

GraphSample::GraphSample(Results& results, const Extent& extent, WindowRange range, uint64_t most,
                         RequestFilter filter)
    : filter_(std::move(filter)) {
  const Window begin = std::max(range.begin, extent.graphs_from);
  const Window kept = range.end - begin;
  if (range.begin < range.end) part_ = 0;
  if (kept <= 0) return;
  const uint64_t requests = HeadsOf(results, {begin, range.end}, {}).Only({}).Of({}).Count();
  const Window count =
      std::clamp<Window>(1.0 * kept * most / (requests + 1), 1, std::min(kept, kMostWindows));
  const Window runs = std::min(count, kMostRuns);
  std::vector<Window> windows(count);
  for (Window i = 0; i < count; ++i) {
    const Window run = i * runs / count;
    windows[i] = begin + i + (kept - count) * (2 * run + 1) / (2 * runs);
  }
  graphs_ = results.Pick(windows, filter_, false);
  part_ = 1.0 * count / (range.end - range.begin);
}

void GraphSample::ForEach(const std::function<void(std::span<const WindowRequests::One>)>& visit) {
  for (const Picked& graphs : graphs_) visit(opened_.emplace_back(graphs, filter_).list());
}

void GraphSample::Note(std::string& note) const {
  if (part_ >= 1) return;
  AddNote(note, fmt::format("Evenly spaced windows with {:.2g}% of the range were read, and the "
                            "counts are of those.",
                            std::min(100 * part_, 99.0)));
}

}  // namespace stitch
