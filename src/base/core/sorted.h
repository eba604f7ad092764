// Searches in sorted ranges.
#pragma once

#include <algorithm>
#include <functional>
#include <ranges>

namespace stitch {

// The items whose keys are at least `from` and less than `to`. There are none if `to` comes first,
// where two searches of their own would give a range that runs backwards.
template <std::ranges::random_access_range Items, typename Value, typename Key = std::identity>
auto Between(const Items& items, const Value& from, const Value& to, Key key = {}) {
  const auto first = std::ranges::lower_bound(items, from, {}, key);
  return std::ranges::subrange(first, std::ranges::lower_bound(first, items.end(), to, {}, key));
}

}  // namespace stitch
