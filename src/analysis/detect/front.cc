#include "analysis/detect/front.h"

#include <map>
#include <numeric>

#include "analysis/detect/policy.h"

namespace stitch {

Front FrontOf(const EntryLatencies& total, std::span<const Scale::Block> blocks) {
  Tiers all;
  for (const EntryLatencies::Entry& entry : total.entries()) all.insert(entry.name);
  if (all.size() < 2) return {all};
  // Block by block, so that no flood from outside outweighs the rest of the time. A tier that a
  // probe calls now and then stays in front.
  std::map<std::string, int> votes;
  for (size_t at = 0; at < blocks.size(); at += 1 + blocks.size() / Policy::kEnoughCalm) {
    std::map<std::string, uint64_t> calls;
    blocks[at].sites.ForEach([&](const Site& site, const SiteCounts& counts) {
      if (site.sort == Site::kCallee && site.name != site.tier)
        calls[site.name] += std::reduce(counts.buckets.begin(), counts.buckets.end());
    });
    for (const auto& [tier, called] : calls)
      votes[tier] += called >= Policy::kCalledPart * blocks[at].latencies.Of(tier).Count() ? 1 : -1;
  }
  Front front;
  for (const std::string& tier : all) (votes[tier] > 0 ? front.behind : front.tiers).insert(tier);
  return front.tiers.empty() ? Front{all} : front;
}

}  // namespace stitch
