#include "analysis/detect/sights.h"

#include <numeric>

#include "analysis/detect/policy.h"

namespace stitch {
namespace {

// See journal/answers/whole-applications.md.
constexpr size_t kBlocksAround = 3;
constexpr double kLeftOver = 0.25;  // Some calls to a traced server never meet their hops.
constexpr double kFairPart = 0.3;   // One more host of many changes no culprit's series.

}  // namespace

const Sights::Calls& Sights::CallsIn(const Scale::Block& block) {
  const auto [known, is_new] = calls_.try_emplace(&block);
  if (!is_new) return known->second;
  block.sites.ForEach([&](const Site& site, const SiteCounts& counts) {
    const uint64_t calls = std::reduce(counts.buckets.begin(), counts.buckets.end());
    // A server that comes back after an outage is no new sight, nor is one that is told of errors.
    if (site.sort == Site::kHost || 2 * (counts.failed + counts.refused) < calls)
      known->second[site] = calls;
  });
  return known->second;
}

// Each is a part of its caller's calls.
Sights::Calls Sights::SharesIn(std::span<const Scale::Block> blocks) {
  Calls shares;
  std::map<std::string_view, double> all;
  for (const Scale::Block& block : blocks) {
    for (const auto& [site, calls] : CallsIn(block)) {
      if (site.sort == Site::kHost) continue;
      shares[site] += calls;
      all[site.tier] += calls;
    }
  }
  std::erase_if(shares, [&](auto& each) { return all[each.first.tier] < Policy::kLeastHarmed; });
  for (auto& [site, share] : shares) share /= all[site.tier];
  return shares;
}

// An outage shifts a caller's calls too, but to hosts that were seen before.
bool Sights::HasANewHost(std::string_view tier, std::span<const Scale::Block> blocks, size_t at) {
  std::map<Site, size_t> first;
  for (size_t index = 0; index < std::min(blocks.size(), at + 1 + kBlocksAround); ++index) {
    for (const auto& [site, calls] : CallsIn(blocks[index])) {
      if (site.sort == Site::kHost && site.tier == tier) first.try_emplace(site, index);
    }
  }
  return std::ranges::any_of(first, [&](auto& host) { return host.second + kBlocksAround > at; });
}

// Whether a caller's calls to peers end with that block, and it has as many more to a tier.
bool Sights::IsGainedAfter(std::span<const Scale::Block> blocks, size_t at) {
  const auto is_of_a_peer = [](const auto& each) { return each.first.sort == Site::kPeer; };
  if (std::ranges::none_of(CallsIn(blocks[at]), is_of_a_peer)) return false;
  const auto earlier = blocks.first(at + 1), later = blocks.subspan(at + 1);
  Calls before = SharesIn(earlier.last(std::min(earlier.size(), kBlocksAround)));
  Calls after = SharesIn(later.first(std::min(later.size(), kBlocksAround)));
  std::map<std::string, double> gone;
  for (const auto& [site, share] : before) {
    if (site.sort == Site::kPeer && after[site] < kLeftOver * share &&
        CallsIn(blocks[at]).contains(site))
      gone[site.tier] += share - after[site];
  }
  return std::ranges::any_of(after, [&](const auto& each) {
    const auto& [site, share] = each;
    const double gain = share - before[site];
    return site.sort == Site::kCallee && gain >= kFairPart * share && 2 * gone[site.tier] >= gain &&
           HasANewHost(site.name, blocks, at);
  });
}

std::optional<Window> Sights::LastGainedIn(WindowRange time) {
  std::multimap<Window, const Scale*> by_span;
  for (const auto* scales : {&series_.scales, &series_.start}) {
    for (const Scale& scale : *scales) {
      if (scale.span > 1) by_span.emplace(scale.span, &scale);
    }
  }
  for (const auto& [span, scale] : by_span) {
    const std::span<const Scale::Block> blocks = scale->blocks;
    for (size_t at = blocks.size(); at-- > 0;) {
      if (Meet(Around(blocks[at].windows, 1), time) && IsGainedAfter(blocks, at))
        return blocks[at].windows.end;
    }
    if (scale->Covers(time)) break;
  }
  return std::nullopt;
}

}  // namespace stitch
