#pragma once

#include <string>

#include "query/answers/question.h"

namespace stitch {

// In Prometheus's text format; docs/metrics.md lists them. What cannot be answered now is left out.
std::string Metrics(Answerer& answerer, bool ready);

}  // namespace stitch
