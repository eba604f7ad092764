// The front tiers are those at which users' requests begin. An import into a database, or the
// queries of a worker that serves nothing, come from outside too, but enter behind the front.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <string>

#include "analysis/detect/series.h"

namespace stitch {

using Tiers = std::set<std::string, std::less<>>;

struct Front {
  bool IsBehind(const Traffic& of) const {
    return of.origin == Origin::kOutside && of.entry &&
           (given ? !tiers.contains(*of.entry) : behind.contains(*of.entry));
  }

  Tiers tiers;
  bool given = false;  // By the user. Every other tier is then behind it.
  Tiers behind{};
};

// The entry tiers that other tiers do not call for a fair part of their work. The blocks must have
// sites. If that leaves none, as where all call each other, all are the front.
Front FrontOf(const EntryLatencies& total, std::span<const Scale::Block> blocks);

}  // namespace stitch
