// Failures that go on without a break are several incidents if their culprit changes.
#pragma once

#include "query/answers/examiner.h"

namespace stitch {

// One for each time that a culprit had. Empty if all had the whole of it.
std::vector<Incident> TurnsOfCulprits(const Incident& failing, const Series& series,
                                      Examiner& examiner);

}  // namespace stitch
