// There are thousands of sites, so one quick pass picks the few that stand out. Those are then
// searched as an entry tier is, with the chance of a false alarm shared among them all.
#include "analysis/detect/local.h"

#include <cmath>
#include <map>
#include <numeric>
#include <ranges>

#include "analysis/detect/rises.h"

namespace stitch {
namespace {

// A site in one block. Its counts are kept as short as they are, since there are so many.
struct Cell {
  const Scale::Block* block = nullptr;
  uint32_t counts = 0;  // Where they begin in SiteSeries::counts_: fates, and then buckets.
  uint8_t first = 0;    // Bucket.
  uint8_t end = 0;
  std::array<float, 2> levels{};  // Rough ones: of latency, and of all ill fates together.
};

// How much and how long the levels stand out, in a stretch that reaches into `range`.
double Excess(std::span<const Cell> cells, size_t of, WindowRange range) {
  if (cells.size() <= Policy::kSiteBlocks) return 0;
  std::vector<double> levels;
  levels.reserve(cells.size());
  for (const Cell& cell : cells) levels.push_back(cell.levels[of]);
  const double start = (levels[0] + levels[1]) / 2;
  const auto low = levels.begin() + std::ssize(levels) / 3;
  std::ranges::nth_element(levels, low);
  const double bar = std::min(start, *low) + Policy::kSiteHeight / 2;
  double sum = 0;
  double most = 0;
  for (const Cell& cell : cells) {
    sum = std::max(sum + cell.levels[of] - bar, 0.0);
    if (cell.levels[of] > bar && Meet(cell.block->windows, range)) most = std::max(most, sum);
  }
  return most;
}

class SiteSeries {
 public:
  struct Line {
    std::map<const Scale*, std::vector<Cell>> cells;
    std::pair<const Scale*, std::vector<Cell>*> filling;  // The last of those.
    double requests = 0;                                  // In the search's range.
  };

  SiteSeries(const Series& series, const Search& search) : search_(search) {
    for (const auto* list : {&series.scales, &series.start}) {
      for (const Scale& scale : *list) {
        if (counted_ == nullptr && scale.span > 1 && scale.Covers(search.range)) counted_ = &scale;
        for (const Scale::Block& block : scale.blocks) Add(scale, block);
      }
    }
  }

  const std::map<Site, Line>& lines() const { return lines_; }

  Timeline Of(const Line& line, const Scale& scale) const {
    Timeline timeline;
    const auto cells = line.cells.find(&scale);
    if (cells == line.cells.end()) return timeline;
    for (const Cell& cell : cells->second) {
      WireReader in(counts_.view().substr(cell.counts));
      SiteCounts counts{Fates::Decode(in)};
      for (size_t i = cell.first; i < cell.end; ++i) counts.buckets[i] = in.Varint();
      Outcomes outcomes{counts, counts.Spread()};
      outcomes.slowest = outcomes.histogram.Percentile(100);
      timeline.push_back({cell.block->windows, std::move(outcomes), 1});
    }
    return timeline;
  }

 private:
  void Add(const Scale& scale, const Scale::Block& block) {
    // A dead callee has no hop, so its calls move to a site with no past. Their sum has one.
    std::map<std::string, SiteCounts> calls;
    auto next = lines_.begin();
    block.sites.ForEach([&](const Site& site, const SiteCounts& counts) {
      if (next == lines_.end() || next->first != site) next = lines_.try_emplace(next, site);
      Add(scale, block, counts, (next++)->second);
      if (site.sort != Site::kHost) calls[site.tier] += counts;
    });
    for (const auto& [tier, counts] : calls)
      Add(scale, block, counts, lines_[{Site::kCalls, tier, ""}]);
  }

  void Add(const Scale& scale, const Scale::Block& block, const SiteCounts& counts, Line& line) {
    const auto& buckets = counts.buckets;
    Cell cell{&block, static_cast<uint32_t>(counts_.size()), 0, SiteCounts::kBuckets};
    while (cell.end > 0 && buckets[cell.end - 1] == 0) --cell.end;
    if (cell.end == 0) return;
    while (buckets[cell.first] == 0) ++cell.first;
    const std::span used(buckets.begin() + cell.first, buckets.begin() + cell.end);
    counts.Encode(counts_);
    for (const uint64_t count : used) counts_.Varint(count);
    const auto all = static_cast<double>(std::reduce(used.begin(), used.end()));
    int top = cell.end - 1;
    double beyond = all * (1 - search_.percentile / 100);
    while (top > cell.first && beyond >= buckets[top]) beyond -= buckets[top--];
    const auto within = static_cast<int>(SiteCounts::kWidth * (1 - beyond / buckets[top]));
    cell.levels = {std::log(static_cast<float>(
        Policy::kLatencySlack +
        Histogram::LowerBound(SiteCounts::kFirst + top * SiteCounts::kWidth + within)))};
    if (const uint64_t ill = counts.failed + counts.refused; ill > 0)
      cell.levels[1] = std::log1p(ill / (all - counts.unseen) / Policy::kShareSlack);
    if (std::exchange(line.filling.first, &scale) != &scale) {
      line.filling.second = &line.cells[&scale];
      line.filling.second->reserve(&scale.blocks.back() - &block + 1);
    }
    line.filling.second->push_back(cell);
    if (&scale == counted_ && Meet(block.windows, search_.range)) line.requests += all;
  }

  const Search& search_;
  const Scale* counted_ = nullptr;
  std::map<Site, Line> lines_;
  WireWriter counts_;
};

// Any host has a bad moment. It must last, and be large beside what a request takes.
bool Matters(const Incident& rise, const Timeline& timeline, Nanos usual_request) {
  const Gauge& gauge = rise.gauge;
  const double halfway = gauge.Level(rise.usual) + rise.test.height / 2;
  const size_t blocks = std::ranges::count_if(gauge.Levels(BlocksIn(timeline, rise.lasted())),
                                              [&](double level) { return level > halfway; });
  const size_t least = Policy::kSiteBlocks - (rise.of_failures() ? 1 : 0);
  if (blocks < least || Length(rise.baseline) == 0 ||
      Length(rise.lasted()) < Policy::kLull + Policy::kBrief ||
      rise.test.height < Policy::kSiteHeight) {
    return false;
  }
  const double more = std::exp(gauge.Level(rise.now)) - std::exp(gauge.Level(rise.usual));
  return more >= (rise.of_failures() ? Policy::kSiteShare
                                     : std::expm1(Policy::kLeastHeight) * usual_request);
}

}  // namespace

std::vector<Incident> LocalRises(const Series& series, const Search& search) {
  const SiteSeries sites(series, search);
  const Histogram requests = series.main().SumOver(search.range).Only({}).Of({});
  std::map<std::string_view, double> of_tier;
  for (const auto& [site, line] : sites.lines())
    of_tier[site.tier] += site.sort == Site::kHost ? line.requests : 0;
  const auto is_local = [&](const Site& site, const SiteSeries::Line& line) {
    const double peers = site.sort == Site::kHost ? of_tier[site.tier] : 0;
    return site.sort != Site::kCalls &&
           line.requests < Policy::kLocal * std::max<double>(requests.Count(), peers);
  };

  std::map<std::pair<const Scale*, size_t>, std::vector<std::pair<double, const Site*>>> ranked;
  for (const auto& [site, line] : sites.lines()) {
    for (const auto& [scale, cells] : line.cells) {
      for (size_t of = is_local(site, line) ? 0 : 1; of < 2; ++of) {
        if (const double excess = Excess(cells, of, search.range); excess > Policy::kSiteHeight)
          ranked[{scale, of}].emplace_back(excess, &site);
      }
    }
  }
  std::set<Site> suspects;
  for (auto& list : ranked | std::views::values) {
    std::ranges::stable_sort(list, std::greater(), [](const auto& each) { return each.first; });
    for (const auto& [excess, site] : list | std::views::take(Policy::kSitesTested))
      suspects.insert(*site);
  }

  std::vector<Incident> found;
  for (const Site& site : suspects) {
    const SiteSeries::Line& line = sites.lines().at(site);
    const Tracks tracks(series, [&](const Scale& scale) { return sites.Of(line, scale); });
    const bool minor = of_tier[site.tier] < Policy::kMinorEntry * requests.Count();
    for (const Gauge& gauge : GaugesOf(tracks.Over(search.range.begin), search.percentile)) {
      if (gauge.is_latency() && !is_local(site, line)) continue;
      for (Incident& rise : tracks.Rises(gauge, search, sites.lines().size())) {
        if (!Matters(rise, tracks.Over(*rise.began), requests.Percentile(search.percentile)) ||
            (minor && rise.test.height < Policy::kMinorHeight)) {
          continue;
        }
        rise.site = site;
        found.push_back(std::move(rise));
      }
    }
  }
  return found;
}

}  // namespace stitch
