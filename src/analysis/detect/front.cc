#include "analysis/detect/front.h"

#include <absl/strings/match.h>

#include <map>
#include <numeric>

#include "analysis/detect/policy.h"

namespace stitch {

namespace {

// Its requests are statements or commands. Those of HTTP and gRPC have a path, or only an id.
bool IsAStore(const EntryLatencies::Entry& entry) {
  uint64_t requests = 0;
  for (const EntryLatencies::Endpoint& endpoint : entry.endpoints) {
    if (!absl::StrContains(endpoint.name, '/') && endpoint.name != EndpointName({endpoint.id}))
      requests += endpoint.histogram.Count();
  }
  return 2 * requests > entry.histogram.Count();
}

}  // namespace

Front FrontOf(const EntryLatencies& total, std::span<const Scale::Block> blocks) {
  Tiers all;
  for (const EntryLatencies::Entry& entry : total.entries()) all.insert(entry.name);
  if (all.size() < 2) return {all};
  // Block by block, so that no flood from outside outweighs the rest of the time. A tier that a
  // probe calls now and then stays in front.
  std::map<std::string, int> votes;
  Tiers callers;
  for (size_t at = 0; at < blocks.size(); at += 1 + blocks.size() / Policy::kEnoughCalm) {
    std::map<std::string, uint64_t> calls;
    blocks[at].sites.ForEach([&](const Site& site, const SiteCounts& counts) {
      if (site.sort != Site::kCallee || site.name == site.tier) return;
      calls[site.name] += std::reduce(counts.buckets.begin(), counts.buckets.end());
      callers.insert(site.tier);
    });
    for (const auto& [tier, called] : calls)
      votes[tier] += called >= Policy::kCalledPart * blocks[at].latencies.Of(tier).Count() ? 1 : -1;
  }
  // A store that only workers use is called by no tier. Beside an application it is no user's door.
  uint64_t at_applications = 0;
  for (const EntryLatencies::Entry& entry : total.entries()) {
    if (callers.contains(entry.name) && votes[entry.name] <= 0 && !IsAStore(entry))
      at_applications += entry.histogram.Count();
  }
  Front front;
  for (const EntryLatencies::Entry& entry : total.entries()) {
    const auto called = votes.find(entry.name);
    const bool only_probed =
        called != votes.end() && at_applications < Policy::kMinorEntry * entry.histogram.Count();
    const bool behind = (called != votes.end() && called->second > 0) ||
                        (at_applications > 0 && !only_probed && IsAStore(entry));
    (behind ? front.behind : front.tiers).insert(entry.name);
  }
  return front.tiers.empty() ? Front{all} : front;
}

}  // namespace stitch
