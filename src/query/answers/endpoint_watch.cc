#include "query/answers/endpoint_watch.h"

#include <algorithm>

#include "analysis/detect/timeline.h"

namespace stitch {
namespace {

double TimeOf(const Histogram& latencies) { return MeanOf(latencies) * latencies.Count(); }

double Part(double some, double all) { return all > 0 ? some / all : 0; }

}  // namespace

EndpointWatch::EndpointWatch(const EntryLatencies& heads, const std::set<std::string_view>& first) {
  for (const EntryLatencies::Entry& entry : heads.entries()) {
    const double time = TimeOf(entry.histogram);
    std::vector<std::pair<std::pair<bool, double>, const EntryLatencies::Endpoint*>> ranked;
    for (const EntryLatencies::Endpoint& each : entry.endpoints) {
      const bool asked = std::ranges::any_of(
          first, [&](std::string_view name) { return IsCalled(each.name, name); });
      const double weight = Part(each.histogram.Count(), entry.histogram.Count()) +
                            Part(TimeOf(each.histogram), time) + Part(each.failed, entry.failed);
      ranked.push_back({{asked, weight}, &each});
    }
    std::ranges::stable_sort(ranked, std::greater(), [](const auto& each) { return each.first; });
    for (const auto& [rank, endpoint] : ranked) Admits(entry.name, *endpoint);
  }
}

bool EndpointWatch::Admits(std::string_view entry, const EntryLatencies::Endpoint& endpoint) {
  auto at = ids_.find(entry);
  if (at == ids_.end()) at = ids_.try_emplace(std::string(entry)).first;
  absl::flat_hash_set<uint64_t>& ids = at->second;
  if (ids.size() < kMost) ids.insert(endpoint.id);
  const bool admitted = ids.contains(endpoint.id);
  left_out_any_ |= !admitted;
  return admitted;
}

}  // namespace stitch
