// Picks requests by what they are and where they went, and finds the pieces that may have some.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/explain/fate.h"
#include "analysis/explain/hash_index.h"
#include "analysis/explain/peaks.h"
#include "analysis/graph/request.h"

namespace stitch {

// What a request's root says of it.
struct Exchange {
  static Exchange Of(const Hop& root) {
    return {root.route, HasFailed(root), root.client, root.asker.forwarded_for()};
  }

  Route route;
  bool failed = false;
  Endpoint client;
  Asker::Address forwarded_for{};
};

// A request must have all that is set.
struct Selector {
  bool empty() const { return *this == Selector(); }
  bool Passes(const Exchange& exchange) const;
  bool is_of_root() const { return endpoint || client || failed; }
  // Whether more than the root is needed, for the next.
  bool is_of_hops() const { return tier || host || is_of_id(); }
  bool is_of_id() const { return trace || request_id; }
  bool PassesHops(const Request& request) const;
  // All are in the index of a piece that has such a request.
  std::vector<uint64_t> Keys() const;

  bool operator==(const Selector&) const = default;

  std::optional<std::string> endpoint;  // Its name or its id.
  std::optional<std::string> tier;
  std::optional<std::string> host;
  std::optional<Endpoint> client;  // With port 0, any port, or the address that was forwarded.
  std::optional<TraceId> trace;    // Of any hop, since a gateway may be the one that starts it.
  bool failed = false;
  uint64_t keyed_id = 0;                  // Another id of `endpoint`, if it has one.
  std::optional<std::string> request_id;  // Of any hop, like `trace`.
};

// Those that a request has in Peaks if it passes a selector, and has that entry tier and origin.
class PeakKeys {
 public:
  PeakKeys(const Selector& selector, const std::optional<std::string>& entry,
           std::optional<Origin> origin);

  Nanos BoundIn(std::string_view peaks) const;

 private:
  std::vector<std::vector<Peaks::Key>> of_origins_;
};

// Makes a piece's index: its Peaks, and a Bloom filter of its requests' ids and keys.
// docs/formats/summary.md has the bytes.
class RequestIndexWriter {
 public:
  void Add(const Request& request);
  // Empty if there was no request.
  std::string Finish() const;

 private:
  // Keys that come together, and the slowest request of each origin that had them.
  struct Row {
    std::array<uint64_t, 2> keys{};  // 0 for none.
    Peaks::Sort sort = Peaks::kName;
    std::array<Nanos, kOriginNames.size()> slowest;
  };

  void Note(const Request& request, uint64_t hash, const auto& make_row);

  HashIndex<> by_hash_;
  std::vector<Row> rows_;
  HashIndex<bool> ports_;
  std::vector<uint64_t> keys_;  // Those that have no peak.
};

// Both are wrong for about one index in 10,000 that lacks a key. An empty index may hold anything.
bool MayHold(std::string_view index, std::span<const uint64_t> keys);
bool MayHoldRequest(std::string_view index, uint64_t hash);
// Empty for an index of 0.3.0 or earlier.
std::string_view PeaksIn(std::string_view index);
std::string WithoutPeaks(std::string_view index);

}  // namespace stitch
