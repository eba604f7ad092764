#include "analysis/explain/amounts.h"

#include <algorithm>

namespace stitch {

void AddBand(const Profile::Band& band, double weight, Amounts& amounts) {
  for (const auto& row : band.rows) {
    Amount& amount = amounts[row.owner];
    amount.ns += weight * static_cast<double>(row.ns);
    if (weight > 0 && row.example.ns > 0) amount.examples.push_back(row.example);
  }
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

void KeepGains(Amounts& amounts) {
  struct Sums {
    double net = 0;
    double gained = 0;
  };
  std::map<Group, Sums> groups;
  for (const auto& [owner, amount] : amounts) {
    Sums& sums = groups[GroupOf(owner)];
    sums.net += amount.ns;
    sums.gained += std::max(amount.ns, 0.0);
  }
  for (auto at = amounts.begin(); at != amounts.end();) {
    const Sums& sums = groups[GroupOf(at->first)];
    if (at->second.ns <= 0 || sums.net <= 0) {
      at = amounts.erase(at);
    } else {
      (at++)->second.ns *= sums.net / sums.gained;
    }
  }
}

}  // namespace stitch
