// How work fared on each host and each edge. Heads carry this, so that an incident which touches
// few of a fleet's requests has a series of its own. docs/formats/summary.md has the bytes.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "analysis/explain/fate.h"
#include "analysis/explain/hash_index.h"
#include "analysis/explain/histogram.h"
#include "analysis/graph/request.h"
#include "base/core/bytes.h"

namespace stitch {

struct Site {
  enum Sort : uint8_t {
    kHost,    // The hops of `tier` on the host `name`.
    kCallee,  // The calls from `tier` to the tier `name`.
    kPeer,    // Its calls to the address `name` that no hop served.
    kCalls,   // All its calls. These are not stored, but summed from the last two.
  };

  Sort sort = kHost;
  std::string tier;
  std::string name;

  auto operator<=>(const Site&) const = default;
};

// Latencies in two buckets for each doubling, from 0.13 ms to 69 s.
struct SiteCounts : Fates {
  static constexpr int kBuckets = 38;
  static constexpr int kWidth = 8;  // In a Histogram's buckets.
  static constexpr int kFirst = Histogram::BucketOf(1 << 17);

  void Add(Nanos latency, Fate fate, Code code, bool left = false, uint64_t times = 1) {
    buckets[std::clamp((Histogram::BucketOf(latency) - kFirst) / kWidth, 0, kBuckets - 1)] += times;
    slowest = std::max(slowest, latency);
    Count(fate, code, left, times);
  }
  SiteCounts& operator+=(const SiteCounts& other);
  Histogram Spread() const;  // Evenly over each bucket, up to the slowest.

  std::array<uint64_t, kBuckets> buckets{};
  Nanos slowest = 0;  // Stored in whole microseconds. INT64_MAX if some are from 0.5.0 or earlier.
};

// Sums stay encoded until they are read, since most readers of a head want none of this.
class Sites {
 public:
  // By sort. Later ones by the order of their names are left out, so a sum does not depend on the
  // order of its parts.
  static constexpr std::array<size_t, 3> kMost = {8192, 1024, 256};

  void Add(const Request& request, uint64_t times = 1);
  Sites& operator+=(const Sites& other);

  // In order. Throws Error if what was decoded is damaged.
  void ForEach(const std::function<void(const Site&, const SiteCounts&)>& visit) const;
  // Those of a few sites, which are in order. It is far quicker, since it skips the others' counts.
  std::vector<SiteCounts> Of(std::span<const Site> wanted) const;

  void Encode(WireWriter& out) const;
  static Sites Decode(WireReader& in, bool untimed = false);  // As in Fates.

 private:
  struct Table {
    struct Row {
      Site site;
      uint64_t tier = 0;  // A hash of the site's.
      SiteCounts counts;
    };
    // Of one node.
    struct Visit {
      uint64_t tier = 0;
      uint32_t first_call = 0;  // In `served`.
    };

    [[gnu::always_inline]] Row& At(uint64_t key, const auto& make_site) {
      const uint32_t* known = by_key.Get(key);
      return known != nullptr ? rows[*known] : AddRow(key, make_site());
    }
    Row& AddRow(uint64_t key, Site site);
    Bytes Pack() const;

    HashIndex<> by_key;
    std::vector<Row> rows;      // One site may have several.
    std::vector<Visit> visits;  // These two are for the request in hand.
    std::vector<uint8_t> served;
  };

  struct Part {
    Bytes rows;
    bool untimed = false;  // All that they count is, though they do not say so.
  };

  static Part Merge(std::span<const Part> parts);
  Part Packed() const;

  std::vector<Part> parts_;
  std::optional<Table> added_;
};

}  // namespace stitch
