// Adds to a verdict's first causes what only graphs can tell. It stands without, if they are gone.
#pragma once

#include "query/answers/finding.h"
#include "query/answers/results.h"

namespace stitch {

void LookAtFailures(Results& results, const Extent& extent, Finding& finding);
void LookCloser(Results& results, const Extent& extent, Finding& finding);

}  // namespace stitch
