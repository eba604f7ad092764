#pragma once

#include <cstddef>
#include <cstdint>

#include "graph/hop.h"

namespace stitch::join {

// Orders links by connection and then position, in one comparison.
inline unsigned __int128 OrderOf(Link link) {
  return static_cast<unsigned __int128>(link.connection) << 64 | link.position;
}

// The index of the first of the sorted items whose key is not below `key`. The library's search
// branches on each comparison, and so is mispredicted half of the time.
template <typename Items, typename Key, typename KeyOf>
size_t LowerBound(const Items& items, Key key, KeyOf key_of) {
  if (items.empty()) return 0;
  size_t first = 0;
  for (size_t size = items.size(); size > 1; size -= size / 2) {
    first += __builtin_unpredictable(key_of(items[first + size / 2 - 1]) < key) ? size / 2 : 0;
  }
  return first + (key_of(items[first]) < key ? 1 : 0);
}

}  // namespace stitch::join
