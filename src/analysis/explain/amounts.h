// Time by owner, and the arithmetic that `why` does on it.
#pragma once

#include <map>
#include <vector>

#include "analysis/explain/profile.h"

namespace stitch {

struct Amount {
  double ns = 0;
  std::vector<Example> examples;
  std::map<Owner, double> via;  // The part of `ns` that was spent in waits which this owner caused.
};
using Amounts = std::map<Owner, Amount>;

// A tier and a kind: the level at which a summary's sums are exact.
using Group = std::pair<std::string_view, Kind>;
inline Group GroupOf(const Owner& owner) { return {TierOf(owner), owner.kind}; }

// Adds `weight` times the band's rows. Only added time brings examples.
void AddBand(const Profile::Band& band, double weight, Amounts& amounts);

double Total(const Amounts& amounts);

// Some of the entries of an Amounts, which must outlive them.
using Items = std::vector<const Amounts::value_type*>;
double Sum(const Items& items);

// Leaves only owners that gained. What an owner lost is taken from those of its tier and kind that
// gained, since the same time may be under a thread in one period and under its tier in the other.
void KeepGains(Amounts& amounts);

}  // namespace stitch
