// What a summary knows about the requests of one entry tier, or of all. Names are views into it.
#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "analysis/explain/histogram.h"
#include "analysis/explain/owner.h"

namespace stitch {

// A band is four of the histogram's buckets: a quarter of a doubling.
constexpr int BandOf(Nanos latency) { return Histogram::BucketOf(latency) / 4; }

// The request that shows an owner best: the one in which it took longest.
struct Example {
  Nanos ns = 0;  // 0 if there is none.
  RequestId id;

  auto operator<=>(const Example&) const = default;
};

template <typename Name>
struct BasicRow {
  BasicOwner<Name> owner;
  Nanos ns = 0;
  Example example;
};

// Hops that were still open at the end of `window`, all in one wait.
template <typename Name>
struct BasicOpenWait {
  BasicOwner<Name> owner;  // The route holds its own tier alone.
  Window window = 0;
  uint64_t hops = 0;
  Nanos ns = 0;  // The sum of their waits so far.
  Nanos longest = 0;
};
using OpenWait = BasicOpenWait<std::string_view>;

// Hosts report at different times, so a wait from so few windows ago may well be open still.
inline constexpr Window kOpenWindows = 2 * kSecond / kWindowLength;

// Latencies over time, in blocks of equal length.
struct Series {
  Window block_windows = 1;
  std::map<Window, Histogram> blocks;  // By their first window.

  Histogram Total() const {
    Histogram total;
    for (const auto& [first, block] : blocks) total += block;
    return total;
  }
};

struct Profile {
  struct Band {
    uint64_t requests = 0;
    uint64_t incomplete = 0;
    std::map<std::string_view, uint64_t> hops;     // On the critical path, by route.
    std::vector<BasicRow<std::string_view>> rows;  // They add up to the requests' latencies.
  };

  std::map<std::string_view, uint64_t> entries;  // Requests by entry, whichever was asked for.
  std::map<int, Band> bands;
  Series series;
  std::vector<OpenWait> open;  // Each owner's latest, whatever the entry.
};

}  // namespace stitch
