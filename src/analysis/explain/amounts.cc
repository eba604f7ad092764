#include "analysis/explain/amounts.h"

#include <algorithm>
#include <cmath>

namespace stitch {
namespace {

constexpr double kLeastNeighbours = 10;

}  // namespace

void Amount::Add(const Amount& other, double part) {
  if (part <= 0) return;
  ns += other.ns * part;
  inferred += other.inferred * part;
  doubtful += other.doubtful * part;
  examples.insert(examples.end(), other.examples.begin(), other.examples.end());
  for (const auto& [owner, time] : other.via) via[owner] += time * part;
}

void Amount::Scale(double factor) {
  ns *= factor;
  inferred *= factor;
  doubtful *= factor;
  for (auto& [owner, time] : via) time *= factor;
}

BandParts PartsBetween(const Histogram& latencies, double first, double last) {
  std::map<int, double> counts;
  latencies.ForEach(
      [&](int bucket, uint64_t count) { counts[BandOf(Histogram::LowerBound(bucket))] += count; });
  BandParts parts;
  double below = 0;
  for (const auto& [index, count] : counts) {
    const double overlap = std::min(below + count, last) - std::max(below, first);
    if (overlap > 0) parts[index] = overlap / count;
    below += count;
  }
  return parts;
}

BandParts PartsAround(const Histogram& latencies, double percentile) {
  const auto requests = static_cast<double>(latencies.Count());
  const double rank = requests * percentile / 100;
  const double reach = std::max(std::min((requests - rank) / 2, requests / 20), kLeastNeighbours);
  // Of few requests, the very slowest would outweigh those at the percentile.
  return PartsBetween(latencies, rank - reach, std::min(rank + reach, (rank + requests) / 2));
}

Typical TypicalAround(const Profile& profile, double percentile) {
  Typical typical{PartsAround(profile.latencies, percentile)};
  double taken = 0;
  for (const auto& [index, band] : profile.bands) {
    if (!typical.parts.contains(index)) continue;
    const double part = typical.parts[index];
    taken += part * band.requests;
    typical.noise += part * part * band.unwalked;
    for (const auto& [route, hops] : band.hops) typical.calls[route] += part * hops;
    for (const auto& row : band.rows) {
      Amount& amount = typical.amounts[row.owner];
      amount.ns += part * static_cast<double>(row.ns);
      amount.inferred += part * static_cast<double>(row.inferred);
      if (row.example.ns > 0) amount.examples.push_back(row.example);
    }
  }
  typical.noise = std::sqrt(typical.noise) / std::max(2 * taken, 1.0);
  const double factor = profile.Percentile(percentile) / std::max(Total(typical.amounts), 1.0);
  for (auto& [owner, amount] : typical.amounts) amount.Scale(factor);
  for (auto& [route, calls] : typical.calls) calls /= taken;
  return typical;
}

// A summary does not keep how its requests differ, so this takes the worst: that each spends all of
// its time there, or none.
double ErrorOf(const Typical& typical, const Group& group) {
  double there = 0;
  for (const auto& [owner, amount] : typical.amounts)
    there += GroupOf(owner) == group ? amount.ns : 0;
  return 4 * typical.noise * std::sqrt(there * std::max(Total(typical.amounts) - there, 0.0));
}

double Total(const Amounts& amounts) {
  double total = 0;
  for (const auto& [owner, amount] : amounts) total += amount.ns;
  return total;
}

double Sum(const Items& items) {
  double sum = 0;
  for (const auto* item : items) sum += item->second.ns;
  return sum;
}

}  // namespace stitch
