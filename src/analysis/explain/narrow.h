// Turns many owners into a few causes, each at the narrowest level that explains it.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "analysis/explain/amounts.h"

namespace stitch {

struct Cause {
  Owner owner;  // What the cause spans is left empty.
  double ns = 0;
  double share = 0;
  std::vector<RequestId> examples;
  std::vector<Cause> via;
  // For a hang: how many hops are in it, and the longest wait so far.
  uint64_t open_hops = 0;
  Nanos open_ns = 0;
};

// The hosts known in each tier.
using TierHosts = std::map<std::string_view, std::set<std::string_view>>;

// Largest first. Their times add up to that of `amounts`, none of which may be negative.
std::vector<Cause> Narrow(const Amounts& amounts, const TierHosts& hosts);

}  // namespace stitch
