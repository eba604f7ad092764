#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/explain/histogram.h"

namespace stitch {

// A tier at which requests entered, or nothing for all of them together.
using EntryFilter = std::optional<std::string_view>;

// Latencies by entry tier, since percentiles of unlike tiers do not mix.
class EntryLatencies {
 public:
  struct Entry {
    Entry& operator+=(const Entry& other);

    std::string name;
    Histogram histogram;
    Nanos slowest = 0;
  };
  // Further ones, by the order of their names, share the empty name. So a sum does not depend on
  // the order of its parts.
  static constexpr size_t kMostNames = 64;

  void Add(std::string_view entry, Nanos latency) {
    Entry& own = At(entry);
    own.histogram.Add(latency);
    own.slowest = std::max(own.slowest, latency);
  }
  EntryLatencies& operator+=(const EntryLatencies& other);

  Histogram Of(EntryFilter entry) const;
  Nanos SlowestOf(EntryFilter entry) const;
  // By name.
  const std::vector<Entry>& entries() const { return entries_; }

  void Encode(WireWriter& out) const;
  static EntryLatencies Decode(WireReader& in);

 private:
  Entry& At(std::string_view entry);

  std::vector<Entry> entries_;
};

}  // namespace stitch
