#include "lab/incidents/record.h"

#include <algorithm>
#include <cmath>

namespace stitch::stories {

Exchanges::Exchanges(const std::vector<Exchange>& all) : all_(all.begin(), all.end()) {}

Exchanges Exchanges::Where(const Test& test) const {
  Exchanges some;
  std::ranges::copy_if(all_, std::back_inserter(some.all_), test);
  return some;
}

Exchanges Exchanges::FiledIn(Span span) const {
  return Where([&](const Exchange& each) { return span.Has(each.filed); });
}

double Exchanges::Part(const Test& test) const {
  return empty() ? 0 : 1.0 * std::ranges::count_if(all_, test) / size();
}

Span Exchanges::Percentile(double percentile) const {
  if (empty()) return {0, 1};
  std::vector<Nanos> times;
  times.reserve(size());
  for (const Exchange& each : all_) times.push_back(each.span.length());
  std::ranges::sort(times);
  const auto at = [&](double rank) { return times[std::clamp<double>(rank, 1, size()) - 1]; };
  const double rank = std::ceil(percentile / 100 * size());
  return {at(rank - 1) * 15 / 16, at(rank + 1) * 17 / 16 + 1};
}

}  // namespace stitch::stories
