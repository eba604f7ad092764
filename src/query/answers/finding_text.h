// All of a finding in one sentence: what happened and when, its causes, and what was not seen.
#pragma once

#include <string>
#include <vector>

#include "query/answers/finding.h"

namespace stitch {

// What could not be seen, each as a clause.
std::vector<std::string> DoubtsOf(const Finding& finding);

std::string Sentence(const Finding& finding);

}  // namespace stitch
