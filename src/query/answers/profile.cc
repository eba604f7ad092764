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
  const WindowRange range = RangeToSum(results, parameters, extent, page.note);

  GraphSample sample(results, extent, range, kRequestsRead, filter);
  std::vector<WindowRequests::One> sampled;
  sample.ForEach([&](auto some) { sampled.insert(sampled.end(), some.begin(), some.end()); });
  Summary sums;
  TrafficSums gathered(results, extent);
  Period period{range};
  if (filter.selector.is_of_hops()) {
    RequireGraphs(range, extent);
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
  if (played.empty() && latencies.Count() > 0 && range.begin < extent.graphs_from) {
    AddNote(page.note,
            "The graphs of these requests have expired, so each gain is the whole time of its "
            "cause. It is less where calls ran side by side.");
  } else if (latencies.Count() > 0 && range.begin < extent.graphs_from) {
    AddNote(
        page.note,
        "The graphs of some of these requests have expired, so the gains are those of the rest.");
  }
  for (const Cost& cost : breakdown.Costs(played)) {
    json.Line([&] {
      WriteCause(json, cost);
      json.Field("gain_ns", std::llround(cost.gain))
          .Field("percentile", percentile)
          .Field("latency_ns", latencies.Percentile(percentile))
          .Field("requests", latencies.Count())
          .Field("from_ns", StartOf(range.begin))
          .Field("to_ns", StartOf(range.end));
    });
  }
  return page;
}

}  // namespace stitch
