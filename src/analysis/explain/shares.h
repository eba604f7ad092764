#pragma once

#include <algorithm>
#include <map>
#include <optional>

namespace stitch {

inline double Part(double some, double all) { return all > 0 ? some / all : 0; }

// The key with the largest sum, if that is `part` of all.
template <typename Key>
std::optional<Key> Leading(const std::map<Key, double>& sums, double part) {
  double total = 0;
  for (const auto& [key, sum] : sums) total += std::max(sum, 0.0);
  const auto top =
      std::ranges::max_element(sums, {}, [](const auto& entry) { return entry.second; });
  return total > 0 && top->second >= part * total ? std::optional(top->first) : std::nullopt;
}

}  // namespace stitch
