// A filter that names nothing would match no request, and pass for a quiet service.
#pragma once

#include "query/answers/question.h"
#include "query/answers/series_reader.h"

namespace stitch {

// Throws NotFound, with the nearest names, if the question's entry, endpoint, tier or host is in
// none of the results. One that only its range lacks is known.
void CheckNames(Results& results, const Question& question);

// An endpoint can get another id when its collectors are upgraded. The calm of its last requests
// under the old one then says nothing of the present, so this throws NotFound.
void CheckEndpointGoesOn(const Series& series, const Search& search, WindowRange range);

}  // namespace stitch
