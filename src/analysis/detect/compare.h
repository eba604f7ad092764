// For a question that fixes the range, or has no incident: one period against another.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "analysis/detect/incident.h"
#include "analysis/detect/series.h"

namespace stitch {

// What rose over the whole of the search's range, dated by the `incidents` that reach into it. One
// that is lost in so long a range stands for itself, unless it is brief.
std::vector<Incident> OverTheRange(const Series& series, const Search& search,
                                   std::vector<Incident> incidents);

// The main traffic's latency, whether or not it rose. If the range is `open`, it may be cut in two,
// and none of the `signs` is its baseline.
Incident CompareMain(const Series& series, const Search& search, bool open,
                     std::span<const Incident> signs = {});

// The percentile at the range's end, if most of the baseline was twice as slow.
std::optional<Nanos> FallSince(const Series& series, const Incident& main);

}  // namespace stitch
