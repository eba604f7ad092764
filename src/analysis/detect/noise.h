// Tells a rise from noise. docs/design/incidents.md states the test and its rate of false alarms.
#pragma once

#include "analysis/detect/gauge.h"

namespace stitch {

// Minus the log of the chance that blocks like the `usual` ones have as many high levels as
// `range`.
double Surprise(std::vector<double> range, const std::vector<double>& usual,
                double least_height = Policy::kLeastHeight);

struct RiseTest {
  enum class Result : uint8_t {
    kTooLittleData,
    kNoRise,
    kWithinNoise,  // It is higher, but the baseline has such moments too, or it is too brief.
    kRise,
    kSmallRise,  // Only TestChange tells these two.
    kFall,
  };

  bool is_rise() const { return result == Result::kRise; }

  Result result = Result::kTooLittleData;
  double z = 0;       // The surprise, in standard deviations.
  double height = 0;  // The difference in level.
  double weight = 0;  // Ranks rises by their height, and less by the requests that they harmed.
};

// `looks` is how many ranges had a chance to be this one, which raises the bar.
RiseTest TestRise(const Gauge& gauge, const Outcomes& range, const Outcomes& baseline,
                  double surprise, double looks);
RiseTest TestRise(const Gauge& gauge, TimeBlocks range, TimeBlocks baseline, double looks);
// For a part of a known rise, or one with another baseline, only the counts of requests are tested.
inline RiseTest TestCounts(const Gauge& gauge, const Outcomes& range, const Outcomes& baseline) {
  return TestRise(gauge, range, baseline, Policy::kCertain, Policy::kMostLooks);
}
// Whether it may well have missed the sort of request that is usual at the percentile.
bool IsTooShortFor(const Gauge& gauge, const Outcomes& baseline);
// The gauge's, unless the baseline is too short for that, and only a lower one is known to have
// risen.
double PercentileShown(const Gauge& gauge, const Outcomes& range, const Outcomes& baseline);
RiseTest TestChange(const Gauge& gauge, TimeBlocks range, TimeBlocks baseline, double looks);

}  // namespace stitch
