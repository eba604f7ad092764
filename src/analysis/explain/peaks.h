// The slowest latency of the requests that have each key, such as a host. Pieces store this and
// roll-ups merge it, so a search for slow requests opens only the pieces that have them.
// docs/formats/summary.md has the bytes.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/time.h"

namespace stitch {

class Peaks {
 public:
  // Three bytes, whose lowest bit is its sort. Clients are without number, so few of theirs are
  // kept, apart.
  using Key = uint32_t;
  enum Sort : uint8_t { kName, kClient };
  static constexpr Key KeyOf(uint64_t hash, Sort sort) { return (hash >> 40 & ~1U) | sort; }

  static constexpr Nanos kNoRequest = -1;

  void Add(Key key, Nanos latency);
  // Throws Error, like the next.
  void Merge(std::string_view encoded);
  // No request that has all these keys is slower. For one key, a request is as slow as that, to
  // five digits, unless the key had no room.
  static Nanos Bound(std::string_view encoded, std::span<const Key> keys);

  std::string Encode() const;

 private:
  struct Row {
    Key key = 0;
    uint32_t level = 0;  // It rises with the latency.
  };
  struct Table {
    uint32_t rest = 0;      // Any key may have a request that is as slow.
    std::vector<Row> rows;  // One key may have several.
  };
  struct Stored;

  std::array<Table, 2> tables_;
};

}  // namespace stitch
