#include <algorithm>
#include <cmath>
#include <ranges>

#include "query/answers/answers.h"
#include "query/answers/cause_json.h"
#include "query/answers/queues.h"
#include "query/answers/reading.h"
#include "query/answers/request_json.h"
#include "query/answers/service_sums.h"

namespace stitch {
namespace {

void WriteSums(JsonWriter& json, const ServiceSums& sums, WindowRange range) {
  json.Field("calls", sums.calls)
      .Field("per_second", Rounded(1.0 * sums.calls * kSecond / StartOf(range.end - range.begin)))
      .Field("failed", sums.failed)
      .Field("refused", sums.refused)
      .Field("unseen", sums.unseen);
  for (const auto& [key, percentile] : {std::pair("p50_ns", 50), {"p99_ns", 99}})
    json.Field(key, sums.latencies.Percentile(percentile, sums.longest));
  if (sums.slowest.ns > 0) json.Field("slowest", IdText(sums.slowest.id));
  if (sums.slowest_failed.ns > 0) json.Field("slowest_failed", IdText(sums.slowest_failed.id));
}

void WriteBuckets(JsonWriter& json, const ServiceSums& sums) {
  const Histogram& all = sums.latencies;
  json.Field("ns", sums.ns).Array("buckets", kBucketBounds, [&](Nanos bound) {
    const int at = Histogram::BucketOf(bound);
    const auto [low, high] = std::pair(Histogram::LowerBound(at), Histogram::LowerBound(at + 1));
    const double within =
        1.0 * (all.CountFrom(at) - all.CountFrom(at + 1)) * (bound - low) / (high - low);
    json.Value(all.Count() - all.CountFrom(at) + std::llround(within));
  });
}

}  // namespace

Page AnswerServices(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(question, {"range", "tier", "buckets", "front"}, now);
  const std::optional<std::string> tier = parameters.Text("tier");
  const bool buckets = parameters.Switch("buckets");
  Page page;
  const Extent extent = results.GetExtent();
  const WindowRange range = RangeToSum(results, parameters, extent, page.note);
  Services services = ServicesIn(results, extent, range, parameters.FrontTiers());
  if (!buckets && parameters.FrontTiers().empty())
    AddPutsAsCalls(results, extent, range, services.table);
  if (services.lacks_times)
    AddNote(page.note, "Results of 0.3.0 or earlier have no times, and no untraced callees.");
  if (services.lacks_operations && tier) {
    AddNote(page.note,
            "There are too many operations to count each separately, so the counts of those that a "
            "tier calls may be too low. The rest are in rows with no operation. A shorter range "
            "may have fewer.");
  }
  ServiceTable shown;
  std::map<std::string, ServiceSums> of_callee;
  for (const auto& [key, sums] : services.table) {
    of_callee[key.callee] += sums;
    if (tier && key.caller != tier && key.callee != tier) continue;
    shown[{key.callee, key.caller, tier || (buckets && key.caller.empty()) ? key.operation : "",
           key.traced}] += sums;
  }
  const auto is_in_doubt = [&](const ServiceEdge& edge) {
    return !edge.traced && services.perhaps_late.contains(edge.callee);
  };
  const auto edges = shown | std::views::keys;
  if (const auto first = std::ranges::find_if(edges, is_in_doubt); first != edges.end()) {
    AddNote(page.note, fmt::format("A new address, such as {}, may be that of a traced host that "
                                   "has yet to report.",
                                   Printable((*first).callee)));
  }
  JsonWriter json(page.lines);
  for (const auto& [edge, sums] : shown) {
    json.Line([&] {
      json.Optional("caller", edge.caller).Field("callee", edge.callee);
      is_in_doubt(edge) ? json.Field("traced", nullptr) : json.Field("traced", edge.traced);
      if (tier || buckets) json.Optional("operation", edge.operation);
      if (buckets) WriteBuckets(json, sums);
      WriteSums(json, sums, range);
      json.Object("of_callee", [&] { WriteSums(json, of_callee[edge.callee], range); })
          .Field("from_ns", StartOf(range.begin))
          .Field("to_ns", StartOf(range.end));
    });
  }
  return page;
}

}  // namespace stitch
