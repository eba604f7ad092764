#pragma once

#include <string>

#include "query/answers/question.h"

namespace stitch {

class Counters;

// In Prometheus's text format; docs/metrics.md lists them. What cannot be answered now is left out.
std::string Metrics(Answerer& answerer, Counters& counters, bool ready);

}  // namespace stitch
