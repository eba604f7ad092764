// In a large fleet most incidents are on one host or edge, and move no entry tier's percentile.
#pragma once

#include <vector>

#include "analysis/detect/incident.h"
#include "analysis/detect/series.h"

namespace stitch {

// In long blocks there are also hints, which are no rises: see suspects.h.
std::vector<Incident> LocalRises(const Series& series, const Search& search);

}  // namespace stitch
