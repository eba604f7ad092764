#include "analysis/detect/gauge.h"

#include <cmath>

namespace stitch {

Gauge Gauge::Of(Fate fate, TimeBlocks blocks, Drops drops) {
  Gauge gauge{.fate = fate, .drops = drops};
  double trials = 0;
  double windows = 0;
  for (const TimeBlock& block : blocks) {
    trials += gauge.ShareIn(block.outcomes).trials;
    windows += Length(block.windows);
  }
  gauge.slack =
      std::min(Policy::kShareSlack, Policy::kSlackFailures * (windows + 1) / (trials + 1));
  return gauge;
}

Gauge::Share Gauge::ShareIn(const Fates& fates, uint64_t requests) const {
  const auto without = [&](uint64_t some) { return requests - std::min(some, requests); };
  // Those with no reply count as far as replies show a status. Else a few errors among the last
  // replies would be a great share.
  const uint64_t replies = without(fates.dropped);
  const uint64_t no_status =
      replies == 0 ? requests : std::llround(1.0 * fates.unseen * requests / replies);
  switch (fate) {
    case Fate::kError:
      return {fates.failed - fates.dropped, without(no_status)};
    case Fate::kDropped:
      if (drops == Drops::kTimeOuts) return {fates.time_outs, without(fates.untimed)};
      return {fates.dropped - (drops == Drops::kAll ? 0 : fates.time_outs), without(fates.older)};
    case Fate::kRefused:
      return {fates.refused, without(no_status + fates.older)};
    default:
      return {0, requests};
  }
}

Gauge::Share Gauge::ShareOver(const Outcomes& of, double level) const {
  if (!is_latency()) return ShareIn(of);
  const int slow = Histogram::BucketOf(std::llround(std::exp(level) - slack));
  return {of.histogram.CountFrom(slow), of.histogram.Count()};
}

Timeline Gauge::Seen(Timeline timeline) const {
  std::erase_if(timeline, [&](const auto& block) { return ShareIn(block.outcomes).trials == 0; });
  return timeline;
}

double Gauge::Level(const Outcomes& outcomes) const {
  return std::log(slack + (is_latency() ? 1.0 * outcomes.histogram.Percentile(percentile)
                                        : ShareIn(outcomes).value()));
}

std::vector<double> Gauge::Levels(TimeBlocks blocks) const {
  std::vector<double> levels;
  levels.reserve(blocks.size());
  for (const TimeBlock& block : blocks) levels.push_back(Level(block.outcomes));
  return levels;
}

std::vector<double> Gauge::Trials(TimeBlocks blocks) const {
  std::vector<double> levels;
  for (const TimeBlock& block : blocks)
    levels.insert(levels.end(), 1 + block.stalled, Level(block.outcomes));
  return levels;
}

double Gauge::Harmed(const Outcomes& range, const Outcomes& baseline) const {
  const int slow = Histogram::BucketOf(baseline.histogram.Percentile(percentile)) + 1;
  const auto share = [&](const Outcomes& of) {
    return is_latency() ? Share{of.histogram.CountFrom(slow), of.histogram.Count()} : ShareIn(of);
  };
  return (share(range).value() - share(baseline).value()) * share(range).trials;
}

double Quantile(std::vector<double> values, double part) {
  if (values.empty()) return 0;
  const auto at = values.begin() + static_cast<ptrdiff_t>((values.size() - 1) * part);
  std::ranges::nth_element(values, at);
  return *at;
}

std::vector<Gauge> GaugesOf(TimeBlocks blocks, double percentile, bool across_upgrade) {
  std::vector<Gauge> gauges = {Gauge::Latency(percentile)};
  Fates all;
  for (const TimeBlock& block : blocks) all += block.outcomes;
  const auto add = [&](Fate fate, Gauge::Drops drops) {
    if (Gauge{.fate = fate, .drops = drops}.ShareIn(all, 0).hits >= Policy::kLeastHarmed)
      gauges.emplace_back(Gauge::Of(fate, blocks, drops)).percentile = percentile;
  };
  for (const Fate fate : kIllFates) {
    const bool apart = fate == Fate::kDropped && (across_upgrade || all.untimed > 0);
    add(fate, apart ? Gauge::Drops::kOthers : Gauge::Drops::kAll);
    if (apart) add(fate, Gauge::Drops::kTimeOuts);
  }
  return gauges;
}

}  // namespace stitch
