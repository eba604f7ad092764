// Finds incidents in series, as docs/design/incidents.md says. policy.h has the thresholds.
#pragma once

#include <vector>

#include "analysis/detect/incident.h"
#include "analysis/detect/series.h"

namespace stitch {

// What rose in any one series, within the search's range or its look-back. Gather, in gather.h,
// makes the list of incidents of them.
std::vector<Incident> FindSigns(const Series& series, const Search& search);

// The signs that rest on Series::open.
void AddHangs(const Series& series, const Search& search, std::vector<Incident>& signs);

struct Searched {
  Traffic traffic;
  uint64_t requests = 0;
  double searches = 1;  // It has one part in so many of the chance of a false alarm.
  bool minor = false;   // Its entry tier has few of the requests.
};

// How clearly more of a rise's requests are slow, or fail, than of the same endpoints before.
// With `own`, its figures are those of its culprit's series.
double SurpriseByEndpoint(const Series& series, const Incident& rise, bool own = false);

// Whether a rise of that traffic that passed the test for noise is an incident.
bool Matters(const Series& series, const Searched& searched, const Incident& rise);

// Those of `heads` that the search allows: entry tiers before endpoints, users' requests
// before others, and the busiest first.
std::vector<Searched> TrafficsOf(const EntryLatencies& heads, const Search& search);

}  // namespace stitch
