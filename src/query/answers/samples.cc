// The sampled stacks of each tier, host and kind, as parts of the time that requests spent there.
#include <map>
#include <ranges>

#include "analysis/explain/frames.h"
#include "query/answers/answers.h"
#include "query/answers/graph_sums.h"
#include "query/answers/json_writer.h"
#include "query/answers/parameters.h"
#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"
#include "query/answers/window_requests.h"

namespace stitch {
namespace {

constexpr size_t kMostWindows = 20;
constexpr size_t kMostRequestsOfAWindow = 200;

// Calls `visit` with at most `most` of `all`, evenly spaced.
void ForSome(auto& all, size_t most, const auto& visit) {
  const size_t taken = std::min(all.size(), most);
  for (size_t i = 0; i < taken; ++i) visit(all[i * all.size() / taken]);
}

// Stored sums keep stacks for all latencies together, so those of slow requests come from graphs.
Summary SummarizeSlow(Results& results, WindowRange range, Window graphs_from,
                      const RequestFilter& filter, const Traffic& traffic) {
  std::vector<Window> windows;
  ForEachWindow(results, range, [&](const WindowInfo& info) {
    bool has_one = false;
    info.head.latencies.OutcomesOf({filter.entry, {}, filter.origin})
        .histogram.ForEach(
            [&](int bucket, uint64_t) { has_one |= bucket >= Histogram::BucketOf(filter.least); });
    if (has_one) windows.push_back(info.window);
    return true;
  });
  Summary summary;
  ForSome(windows, kMostWindows, [&](Window window) {
    WindowRequests requests(results.Graphs(window, window < graphs_from), filter);
    std::ranges::sort(requests.list(), {}, &WindowRequests::One::id);
    ForSome(requests.list(), kMostRequestsOfAWindow, [&](const WindowRequests::One& one) {
      const Hop& root = one.Decode().nodes.front().hop;
      if (traffic.Has(root.tier, EndpointName(root.route))) one.AddTo(summary);
    });
  });
  return summary;
}

}  // namespace

Page AnswerSamples(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(
      question, {"range", "entry", "endpoint", "origin", "slower_than", "from_graphs"}, now);
  const RequestFilter filter{parameters.Duration("slower_than").value_or(0),
                             parameters.Text("entry"),
                             {},
                             parameters.Origins()};
  const auto endpoint = parameters.Text("endpoint");
  const Extent extent = results.GetExtent();
  Page page;
  const WindowRange range =
      Summable(results, RangeToList(results, parameters, extent, page.note), page.note);
  const Traffic traffic{filter.entry, endpoint, filter.origin};
  const bool slow = filter.least > 0;
  if (slow) NoteExpiredGraphs(range, extent.graphs_from, extent, page.note);
  std::optional<Summary> read;
  if (slow) {
    read = SummarizeSlow(results, range, extent.graphs_from, filter, traffic);
  } else if (parameters.Switch("from_graphs")) {
    read = SumGraphs(results, range, extent, traffic);
  }
  const Summary summary = read ? std::move(*read) : results.Summarize(range);
  TrafficSums gathered(results, extent);
  const Profile profile =
      (slow ? summary : gathered.Whole(summary, range, traffic, page.note)).Read(traffic);

  std::map<Place, Nanos> spent;
  for (const auto& [index, band] : profile.bands) {
    for (const auto& row : band.rows) spent[PlaceOf(row.owner)] += row.ns;
  }
  std::map<std::pair<Place, bool>, std::map<std::string_view, Nanos>> sampled;
  for (const auto& [name, counts] : profile.endpoints) {
    for (const auto& [key, time] : counts.samples) {
      if (!key.stack.empty()) sampled[{key.place, key.of_holder}][key.stack] += time.ns;
    }
  }
  JsonWriter json(page.lines);
  for (const auto& [key, stacks] : sampled) {
    const auto& [place, of_holder] = key;
    Nanos all = 0;
    for (const auto& [stack, ns] : stacks) all += ns;
    const auto whole = static_cast<double>(std::max({all, spent[place], Nanos{1}}));
    for (const auto& [stack, ns] : stacks) {
      json.Line([&] {
        json.Field("tier", place.tier)
            .Optional("host", place.host)
            .Field("kind", kKindNames[static_cast<size_t>(place.kind)])
            .Field("of_holder", of_holder)
            .Values("stack", FrameNames(stack))
            .Field("part", static_cast<double>(ns) / whole);
      });
    }
  }
  return page;
}

}  // namespace stitch
