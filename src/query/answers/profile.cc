#include <cmath>

#include "analysis/breakdown/breakdown.h"
#include "analysis/detect/policy.h"
#include "query/answers/answers.h"
#include "query/answers/cause_json.h"
#include "query/answers/endpoint_watch.h"
#include "query/answers/graph_sample.h"
#include "query/answers/reading.h"
#include "query/answers/selection.h"
#include "query/answers/traffic_sums.h"
#include "query/answers/words.h"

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

// Nothing if all requests from outside enter there. A percentile of some tiers' requests cannot be
// read from sums, so of several front tiers it is the busiest.
std::optional<std::string> EntryAtTheFront(Results& results, WindowRange range, const Tiers& given,
                                           std::string& note) {
  EntryLatencies total;
  std::vector<Scale::Block> blocks;
  Window span = kSpanFactor;
  while (std::cmp_greater(Length(range) / span, 2 * Policy::kEnoughCalm)) span *= kSpanFactor;
  EndpointWatch watch;
  for (WindowInfo& info :
       results.Totals(range, span, std::bind_front(&EndpointWatch::Admits, &watch))) {
    Sites sites = info.head.latencies.TakeSites();
    total += blocks.emplace_back(range, std::move(info.head.latencies), std::move(sites)).latencies;
  }
  const Front front = given.empty() ? FrontOf(total, blocks) : Front{given, true};
  const auto is_behind = [&](const auto& entry) { return front.IsBehind({entry.name}); };
  if (std::ranges::none_of(total.entries(), is_behind)) return std::nullopt;
  std::string busiest = std::ranges::max(
      front.tiers, {}, [&](const std::string& tier) { return total.Of(tier).Count(); });
  AddNote(note,
          fmt::format("These requests entered at the front tier {}. For others, give --entry.",
                      Printable(busiest)));
  return busiest;
}

}  // namespace

Page AnswerProfile(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(
      question, {"range", "percentile", "entry", "endpoint", "tier", "host", "front"}, now);
  const double percentile = parameters.Text("percentile") ? parameters.Percentile() : 50;
  RequestFilter filter{0, parameters.Text("entry"), SelectorOf(parameters, results),
                       Origin::kOutside};
  const Extent extent = results.GetExtent();
  Page page;
  WindowRange range = RangeToSum(results, parameters, extent, page.note);
  if (!filter.entry && (filter.selector.empty() || parameters.Text("front")))
    filter.entry = EntryAtTheFront(results, range, parameters.FrontTiers(), page.note);
  const Traffic traffic{filter.entry, filter.selector.endpoint};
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
