// A scan statistic. For each of a ladder of latencies, blocks whose percentile is over it are
// slow, and the stretch in which slow blocks are most unusually dense is a candidate. Density, not
// an unbroken run, so that a lock that is held for long every few seconds is one incident.
// A rise of a second or two is too short to be dense. Its evidence is that it is high and rare.
#include "analysis/explain/periods.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "analysis/explain/noise.h"

namespace stitch {
namespace {

constexpr size_t kMaxBlocks = 400;
constexpr uint64_t kLeastBlockRequests = 20;
constexpr Window kBaselineWindows = 60 * kSecond / kWindowLength;
constexpr size_t kLeastCalmBlocks = 2;
constexpr double kLadderStep = 1.3;
constexpr double kLeastEvidence = 6;
constexpr double kIncidentFactor = 2;
constexpr double kFoothillFactor = 5;
constexpr size_t kCandidatesTested = 4;
constexpr size_t kPeaksTested = 16;
constexpr double kPeakFactor = 1.5;
constexpr double kTwinPeakFactor = 3;

struct Block {
  WindowRange windows;
  double latency = 0;
};

struct Stretch {
  size_t begin = 0;  // Blocks.
  size_t end = 0;

  double evidence = 0;  // The log likelihood ratio of its density of slow blocks.
  double score = 0;
};

Series Pool(const Timeline& timeline, WindowRange range) {
  const auto begin = timeline.lower_bound(range.begin);
  const auto end = timeline.lower_bound(std::max(range.begin, range.end));
  uint64_t requests = 0;
  Window windows = 0;
  for (auto at = begin; at != end; ++at, ++windows) requests += at->second.Count();
  Series series;
  if (requests == 0) return series;
  series.block_windows =
      std::max<Window>({kLeastBlockWindows, windows / Window{kMaxBlocks} + 1,
                        std::min<Window>(windows * kLeastBlockRequests / requests, windows / 8)});
  for (auto at = begin; at != end; ++at) {
    series.blocks[at->first - (at->first - begin->first) % series.block_windows] += at->second;
  }
  return series;
}

double Latency(const Timeline& timeline, WindowRange range, double percentile) {
  return std::max<double>(Pool(timeline, range).Total().Percentile(percentile), 1);
}

std::vector<Block> Blocks(const Timeline& timeline, WindowRange range, double percentile) {
  const Series series = Pool(timeline, range);
  std::vector<Block> blocks;
  blocks.reserve(series.blocks.size());
  for (const auto& [first, block] : series.blocks) {
    blocks.push_back({{first, std::min(first + series.block_windows, range.end)},
                      std::max<double>(block.Percentile(percentile), 1)});
  }
  return blocks;
}

double Quantile(std::vector<Block> blocks, double part) {
  const auto at = blocks.begin() + static_cast<ptrdiff_t>((blocks.size() - 1) * part);
  std::ranges::nth_element(blocks, at, {}, &Block::latency);
  return at->latency;
}

// An incident may fill most of the time, but then the start is calm.
double CalmLevel(const std::vector<Block>& blocks) {
  const auto start = static_cast<ptrdiff_t>(std::min<size_t>(blocks.size(), 6));
  return std::min(Quantile(blocks, 0.3), Quantile({blocks.begin(), blocks.begin() + start}, 0.5));
}

Stretch Densest(const std::vector<Block>& blocks, double threshold, size_t calm_before) {
  std::vector<size_t> slow;
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (blocks[i].latency > threshold) slow.push_back(i);
  }
  const auto all = static_cast<double>(blocks.size());
  Stretch best;
  for (size_t i = 0; i < slow.size(); ++i) {
    if (slow[i] - i < calm_before || (i > 0 && slow[i - 1] + 1 == slow[i])) continue;
    for (size_t j = i; j < slow.size(); ++j) {
      if (j + 1 < slow.size() && slow[j] + 1 == slow[j + 1]) continue;
      const auto hits = static_cast<double>(j - i + 1);
      const auto length = static_cast<double>(slow[j] - slow[i] + 1);
      if (hits * all <= slow.size() * length) continue;
      const double evidence = LikelihoodRatio(hits, length, slow.size() - hits, all - length);
      if (evidence > best.evidence) best = {slow[i], slow[j] + 1, evidence};
    }
  }
  return best;
}

// Best first, and each stretch once.
std::vector<Stretch> SlowStretches(const std::vector<Block>& blocks, size_t calm_before) {
  std::vector<Stretch> found;
  if (blocks.empty()) return found;
  const double calm = CalmLevel(blocks);
  for (int step = 1;; ++step) {
    const double factor = std::pow(kLadderStep, step);
    if (calm * factor >= std::ranges::max(blocks, {}, &Block::latency).latency) break;
    Stretch stretch = Densest(blocks, calm * factor, calm_before);
    if (stretch.evidence == 0) continue;
    stretch.score = stretch.evidence * std::log(factor);
    // A backlog grows and drains slowly, and its foothills are no baseline.
    const double foothill = calm * std::clamp(std::sqrt(factor), kIncidentFactor, kFoothillFactor);
    while (stretch.begin > calm_before && blocks[stretch.begin - 1].latency > foothill)
      --stretch.begin;
    while (stretch.end < blocks.size() && blocks[stretch.end].latency > foothill) ++stretch.end;
    if (!found.empty() && found.back().begin == stretch.begin && found.back().end == stretch.end) {
      if (stretch.score > found.back().score) found.back() = stretch;
    } else {
      found.push_back(stretch);
    }
  }
  std::ranges::stable_sort(found, std::greater(), &Stretch::score);
  return found;
}

// In a system that always has bursts, some stretch has the most. To be an incident it must be
// denser than any of the many that were tried would be by chance. The more it towers over the
// bursts elsewhere, the less density it needs.
bool StandsOut(const std::vector<Block>& blocks, const Stretch& stretch) {
  std::vector<Block> outside(blocks.begin(), blocks.begin() + stretch.begin);
  outside.insert(outside.end(), blocks.begin() + stretch.end, blocks.end());
  if (outside.size() < kLeastCalmBlocks) return false;
  // Not the very slowest outside, which may be a start-up.
  std::ranges::nth_element(outside, outside.begin() + 1, std::greater(), &Block::latency);
  const double peak = Quantile({blocks.begin() + stretch.begin, blocks.begin() + stretch.end}, 1);
  return stretch.evidence * std::max(1.0, std::log(peak / outside[1].latency)) >=
         kLeastEvidence + std::log(blocks.size());
}

// Cuts out a start-up or an earlier incident, if that is what sets the percentile. At most one
// stretch goes: with every ordinary burst cut out, the next one would look like a rise.
WindowRange WithoutIncident(const Timeline& timeline, WindowRange range, double percentile) {
  const std::vector<Block> blocks = Blocks(timeline, range, percentile);
  const std::vector<Stretch> stretches = SlowStretches(blocks, 0);
  if (stretches.empty()) return range;
  const size_t before = stretches[0].begin;
  const size_t after = blocks.size() - stretches[0].end;
  if (std::max(before, after) < kLeastCalmBlocks) return range;
  const WindowRange rest = before > after
                               ? WindowRange{range.begin, blocks[before].windows.begin}
                               : WindowRange{blocks[stretches[0].end].windows.begin, range.end};
  const double factor = Latency(timeline, range, percentile) / Latency(timeline, rest, percentile);
  return factor >= kIncidentFactor ? rest : range;
}

// The baseline for a rise that begins at `start`.
std::optional<WindowRange> CalmUntil(const Timeline& timeline, Window start, Window length,
                                     double percentile) {
  const auto after = timeline.lower_bound(start);
  if (after == timeline.begin()) return std::nullopt;
  const Window end = std::prev(after)->first + 1;
  const Window begin = std::max(timeline.begin()->first, end - std::max(length, kBaselineWindows));
  return WithoutIncident(timeline, {begin, end}, percentile);
}

// The minute on either side of one window, from which rises are taken out one by one.
class Surroundings {
 public:
  Surroundings(const Timeline& timeline, Window middle, double percentile)
      : blocks_(Blocks(timeline,
                       {middle - kBaselineWindows,
                        std::min(middle + kBaselineWindows, timeline.rbegin()->first) + 1},
                       percentile)),
        calm_(CalmLevel(blocks_)),
        middle_(std::ranges::count_if(
            blocks_, [&](const Block& block) { return block.windows.end <= middle; })),
        foothill_(calm_ * std::clamp(std::sqrt(blocks_[middle_].latency / calm_),
                                     std::sqrt(kPeakFactor), kFoothillFactor)) {}

  WindowRange TakeMiddle() { return Take(middle_); }

  // Whether `latency` is as far over the bursts that are left as they are over the calm. A start-up
  // is excused, and for a higher peak so is one more rise.
  bool AreDwarfedBy(double latency, Window start_up) {
    const auto dwarfed = [&](double least_factor) {
      const double burst = blocks_[Worst()].latency;
      return latency >= burst * std::max(least_factor, burst / calm_);
    };
    if (blocks_[0].windows.begin == start_up) Take(0);
    if (dwarfed(kPeakFactor)) return true;
    Take(Worst());
    return dwarfed(kTwinPeakFactor);
  }

  // The longest stretch before the middle from which nothing was taken, if it is long enough.
  std::optional<WindowRange> Baseline() const {
    Stretch longest;
    for (Stretch run; run.end < middle_;) {
      if (blocks_[run.end++].latency == kTaken) run.begin = run.end;
      if (run.end - run.begin >= longest.end - longest.begin) longest = run;
    }
    if (longest.end - longest.begin < kLeastCalmBlocks) return std::nullopt;
    return WindowsOf(longest);
  }

 private:
  static constexpr double kTaken = 0;

  size_t Worst() const {
    return std::ranges::max_element(blocks_, {}, &Block::latency) - blocks_.begin();
  }
  WindowRange WindowsOf(const Stretch& stretch) const {
    return {blocks_[stretch.begin].windows.begin, blocks_[stretch.end - 1].windows.end};
  }
  bool IsOver(double level, size_t at) const {
    return at < blocks_.size() && blocks_[at].latency > level;
  }

  // The slow blocks around `top`. One calm block does not part it from one that is half as high.
  WindowRange Take(size_t top) {
    const double half = std::max(foothill_, blocks_[top].latency / 2);
    Stretch rise{top, top + 1};
    while (IsOver(foothill_, rise.begin - 1) || IsOver(half, rise.begin - 2)) --rise.begin;
    while (IsOver(foothill_, rise.end) || IsOver(half, rise.end + 1)) ++rise.end;
    if (rise.end - rise.begin > 1 || IsOver(foothill_, top)) {
      for (size_t at = rise.begin; at < rise.end; ++at) blocks_[at].latency = kTaken;
    }
    return WindowsOf(rise);
  }

  std::vector<Block> blocks_;
  double calm_;
  size_t middle_;
  double foothill_;
};

bool Overlap(WindowRange a, WindowRange b) { return a.begin < b.end && b.begin < a.end; }

// The longer part of `baseline` beside `other`, or all of it if there is no such part.
WindowRange Beside(WindowRange baseline, WindowRange other) {
  const Window before = other.begin - baseline.begin;
  const Window after = baseline.end - other.end;
  if (!Overlap(baseline, other) || std::max(before, after) <= 0) return baseline;
  return before > after ? WindowRange{baseline.begin, other.begin}
                        : WindowRange{other.end, baseline.end};
}

// Adds those that overlap none of `rises`, trying the slowest windows first.
void AddPeaks(const Timeline& timeline, Window since, double percentile, std::vector<Rise>& rises) {
  std::vector<std::pair<Nanos, Window>> tops;
  for (auto at = timeline.lower_bound(since); at != timeline.end(); ++at) {
    tops.emplace_back(at->second.Percentile(percentile), at->first);
  }
  const auto pass_over = [&](WindowRange range) {
    std::erase_if(tops, [&](auto top) { return Overlap(range, {top.second, top.second + 1}); });
  };
  for (const Rise& rise : rises) pass_over(rise.range);
  for (size_t tested = 0; tested < kPeaksTested && !tops.empty(); ++tested) {
    Surroundings around(timeline, std::ranges::max(tops).second, percentile);
    const WindowRange range = around.TakeMiddle();
    pass_over(range);
    if (std::ranges::any_of(rises, [&](const Rise& rise) { return Overlap(rise.range, range); }) ||
        !around.AreDwarfedBy(Latency(timeline, range, percentile), timeline.begin()->first)) {
      continue;
    }
    const std::optional<WindowRange> baseline = around.Baseline();
    if (baseline && TestRise(Pool(timeline, range), Pool(timeline, *baseline), percentile, false)
                        .beyond_noise) {
      rises.push_back({{range, *baseline}, true});
    }
  }
}

}  // namespace

std::optional<WindowRange> CalmBefore(const Timeline& timeline, WindowRange range,
                                      double percentile) {
  if (timeline.empty()) return std::nullopt;
  const std::vector<Block> blocks =
      Blocks(timeline, {timeline.begin()->first, range.end}, percentile);
  const std::vector<Stretch> stretches = SlowStretches(blocks, kLeastCalmBlocks);
  Window start = range.begin;
  if (!stretches.empty() && StandsOut(blocks, stretches[0]) &&
      blocks[stretches[0].end - 1].windows.end > range.begin) {
    start = std::min(start, blocks[stretches[0].begin].windows.begin);
  }
  return CalmUntil(timeline, start, range.end - range.begin, percentile);
}

std::optional<Periods> FindRise(const Timeline& timeline, Window since, double percentile) {
  if (timeline.empty()) return std::nullopt;
  const std::vector<Block> blocks =
      Blocks(timeline, {timeline.begin()->first, timeline.rbegin()->first + 1}, percentile);
  size_t tested = 0;
  for (const Stretch& stretch : SlowStretches(blocks, kLeastCalmBlocks)) {
    const WindowRange range{blocks[stretch.begin].windows.begin,
                            blocks[stretch.end - 1].windows.end};
    if (range.end <= since || !StandsOut(blocks, stretch)) continue;
    if (++tested > kCandidatesTested) break;
    const auto baseline = CalmUntil(timeline, range.begin, range.end - range.begin, percentile);
    if (baseline &&
        TestRise(Pool(timeline, range), Pool(timeline, *baseline), percentile, true).beyond_noise) {
      return Periods{range, *baseline};
    }
  }
  return std::nullopt;
}

std::vector<Rise> FindRises(const Timeline& timeline, Window since, double percentile) {
  std::vector<Rise> rises;
  if (const auto dense = FindRise(timeline, since, percentile)) rises.push_back({*dense});
  AddPeaks(timeline, since, percentile, rises);
  for (Rise& rise : rises) {
    for (const Rise& other : rises) rise.baseline = Beside(rise.baseline, other.range);
  }
  std::ranges::sort(rises, std::greater(), [&](const Rise& rise) {
    const double factor =
        Latency(timeline, rise.range, percentile) / Latency(timeline, rise.baseline, percentile);
    return std::pair((rise.range.end - rise.range.begin) * std::log(factor), rise.range.begin);
  });
  return rises;
}

}  // namespace stitch
