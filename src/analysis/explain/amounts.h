// Time by owner, and the arithmetic that `why` does on it.
#pragma once

#include <map>
#include <vector>

#include "analysis/explain/profile.h"

namespace stitch {

struct Amount {
  // Adds `part` of each of the other's times.
  void Add(const Amount& other, double part);
  void Scale(double factor);

  double ns = 0;
  double inferred = 0;  // The part of `ns` that is reached through a link which is not proven,
  double doubtful = 0;  // and of that, what might be elsewhere if such a link is wrong.
  std::vector<Example> examples;
  std::map<Owner, double> via;  // The part of `ns` that was spent in waits which this owner caused.
};
using Amounts = std::map<Owner, Amount>;

// A tier and a kind: the level at which a summary's sums are exact.
using Group = std::pair<std::string_view, Kind>;
inline Group GroupOf(const Owner& owner) { return {TierOf(owner), owner.kind}; }

// The part of each band's requests that is taken.
using BandParts = std::map<int, double>;
// Those from one rank to another, and those around a percentile.
BandParts PartsBetween(const Histogram& latencies, double first, double last);
BandParts PartsAround(const Histogram& latencies, double percentile);

// The mean request around a percentile, scaled to take as long as that percentile.
struct Typical {
  BandParts parts;
  Amounts amounts;
  // The standard error of the part of their time that half of them spend wholly in one place, from
  // walking only some.
  double noise = 0;
  std::map<std::string_view, double> calls;  // By the callee's route.
};
Typical TypicalAround(const Profile& profile, double percentile);

// How far, at two standard errors, sampling may have moved the time that it has in `group`.
double ErrorOf(const Typical& typical, const Group& group);

double Total(const Amounts& amounts);

// Some of the entries of an Amounts, which must outlive them.
using Items = std::vector<const Amounts::value_type*>;
double Sum(const Items& items);

}  // namespace stitch
