#include <cmath>

#include "analysis/breakdown/breakdown.h"
#include "query/answers/answers.h"
#include "query/answers/cause_json.h"
#include "query/answers/graph_sample.h"
#include "query/answers/reading.h"
#include "query/answers/selection.h"
#include "query/answers/traffic_sums.h"

namespace stitch {
namespace {

constexpr uint64_t kRequestsRead = 50'000;
constexpr size_t kRequestsPlayed = 1000;
constexpr size_t kHopsPlayed = 20'000;

std::vector<Request> SomeAt(const Breakdown& breakdown, std::vector<WindowRequests::One> all) {
  std::erase_if(all, [&](const auto& one) { return !breakdown.Wants(one.latency); });
  std::ranges::sort(all, {}, [](const auto& one) { return Mix(one.id.hash); });
  std::vector<Request> some;
  for (size_t hops = 0; some.size() < std::min(all.size(), kRequestsPlayed) && hops < kHopsPlayed;)
    hops += some.emplace_back(all[some.size()].Decode()).nodes.size();
  return some;
}

}  // namespace

Page AnswerProfile(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(question,
                              {"range", "percentile", "entry", "endpoint", "tier", "host"}, now);
  const double percentile = parameters.Text("percentile") ? parameters.Percentile() : 50;
  const RequestFilter filter{0, parameters.Text("entry"), SelectorOf(parameters), Origin::kOutside};
  const Traffic traffic{filter.entry, filter.selector.endpoint};
  const Extent extent = results.GetExtent();
  Page page;
  WindowRange range = RangeToSum(results, parameters, extent, page.note);
  const std::string oldest = TimeText(StartOf(extent.graphs_from));
  if (filter.selector.is_of_hops()) RequireGraphs(range, extent);
  if ((filter.selector.is_of_hops() || !parameters.Text("range")) && LacksGraphs(range, extent) &&
      range.end > extent.graphs_from) {
    range.begin = extent.graphs_from;
    AddNote(
        page.note,
        fmt::format("The graphs from before {} have expired, so the range begins there.", oldest));
  }
  // What is left of them would give other figures.
  const bool expired = LacksGraphs(range, extent);
  GraphSample sample(results, extent, expired ? WindowRange() : range, kRequestsRead, filter);
  std::vector<WindowRequests::One> sampled;
  sample.ForEach([&](auto some) { sampled.insert(sampled.end(), some.begin(), some.end()); });
  Summary sums;
  TrafficSums gathered(results, extent);
  Period period{range};
  if (filter.selector.is_of_hops()) {
    for (const auto& one : sampled) sums.Add(one.Decode());
    sample.Note(page.note);
    period.profile = sums.Read();
  } else {
    sums = results.Summarize(range);
    period.profile = gathered.Whole(sums, range, traffic, page.note).Read(traffic);
  }
  const Histogram& latencies = period.profile.latencies;
  Breakdown breakdown(period, percentile);
  JsonWriter json(page.lines);
  const std::vector<Request> played = SomeAt(breakdown, std::move(sampled));
  if (expired && latencies.Count() > 0) {
    AddNote(page.note, fmt::format("The graphs from before {} have expired, and with them the "
                                   "gains and the split by operation.",
                                   oldest));
  }
  for (const Cost& cost : breakdown.Costs(played)) {
    json.Line([&] {
      WriteCause(json, cost);
      expired ? json.Field("gain_ns", nullptr) : json.Field("gain_ns", std::llround(cost.gain));
      json.Field("percentile", percentile)
          .Field("latency_ns", period.profile.Percentile(percentile))
          .Field("requests", latencies.Count())
          .Field("from_ns", StartOf(range.begin))
          .Field("to_ns", StartOf(range.end));
    });
  }
  return page;
}

}  // namespace stitch
