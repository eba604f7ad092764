// There are thousands of sites, so one quick pass picks the few that stand out. Those are then
// searched as an entry tier is, with the chance of a false alarm shared among them all.
#include "analysis/detect/local.h"

#include <cmath>
#include <future>
#include <map>
#include <numeric>
#include <ranges>

#include "analysis/detect/rises.h"
#include "analysis/detect/suspects.h"

namespace stitch {
namespace {

bool IsOfThePast(Window span, const Series& series) {
  return span > std::max(series.main().span, Policy::kLull);
}

// What the quick pass keeps of a site.
struct Glance {
  struct Cell {
    bool in_range = false;
    std::array<float, 2> levels{};  // Rough ones: of latency, and of all ill fates together.
  };

  void Add(const SiteCounts& counts, double percentile, bool in_range) {
    const auto& buckets = counts.buckets;
    const auto all = static_cast<double>(std::reduce(buckets.begin(), buckets.end()));
    if (all == 0) return;
    int top = SiteCounts::kBuckets - 1;
    // Rounding must not put all of them beyond a tiny percentile.
    double beyond = std::min(all * (1 - percentile / 100), std::nextafter(all, 0.0));
    while (top > 0 && beyond >= buckets[top]) beyond -= buckets[top--];
    const int bucket = SiteCounts::kFirst + SiteCounts::kWidth * (top + 1 - beyond / buckets[top]);
    const float ill =
        (counts.failed + counts.refused) / std::max(all - counts.unseen, 1.0) / Policy::kShareSlack;
    const float latency = Policy::kLatencySlack + Histogram::LowerBound(bucket);
    cells.push_back({in_range, {std::log(latency), ill > 0 ? std::log1p(ill) : 0}});
    requests += in_range ? all : 0;
  }

  // How much and how long the levels stand out, in a stretch that reaches into the range.
  double Excess(size_t of, double most_of_one) const {
    if (cells.size() <= Policy::kSiteBlocks) return 0;
    std::vector<double> levels;
    levels.reserve(cells.size());
    for (const Cell& cell : cells) levels.push_back(cell.levels[of]);
    const double bar =
        std::min((levels[0] + levels[1]) / 2, Quantile(levels, 0.2)) + 0.75 * Policy::kSiteHeight;
    double sum = 0;
    double most = 0;
    for (const Cell& cell : cells) {
      sum = std::max(sum + std::min(cell.levels[of] - bar, most_of_one), 0.0);
      if (cell.levels[of] > bar && cell.in_range) most = std::max(most, sum);
    }
    return most;
  }

  std::vector<Cell> cells;
  double requests = 0;  // In the search's range.
  std::array<double, 2> excess{};
};

// Any host has a bad moment. It must last, and be large beside what a request takes.
bool Matters(const Incident& rise, const Timeline& timeline, Nanos usual_request) {
  const size_t blocks = std::ranges::count_if(BlocksIn(timeline, rise.lasted()), rise.ShowsIn());
  const size_t least = Policy::kSiteBlocks - (rise.of_failures() ? 1 : 0);
  return blocks >= least && Length(rise.lasted()) >= Policy::kLull + Policy::kBrief &&
         (!rise.from_the_start || rise.needs_no_calm()) && Length(rise.baseline) > 0 &&
         (!rise.of_failures() || rise.come_more_often()) &&
         rise.gain() >= (rise.of_failures() ? Policy::kSiteShare
                                            : std::expm1(Policy::kLeastHeight) * usual_request);
}

// The quick pass over one scale. A rise that is too old for shorter blocks fills an eighth of
// these, so a sample of those before the range will do.
std::map<Site, Glance> GlancesAt(const Scale& scale, const Series& series, const Search& search) {
  // Longer blocks hint at what is older.
  const WindowRange range =
      scale.span >= series.main().span
          ? search.range
          : Common(search.range, {search.range.end - Policy::kPastBlocks * scale.span, INT64_MAX});
  std::map<Site, Glance> sites;
  for (size_t index = 0; const Scale::Block& block : scale.blocks) {
    const bool in_range = Meet(block.windows, range);
    if (index++ % (1 + scale.blocks.size() / Policy::kEnoughCalm) != 0 && !in_range) continue;
    auto next = sites.begin();
    const auto add = [&](const Site& site, const SiteCounts& counts) {
      if (next == sites.end() || next->first != site) next = sites.try_emplace(site).first;
      (next++)->second.Add(counts, search.percentile, in_range);
    };
    // A dead callee has no hop, so its calls move to a site with no past. Their sum has one.
    std::map<std::string, SiteCounts> calls;
    block.sites.ForEach([&](const Site& site, const SiteCounts& counts) {
      add(site, counts);
      if (site.sort != Site::kHost) calls[site.tier] += counts;
    });
    for (const auto& [tier, counts] : calls) add({Site::kCalls, tier}, counts);
  }
  // One block of the past shows nothing that shorter ones do not.
  const double most = IsOfThePast(scale.span, series) ? Policy::kSiteHeight : INFINITY;
  for (Glance& glance : sites | std::views::values) {
    glance.excess = {glance.Excess(0, most), glance.Excess(1, most)};
    glance.cells = std::vector<Glance::Cell>();
  }
  return sites;
}

// A day of a large fleet has a million rows in several scales, which then get a thread each.
std::launch LaunchFor(const Scale& scale) {
  const bool many = scale.span > 1 && 2 * std::ssize(scale.blocks) >= Policy::kRangeBlocks;
  return many ? std::launch::async : std::launch::deferred;
}

}  // namespace

std::vector<Incident> LocalRises(const Series& series, const Search& search) {
  std::vector<std::future<std::map<Site, Glance>>> glances;
  glances.reserve(series.scales.size());
  for (const Scale& scale : series.scales)
    glances.push_back(
        std::async(LaunchFor(scale), [&] { return GlancesAt(scale, series, search); }));
  std::map<Site, Glance> sites;
  std::map<std::pair<Window, size_t>, std::multimap<double, Site>> ranked;  // By span and level.
  std::map<std::string, double> of_tier;
  for (auto next = glances.begin(); const Scale& scale : series.scales) {
    const bool counts_requests = of_tier.empty() && scale.Covers(search.range);
    for (const auto& [site, glance] : (next++)->get()) {
      const double requests = counts_requests ? glance.requests : 0;
      sites[site].requests += requests;
      if (site.sort == Site::kHost && requests > 0) of_tier[site.tier] += requests;
      for (const size_t of : {0, 1}) {
        if (glance.excess[of] > Policy::kSiteHeight)
          ranked[{scale.span, of}].emplace(-glance.excess[of], site);
      }
    }
  }

  const Histogram requests = series.main().SumOver(search.range).Only({}).Of({});
  const auto is_local = [&](const Site& site) {
    const double peers = site.sort == Site::kHost ? of_tier[site.tier] : 0;
    return site.sort != Site::kCalls &&
           sites[site].requests < Policy::kLocal * std::max<double>(requests.Count(), peers);
  };
  // Only a site that stands out in the blocks of the past needs them read.
  std::map<Site, std::map<const Scale*, Timeline>> suspects;
  std::set<Site> lasting;
  for (const auto& [key, list] : ranked) {
    for (size_t taken = 0; const Site& site : list | std::views::values) {
      if ((key.second == 0 && !is_local(site)) || taken++ >= Policy::kSitesTested) continue;
      suspects[site];
      if (IsOfThePast(key.first, series)) lasting.insert(site);
    }
  }
  const auto read = [&](const Scale& scale, const auto& some) {
    const std::vector<Site> wanted(some.begin(), some.end());
    if (wanted.empty()) return;
    for (const Scale::Block& block : scale.blocks) {
      for (auto site = wanted.begin(); const SiteCounts& counts : block.sites.Of(wanted)) {
        AddBlock(block.windows, counts, suspects[*site++][&scale]);
      }
    }
  };
  for (const Scale& scale : series.scales)
    IsOfThePast(scale.span, series) ? read(scale, lasting)
                                    : read(scale, suspects | std::views::keys);
  for (const Scale& scale : series.start) read(scale, lasting);

  std::vector<Incident> found;
  for (auto& [site, timelines] : suspects) {
    const Tracks tracks(series, [&](const Scale& scale) { return timelines[&scale]; });
    const bool minor = of_tier[site.tier] < Policy::kMinorEntry * requests.Count();
    for (const Gauge& gauge : tracks.Gauges(search)) {
      if (gauge.is_latency() && !is_local(site)) continue;
      // A callee that refuses is alive, so its own edge tells.
      if (gauge.fate == Fate::kRefused && site.sort == Site::kCalls) continue;
      if (series.main().span > Policy::kLull)
        AddHints(timelines[&series.main()], {.gauge = gauge, .site = site}, Policy::kTwofold,
                 found);
      for (Incident& rise : tracks.Rises(gauge, search, sites.size())) {
        if (rise.test.is_rise() && Meet(rise.lasted(), search.range) &&
            Matters(rise, tracks.Over(*rise.began), requests.Percentile(search.percentile)) &&
            rise.test.height >= (minor ? Policy::kMinorHeight : Policy::kSiteHeight)) {
          found.emplace_back(std::move(rise)).site = site;
        }
      }
    }
  }
  return found;
}

}  // namespace stitch
