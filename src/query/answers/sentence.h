// A verdict in plain words.
#pragma once

#include <string>

#include "analysis/explain/verdict.h"

namespace stitch {

// "ledger thread commit-3 on ledger-2 waiting on lock 0x7f3a, held by compactor (in fdatasync)"
std::string Describe(const Owner& owner);

std::string Sentence(const Verdict& verdict, double percentile);

}  // namespace stitch
