#include "query/answers/graph_sample.h"

#include <algorithm>
#include <future>
#include <list>

#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"

namespace stitch {
namespace {

constexpr Window kMostWindows = 2048;
constexpr Window kMostRuns = 32;  // Windows that follow each other are one read.
constexpr size_t kBytesOfAPart = 1 << 20;
constexpr size_t kMostParts = 4;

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
  // Unpacking is most of the work, so a large sample's later parts get threads of their own.
  size_t bytes = 0;
  for (const Picked& picked : graphs_) {
    for (const Bytes& graphs : picked.graphs) bytes += graphs.size();
  }
  const size_t parts = std::min(1 + bytes / kBytesOfAPart, kMostParts);
  const auto open = [&](size_t part) {
    std::list<WindowRequests> opened;
    for (size_t i = graphs_.size() * part / parts; i < graphs_.size() * (part + 1) / parts; ++i)
      opened.emplace_back(graphs_[i], filter_);
    return opened;
  };
  std::vector<std::future<std::list<WindowRequests>>> coming(parts);
  for (size_t part = 0; part < parts; ++part)
    coming[part] = std::async(part == 0 ? std::launch::deferred : std::launch::async, open, part);
  for (auto& part : coming) {
    std::list<WindowRequests> opened = part.get();
    for (WindowRequests& requests : opened) visit(requests.list());
    opened_.splice(opened_.end(), opened);
  }
}

void GraphSample::Note(std::string& note) const {
  if (part_ >= 1) return;
  AddNote(note, fmt::format("Evenly spaced windows with {:.2g}% of the range were read, and the "
                            "counts are of those.",
                            std::min(100 * part_, 99.0)));
}

}  // namespace stitch
