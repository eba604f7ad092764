#pragma once

#include <vector>

#include "analysis/detect/policy.h"
#include "analysis/detect/timeline.h"

namespace stitch {

// What may rise: a percentile of latency, or the share of requests that meet some fate.
struct Gauge {
  struct Share {
    double value() const { return trials > 0 ? 1.0 * hits / trials : 0; }

    void operator+=(Share more) { *this = {hits + more.hits, trials + more.trials}; }
    void operator-=(Share some) {
      trials -= std::min(trials, some.trials);
      hits = std::min(trials, hits - std::min(hits, some.hits));
    }

    uint64_t hits = 0;
    uint64_t trials = 0;  // The requests in which it would have shown.
  };

  // Across an upgrade from a release that counted no time-outs, those are gauged by themselves.
  enum class Drops : uint8_t { kAll, kTimeOuts, kOthers };

  static Gauge Latency(double percentile) { return {percentile}; }
  // With many requests in each of the blocks, a smaller share counts.
  static Gauge Of(Fate fate, TimeBlocks blocks = {}, Drops drops = Drops::kAll);

  bool is_latency() const { return fate == Fate::kFine; }
  Share ShareIn(const Fates& fates, uint64_t requests) const;
  Share ShareIn(const Outcomes& of) const { return ShareIn(of, of.histogram.Count()); }
  // For latency, the hits are the requests that reach `level`.
  Share ShareOver(const Outcomes& of, double level) const;
  // Without the blocks in which it could not be seen.
  Timeline Seen(Timeline timeline) const;

  // On a log scale that flattens out below what anyone would notice.
  double Level(const Outcomes& outcomes) const;
  double Level(TimeBlocks blocks) const { return Level(SumOf(blocks)); }
  std::vector<double> Levels(TimeBlocks blocks) const;
  // The same, with a level also for each block of a stall, in which no request could end.
  std::vector<double> Trials(TimeBlocks blocks) const;
  // How many more of the range's requests were slow, or failed, than the baseline would have it.
  double Harmed(const Outcomes& range, const Outcomes& baseline) const;

  double percentile = 99;
  Fate fate = Fate::kFine;
  double slack = Policy::kLatencySlack;
  Drops drops = Drops::kAll;
};

// Of none it is 0.
double Quantile(std::vector<double> values, double part);

inline constexpr std::array kIllFates = {Fate::kError, Fate::kDropped, Fate::kRefused};

// That of latency, and one for each ill fate that the blocks have. `across_upgrade`: their
// baseline may have Fates::untimed.
std::vector<Gauge> GaugesOf(TimeBlocks blocks, double percentile, bool across_upgrade = false);

}  // namespace stitch
