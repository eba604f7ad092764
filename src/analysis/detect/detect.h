// Finds incidents in series, as docs/design/incidents.md says. policy.h has the thresholds.
#pragma once

#include <vector>

#include "analysis/detect/incident.h"
#include "analysis/detect/series.h"

namespace stitch {

// Oldest first. One event may show in several: at a tier and its endpoints, or as errors and
// delays.
std::vector<Incident> Detect(const Series& series, const Search& search);

// The part of that which rests on Series::open.
std::vector<Incident> Hangs(const Series& series, const Search& search);

struct Searched {
  Traffic traffic;
  uint64_t requests = 0;
  double searches = 1;  // It has one part in so many of the chance of a false alarm.
  bool minor = false;   // Its entry tier has few of the requests.
};

// Whether a rise of that traffic that passed the test for noise is an incident.
bool Matters(const Series& series, const Searched& searched, const Incident& rise);

// Those of `heads` that the search allows: entry tiers before endpoints, requests from outside
// before others, and the busiest first.
std::vector<Searched> TrafficsOf(const EntryLatencies& heads, const Search& search);

}  // namespace stitch
