// Chooses what to compare when a question leaves it open.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "analysis/explain/profile.h"

namespace stitch {

// Latencies by window. Windows with no requests are left out.
using Timeline = std::map<Window, Histogram>;

struct Periods {
  WindowRange range;
  WindowRange baseline;
};

// The calm stretch before `range`, leaving out the start of a rise that runs into the range, a slow
// start-up and an earlier incident. Nothing if there are no requests before it.
std::optional<WindowRange> CalmBefore(const Timeline& timeline, WindowRange range,
                                      double percentile);

// The clearest rise beyond noise that ends after `since`, and the calm before it.
std::optional<Periods> FindRise(const Timeline& timeline, Window since, double percentile);

struct Rise : Periods {
  bool peak = false;  // It was found for its height alone, so it may be very short.
};

// That rise, and any others that end after `since` and tower over the minute on either side. None
// overlap, and the greatest by length and height is first.
std::vector<Rise> FindRises(const Timeline& timeline, Window since, double percentile);

}  // namespace stitch
