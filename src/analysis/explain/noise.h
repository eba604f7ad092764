// Tells a rise in a percentile from noise.
#pragma once

#include "analysis/explain/profile.h"

namespace stitch {

// Shorter blocks would count one burst as several.
inline constexpr Window kLeastBlockWindows = 500 * kMillisecond / kWindowLength;

struct RiseTest {
  bool beyond_noise = false;
  double z = 0;  // In standard deviations, after allowing for bursts.
};

// The log of how much likelier two counts are with a rate each than with one rate for both.
double LikelihoodRatio(double hits, double trials, double other_hits, double other_trials);

// `searched` says that the range was picked because it looked slow, which raises the bar.
RiseTest TestRise(const Series& range, const Series& baseline, double percentile, bool searched);

}  // namespace stitch
