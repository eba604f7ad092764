// Whether a share of some trials is greater than that of others, beyond chance.
#pragma once

#include <cmath>

namespace stitch {

// The log of how much better two shares fit the counts than one, which is about minus the log of
// the chance of such a difference. It is negative if the first share is the smaller.
inline double Contrast(double hits, double trials, double other_hits, double other_trials) {
  const auto fit = [](double some, double all) {
    const auto term = [&](double part) { return part > 0 ? part * std::log(part / all) : 0; };
    return term(some) + term(all - some);
  };
  const double gain = fit(hits, trials) + fit(other_hits, other_trials) -
                      fit(hits + other_hits, trials + other_trials);
  return hits * other_trials > other_hits * trials ? gain : -gain;
}

}  // namespace stitch
