// Times in which an entry tier's requests stopped. Its servers may have been gone, or its clients.
#pragma once

#include <vector>

#include "analysis/detect/incident.h"
#include "analysis/detect/series.h"

namespace stitch {

// Those that reach into the search's range or its look-back, whether or not they have ended.
std::vector<Incident> Stops(const Series& series, const Search& search);

}  // namespace stitch
