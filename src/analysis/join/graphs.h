// Stored requests: docs/formats/graphs.md.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "analysis/explain/selector.h"
#include "analysis/graph/request.h"
#include "analysis/join/blame.h"
#include "analysis/join/forest.h"
#include "base/core/bytes.h"
#include "trace/event/window.h"

namespace stitch::join {

// A call to a traced server that no callee served.
struct Unserved {
  uint32_t request = 0;
  CallRef call;
  bool operator==(const Unserved&) const = default;
};

// All that the join found out about a forest's requests, and that their hops do not say.
struct Findings {
  Origin OriginOf(uint32_t request) const;
  uint32_t WeightOf(uint32_t request) const {
    return request < weights.size() ? weights[request] : 1;
  }
  std::span<const Unserved> UnservedOf(uint32_t request) const;
  // Completes the request's tree, and takes the blamer's first two steps. Throws Error.
  const Request& Blame(uint32_t request, Tree& tree, Window window, Blamer& blamer) const;

  // Both are in the order of their requests. The second lacks those from outside.
  std::vector<Unserved> unserved;
  std::vector<std::pair<uint32_t, Origin>> origins;
  std::vector<uint32_t> weights;  // If they are a preview's sample: how many each counts for.
};

// `requests` is in order.
Bytes StoreRequests(std::span<const uint32_t> requests, Window window, const Forest& forest,
                    const Findings& findings, BlameRules rules = kPresentRules);

// Reads what that stored, and decodes only the requests that are asked for. The bytes must
// outlive it. All throws Error.
class StoredRequests {
 public:
  // What a request's root alone says.
  struct Outline {
    uint32_t index = 0;
    RequestId id;
    Nanos start = 0;
    Nanos latency = 0;
    std::string_view entry;  // The root's tier.
    Origin origin = Origin::kOutside;
    uint32_t weight = 1;  // As in Findings.
  };

  // With the `name` of a host or tier it is quicker, and may leave out the requests that did not
  // pass through there.
  explicit StoredRequests(std::string_view graphs, std::string_view name = "");
  ~StoredRequests();

  // How many of that origin, or of any, by their weights.
  uint64_t LeftOut(std::optional<Origin> origin) const;
  std::vector<Outline> Outlines() const;
  // Valid until the next call.
  const Request& Decode(uint32_t index);
  // Much quicker than that.
  bool Passes(uint32_t index, const Selector& selector);
  // Graphs with only these, which are in order.
  Bytes Copy(std::span<const uint32_t> indexes);
  // Otherwise a copy may break ties in another way.
  bool has_present_rules() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stitch::join
