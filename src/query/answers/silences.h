// Why an entry tier's traffic has stopped: it may be down, unheard, or only an entry no longer.
#pragma once

#include "query/answers/examiner.h"

namespace stitch {

// For each stop among `incidents` that is no hang and has not moved elsewhere. The steady ones
// first, and then the busiest.
std::vector<Silence> SilencesOf(std::span<const Incident> incidents, Results& results,
                                const Extent& extent, SeriesReader& reader, Examiner& examiner);

void AddSilences(std::span<const Silence> silences, Finding& finding);

}  // namespace stitch
