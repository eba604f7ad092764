#include "analysis/detect/suspects.h"

#include <cmath>
#include <ranges>

#include "analysis/detect/detect.h"

namespace stitch {

void AddHints(TimeBlocks blocks, Incident hint, double height, std::vector<Incident>& hints) {
  if (blocks.empty()) return;
  const Gauge& gauge = hint.gauge;
  const int slow =
      Histogram::BucketOf(std::llround(std::exp(Quantile(gauge.Levels(blocks), 0.5) + height)));
  std::vector<double> shares;
  for (const TimeBlock& block : blocks) {
    const Histogram& all = block.outcomes.histogram;
    shares.push_back(
        1.0 * (gauge.is_latency() ? all.CountFrom(slow) : gauge.ShareIn(block.outcomes).hits) /
        all.Count());
  }
  const double usual = Quantile(shares, 0.5);
  for (size_t i = 0; i < blocks.size(); ++i) {
    hint.range = blocks[i].windows;
    hint.rank = (shares[i] - 2 * usual) * blocks[i].outcomes.histogram.Count();
    // On a host that has no such requests as a rule, fewer will do.
    const auto least = Policy::kLeastRequests / (hint.site && usual == 0 ? 2 : 1);
    if (hint.rank >= least) hints.push_back(hint);
  }
}

std::vector<WindowRange> TakeSuspects(const Series& series, const Search& search, size_t most,
                                      std::vector<Incident>& incidents) {
  if (series.main().span <= Policy::kLull) return {};
  const auto is_vague = [](const Incident& each) {
    return each.precision > Policy::kLull && each.ended &&
           Length(each.lasted()) <= Policy::kFewBlocks * each.precision;
  };
  std::vector<Incident> hints;
  for (const Incident& each : incidents) {
    if (each.site && !each.test.is_rise()) hints.push_back(each);
    if (is_vague(each)) hints.emplace_back(each).rank = each.gauge.Harmed(each.now, each.usual);
  }
  for (const Searched& searched : TrafficsOf(series.total, search)) {
    const Timeline timeline = series.main().Of(searched.traffic);
    for (const Gauge& gauge : GaugesOf(timeline, search.percentile))
      AddHints(timeline, {.gauge = gauge, .traffic = searched.traffic}, Policy::kLeastHeight,
               hints);
  }

  std::ranges::stable_sort(hints, std::greater(), &Incident::rank);
  std::vector<WindowRange> suspects;
  for (const Incident& hint : hints) {
    const auto explains_it = [&](const Incident& each) {
      return each.test.is_rise() && !is_vague(each) && each.traffic.entry == hint.traffic.entry &&
             (!each.site || each.site == hint.site) && Meet(each.lasted(), hint.range);
    };
    if (!Meet(hint.range, search.range) ||
        (!is_vague(hint) && std::ranges::any_of(incidents, explains_it)))
      continue;
    // With room for an incident to be seen to end.
    WindowRange next = Common(Around(hint.lasted(), hint.precision + kMinuteWindows), search.range);
    std::erase_if(suspects, [&](WindowRange other) {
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
