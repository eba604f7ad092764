#pragma once

#include <string>

#include "query/answers/results.h"

namespace stitch::results {

struct BlockingCalls;

// As ClusterResults::ThinSome. It reads old results as any question does.
bool ThinSome(Results& results, const BlockingCalls& calls, const std::string& home);

}  // namespace stitch::results
