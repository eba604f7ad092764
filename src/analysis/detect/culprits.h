// Each culprit has a series of its own: the time that requests spend on it, or the failures that
// begin there. So two faults never share a curve, however they overlap or follow each other.
#pragma once

#include <vector>

#include "analysis/detect/detect.h"
#include "analysis/detect/rises.h"
#include "analysis/detect/sights.h"

namespace stitch {

// In place of latencies it has the culprit's own times, or in place of all failures its own.
Timeline OwnTimeline(TimeBlocks all, CulpritKey culprit);

// The signs of one traffic that have a culprit. Whether they harmed it is not asked here.
std::vector<Incident> CulpritsRises(const Tracks& traffic, const Searched& searched,
                                    const Search& search, std::span<const Incident> of_latency,
                                    Sights& sights);

}  // namespace stitch
