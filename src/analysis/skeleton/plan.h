// What a linker decides: every request with its graph, latency and time by tier, cut into tasks.
// It follows from the records alone, whatever their order and wherever the linker was restarted.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "analysis/graph/skeleton.h"
#include "analysis/join/graphs.h"

namespace stitch::linking {

// A lot is the hops and trails of one host window. Either copy of the stream can supply them.
struct LotId {
  Window window = 0;
  StreamId stream = 0;
  auto operator<=>(const LotId&) const = default;
};

struct HopName {
  LotId lot;
  uint32_t id = 0;  // As in Skeleton.
  auto operator<=>(const HopName&) const = default;
};

// With the ids of each rising.
using HopsByLot = std::map<LotId, std::vector<uint32_t>>;

struct PlannedHop {
  HopName name;
  join::Role role = join::Role::kRoot;
  // As in Node. Besides the root, a trail and a hop that is past a limit have none.
  uint32_t parent = kNone;
  uint32_t call = kNone;
  auto operator<=>(const PlannedHop&) const = default;
};

// "network" and "external" count as tiers.
struct TierTime {
  TierKey tier = 0;
  Nanos ns = 0;
  auto operator<=>(const TierTime&) const = default;
};

// Fields with no comment are as in Request, or in its root.
struct PlannedRequest {
  uint64_t hash = 0;  // With the window, its id.
  Nanos start = 0;
  Nanos latency = 0;
  Tally events;
  uint64_t endpoint = 0;
  Doubts doubts;
  Origin origin = Origin::kOutside;
  Outcome outcome = Outcome::kReplied;
  Status status = Status::kUnknown;
  bool followed = false;  // It has a trail.
  // False if it may have more waits than are followed. Then only its whole hops tell its tiers.
  bool has_tiers = true;
  uint32_t hops_end = 0;  // In its task.
  uint32_t tiers_end = 0;
  bool operator==(const PlannedRequest&) const = default;
};

// The making of one piece. It needs nothing else but the hops that it names.
struct Task {
  // In the order of the request's nodes, and then the others.
  std::span<const PlannedHop> HopsOf(size_t request) const {
    return PartOf(hops, request, &PlannedRequest::hops_end);
  }
  std::span<const TierTime> TiersOf(size_t request) const {
    return PartOf(tiers, request, &PlannedRequest::tiers_end);
  }
  bool operator==(const Task&) const = default;

  Window window = 0;
  size_t bytes = 0;  // Of the packed hops, without their labels.
  Ledger ledger;     // What it books besides its requests.
  std::vector<PlannedRequest> requests;
  std::vector<PlannedHop> hops;
  std::vector<TierTime> tiers;
  std::vector<join::Unserved> unserved;
  std::vector<HopName> open_hops;  // Those that its summary counts as open.

 private:
  template <typename T>
  std::span<const T> PartOf(const std::vector<T>& all, size_t request,
                            uint32_t PlannedRequest::* end) const {
    return std::span(all)
        .first(requests[request].*end)
        .subspan(request == 0 ? 0 : requests[request - 1].*end);
  }
};

// In the order of windows, and then of the names of roots. A window with nothing has no task.
using Plan = std::vector<Task>;

}  // namespace stitch::linking
