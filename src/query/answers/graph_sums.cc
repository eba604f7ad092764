#include "query/answers/graph_sums.h"

#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"

namespace stitch {
namespace {

constexpr uint64_t kMostRequests = 500'000;
constexpr uint64_t kRequestsAtOnce = 16384;
constexpr size_t kWindowsAtOnce = 256;

// False if a window has lost its graphs by now.
bool AddGraphs(Results& results, std::span<const Window> windows, uint64_t requests,
               const Traffic& traffic, Summary& sum) {
  RequestFilter filter{.entry = std::optional<std::string>(traffic.entry),
                       .origin = traffic.origin};
  filter.selector.endpoint = traffic.endpoint;
  filter.selector.keyed_id = results.KeyedIdOf(filter.selector.endpoint);
  uint64_t found = 0;
  for (Picked& picked : results.Pick(windows, filter, false)) {
    WindowRequests some(std::move(picked), filter);
    // A large sum is folded on the way, so the order counts.
    std::ranges::sort(some.list(), {}, &WindowRequests::One::id);
    for (const WindowRequests::One& request : some.list()) request.AddTo(sum);
    found += some.list().size();
  }
  return found >= requests;
}

}  // namespace

std::optional<Summary> SumGraphs(Results& results, WindowRange range, const Extent& extent,
                                 const Traffic& traffic) {
  const WindowRange stored{range.begin, std::clamp(extent.stored_before(), range.begin, range.end)};
  const auto count = [&](const EntryLatencies& heads) {
    return OutcomesOf(heads, traffic).histogram.Count();
  };
  // What releases before 0.6.0 stored reads as it did then.
  if (range.begin < extent.graph_sums_from || LacksGraphs(range, extent) ||
      count(HeadsOf(results, stored, EndpointOf(traffic))) > kMostRequests)
    return std::nullopt;
  Summary sum;
  std::vector<Window> windows;
  uint64_t requests = 0;
  bool whole = true;
  const auto read = [&] {
    whole =
        AddGraphs(results, std::exchange(windows, {}), std::exchange(requests, 0), traffic, sum);
    return whole;
  };
  const auto visit = [&](const WindowInfo& info) {
    if (count(info.head.latencies) == 0) return true;
    windows.push_back(info.window);
    requests += count(info.head.latencies);
    return (requests < kRequestsAtOnce && windows.size() < kWindowsAtOnce) || read();
  };
  ForEachWindow(results, stored, visit, kFirstPart, EndpointOf(traffic));
  if (!whole || (!windows.empty() && !read())) return std::nullopt;
  if (stored.end < range.end)
    sum.Merge(results.Summarize({stored.end, range.end}).Encode(), traffic);
  return sum;
}

}  // namespace stitch
