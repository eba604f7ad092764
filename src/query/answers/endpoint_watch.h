#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>
#include <string>

#include "analysis/explain/entry_latencies.h"

namespace stitch {

// Bounds the endpoints of which an answer keeps the heads of many windows: the first few hundred of
// each entry tier that it meets. Each is kept in all heads or in none, so its counts are whole.
class EndpointWatch {
 public:
  static constexpr size_t kMost = 256;

  EndpointWatch() = default;
  // Those of `heads` that are called by a name in `first`, and then those with the largest parts of
  // their tier's requests, time and failures.
  EndpointWatch(const EntryLatencies& heads, const std::set<std::string_view>& first);

  bool Admits(std::string_view entry, const EntryLatencies::Endpoint& endpoint);
  bool left_out_any() const { return left_out_any_; }

 private:
  std::map<std::string, absl::flat_hash_set<uint64_t>, std::less<>> ids_;  // By entry tier.
  bool left_out_any_ = false;
};

}  // namespace stitch
