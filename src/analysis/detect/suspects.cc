#include "analysis/detect/suspects.h"

#include <cmath>
#include <ranges>

#include "analysis/detect/detect.h"

namespace stitch {
namespace {

using Hints = std::vector<std::pair<double, WindowRange>>;

// Blocks that have far more slow or failed requests than the middle one.
void AddHints(TimeBlocks blocks, const Gauge& gauge, Hints& hints) {
  const int slow = Histogram::BucketOf(
      std::llround(std::exp(Quantile(gauge.Levels(blocks), 0.5) + Policy::kLeastHeight)));
  std::vector<double> shares;
  for (const TimeBlock& block : blocks) {
    const Histogram& all = block.outcomes.histogram;
    shares.push_back(
        1.0 * (gauge.is_latency() ? all.CountFrom(slow) : gauge.ShareIn(block.outcomes).hits) /
        all.Count());
  }
  const double usual = Quantile(shares, 0.5);
  for (size_t i = 0; i < blocks.size(); ++i) {
    const double more = (shares[i] - 2 * usual) * blocks[i].outcomes.histogram.Count();
    if (more >= Policy::kLeastRequests) hints.emplace_back(more, blocks[i].windows);
  }
}

}  // namespace

std::vector<WindowRange> TakeSuspects(const Series& series, const Search& search, size_t most,
                                      std::vector<Incident>& incidents) {
  if (series.main().span <= Policy::kLull) return {};
  const auto is_vague = [](const Incident& each) {
    return each.precision > Policy::kLull && each.ended &&
           Length(each.lasted()) <= Policy::kFewBlocks * each.precision;
  };
  Hints hints;
  for (const Incident& each : incidents | std::views::filter(is_vague))
    hints.emplace_back(each.gauge.Harmed(each.now, each.usual),
                       Around(each.lasted(), each.precision));
  for (const Searched& searched : TrafficsOf(series.total, search)) {
    Timeline timeline = series.main().Of(searched.traffic);
    std::erase_if(timeline, [&](const TimeBlock& block) {
      return !Meet(block.windows, search.range) ||
             std::ranges::any_of(incidents, [&](const Incident& each) {
               return !is_vague(each) && each.traffic.entry == searched.traffic.entry &&
                      Meet(each.lasted(), block.windows);
             });
    });
    if (timeline.empty()) continue;
    for (const Gauge& gauge : GaugesOf(timeline, search.percentile))
      AddHints(timeline, gauge, hints);
  }

  std::ranges::stable_sort(hints, std::greater(), &Hints::value_type::first);
  std::vector<WindowRange> suspects;
  for (auto [harmed, next] : hints) {
    // With room for an incident to be seen to end.
    next = Common(Around(next, kMinuteWindows), search.range);
    std::erase_if(suspects, [&next = next](WindowRange other) {
      if (!Meet(other, next)) return false;
      next = {std::min(next.begin, other.begin), std::max(next.end, other.end)};
      return true;
    });
    if (suspects.size() < most) suspects.push_back(next);
  }
  // No shorter blocks would be read for one so long.
  std::erase_if(suspects,
                [&](const WindowRange each) { return 2 * Length(each) > Length(search.range); });
  std::erase_if(incidents, [&](const Incident& each) {
    return is_vague(each) && std::ranges::any_of(suspects, [&](const WindowRange suspect) {
             return Length(Common(suspect, each.lasted())) == Length(each.lasted());
           });
  });
  return suspects;
}

}  // namespace stitch
