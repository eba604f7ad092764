// Picks requests by what they are and where they went, and finds the pieces that may have some.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/explain/hash_index.h"
#include "analysis/graph/request.h"

namespace stitch {

// What a request's root says of it.
struct Exchange {
  static Exchange Of(const Hop& root) { return {root.route, root.status, root.client}; }

  Route route;
  Status status = Status::kUnknown;
  Endpoint client;
};

// A request must have all that is set.
struct Selector {
  bool empty() const { return *this == Selector(); }
  bool Passes(const Exchange& exchange) const;
  // Whether more than the root is needed, for the next.
  bool is_of_hops() const { return tier || host || trace; }
  bool PassesHops(const Request& request) const;
  // All are in the index of a piece that has such a request.
  std::vector<uint64_t> Keys() const;

  bool operator==(const Selector&) const = default;

  std::optional<std::string> endpoint;  // Its name or its id.
  std::optional<std::string> tier;
  std::optional<std::string> host;
  std::optional<Endpoint> client;  // With port 0, any port.
  std::optional<TraceId> trace;    // Of any hop, since a gateway may be the one that starts it.
  bool failed = false;
  uint64_t keyed_id = 0;  // Another id of `endpoint`, if it has one.
};

// Makes a piece's index: a Bloom filter of its requests' keys. docs/formats/summary.md has the
// bytes.
class RequestIndexWriter {
 public:
  void Add(const Request& request);
  // Empty if there was no request.
  std::string Finish() const;

 private:
  bool AddKey(uint64_t key);

  HashIndex<bool> known_;
  std::vector<uint64_t> keys_;
  std::array<uint64_t, 256> recent_places_{};  // Their host and tier have keys.
};

// Wrong for about one index in 10,000 that lacks a key. An empty index may hold anything.
bool MayHold(std::string_view index, std::span<const uint64_t> keys);

}  // namespace stitch
