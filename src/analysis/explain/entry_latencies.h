#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/explain/profile.h"

namespace stitch {

// A tier at which requests entered, or nothing for all of them together.
using EntryFilter = std::optional<std::string_view>;

// How some requests ended.
struct Outcomes {
  void Add(Nanos latency, bool has_failed) {
    histogram.Add(latency);
    slowest = std::max(slowest, latency);
    failed += has_failed ? 1 : 0;
  }
  Outcomes& operator+=(const Outcomes& other);

  Histogram histogram;
  Nanos slowest = 0;
  uint64_t failed = 0;
};

// Latencies by entry tier and endpoint, since percentiles of unlike requests do not mix.
class EntryLatencies {
 public:
  struct Endpoint : Outcomes {
    uint64_t id = 0;
    std::string name;  // As EndpointName gives it.
  };
  struct Entry : Outcomes {
    Entry& operator+=(const Entry& other);
    uint64_t WithEndpoints() const;  // How many of its requests are in one of `endpoints`.

    std::string name;
    std::vector<Endpoint> endpoints;  // By id. Some of its requests may be in none.
    bool full = false;                // It has met their limit, so their counts may be short.
  };
  // An empty one wants none.
  using Wanted = std::function<bool(std::string_view entry, const Endpoint&)>;

  // Further ones, by the order of their names, share the empty name. So a sum does not depend on
  // the order of its parts.
  static constexpr size_t kMostNames = 256;
  static constexpr size_t kMostEndpoints = 4096;  // Of each entry. A collector names half as many.
  static constexpr size_t kMostEndpointsOfOld = 64;  // In what 0.2.0 stored.

  void Add(std::string_view entry, Nanos latency, const Route& route = {}, bool failed = false);
  void Add(const Request& request) {
    const Hop& root = request.nodes.front().hop;
    Add(root.tier, request.latency, root.route, root.status == Status::kFailed);
  }
  EntryLatencies& operator+=(const EntryLatencies& other);
  void KeepEndpoints(const Wanted& wanted);

  Outcomes OutcomesOf(const Traffic& traffic) const;
  Histogram Of(EntryFilter entry) const { return OutcomesOf({entry}).histogram; }
  Nanos SlowestOf(EntryFilter entry) const { return OutcomesOf({entry}).slowest; }
  // Whether one of the limits may have kept some of its requests from counting as its own.
  bool MayLack(const Traffic& traffic) const;
  // By name.
  const std::vector<Entry>& entries() const { return entries_; }

  void Encode(WireWriter& out) const;
  static EntryLatencies Decode(WireReader& in);

 private:
  Entry& At(std::string_view entry);

  std::vector<Entry> entries_;
};

}  // namespace stitch
