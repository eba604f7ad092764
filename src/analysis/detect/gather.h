// One fault leaves many signs: in its culprit's series at an entry tier and at its endpoints, in
// their latency, and on hosts. This makes one incident of them, and measures its harm.
#pragma once

#include <vector>

#include "analysis/detect/incident.h"
#include "analysis/detect/series.h"

namespace stitch {

// Those that reach into the search's range, the greatest first. Stops are not among them.
std::vector<Incident> Gather(const Series& series, const Search& search,
                             std::vector<Incident> signs);

// Whether a rise and failures are one event, by their culprit or else by their times.
bool HaveOneTier(const Incident& a, const Incident& b);
bool ComeTogether(const Incident& rise, const Incident& failing);

}  // namespace stitch
