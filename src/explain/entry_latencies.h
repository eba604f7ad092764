#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "explain/histogram.h"

namespace stitch {

// A tier at which requests entered, or nothing for all of them together.
using EntryFilter = std::optional<std::string_view>;

// Latencies by entry tier, since percentiles of unlike tiers do not mix.
class EntryLatencies {
 public:
  using Entry = std::pair<std::string, Histogram>;
  // Further ones, by the order of their names, share the empty name. So a sum does not depend on
  // the order of its parts.
  static constexpr size_t kMostNames = 64;

  void Add(std::string_view entry, Nanos latency) { At(entry).Add(latency); }
  EntryLatencies& operator+=(const EntryLatencies& other);

  Histogram Of(EntryFilter entry) const;
  // By name.
  const std::vector<Entry>& entries() const { return entries_; }

  void Encode(WireWriter& out) const;
  static EntryLatencies Decode(WireReader& in);

 private:
  Histogram& At(std::string_view entry);

  std::vector<Entry> entries_;
};

}  // namespace stitch
