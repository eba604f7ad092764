// Whom a lock's holder was serving. Sums know only its thread, so this reads a few slow requests.
#pragma once

#include "analysis/explain/verdict.h"
#include "query/answers/results.h"

namespace stitch {

// For the first cause, if its holder had exactly one request in hand for most of an example's wait.
void NameHoldersClient(Results& results, const Extent& extent, Verdict& verdict);

// Nothing has woken those that hang at `now`. But one session may have locked tables before.
void SuspectALocker(Results& results, const Extent& extent, Window now, Cause& cause);

}  // namespace stitch
