// What a linker decides: which hops make each request, cut into tasks. It follows from the records
// alone, whatever their order and wherever the linker was restarted.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "analysis/graph/skeleton.h"
#include "analysis/join/forest.h"
#include "analysis/join/held_hop.h"
#include "base/core/bytes.h"

namespace stitch::linking {

using LotId = join::Lot;

struct HopName {
  LotId lot;
  uint32_t id = 0;  // As in Skeleton.
  auto operator<=>(const HopName&) const = default;
};

// With the ids of each rising.
using HopsByLot = std::map<LotId, std::vector<uint32_t>>;
// Some whole hops of each, as from Stock::Excerpt.
using Excerpts = std::map<LotId, Bytes>;

// What one task wants of one lot. Each list is in order.
struct Order {
  struct Pick {
    uint32_t id = 0;
    uint32_t tag = 0;  // Which it gets in the parcel.
    auto operator<=>(const Pick&) const = default;
  };
  bool operator==(const Order&) const = default;

  LotId lot;
  std::vector<Pick> of_requests;  // Their tags are join::TagOf.
  std::vector<Pick> open;         // Those that the summary counts as open, and see loose.h.
};

// The making of one piece. It needs nothing else but the hops that it orders.
struct Task {
  // For keeping its loose requests apart: see loose.h.
  struct Apart {
    bool operator==(const Apart&) const = default;

    std::vector<uint64_t> untraced;   // As in Apartness.
    std::vector<uint32_t> strangers;  // In order, the requests whose clients nothing has shown.
    // A window's first task has these two, and only passes them on.
    std::string records;
    std::optional<std::string> state;
  };

  bool operator==(const Task&) const = default;

  Window window = 0;
  size_t bytes = 0;  // Of the packed hops, without their labels.
  Ledger ledger;     // What it books besides its requests.
  Tally events;      // Of its requests' closed hops.
  uint32_t requests = 0;
  std::vector<std::pair<uint32_t, Origin>> origins;  // Of those that are not from outside.
  // In order, the ServerKey of each traced server. A call to one that has no callee has lost it.
  std::vector<uint64_t> servers;
  // If a host is unread: in order, the only servers that are known not to be traced.
  std::optional<std::vector<uint64_t>> untraced;
  std::vector<Order> orders;  // By lot.
  bool preview = false;       // Then `events` has no checksum.
  // If its requests are a sample: for each, the latencies of the others that it stands for.
  std::vector<std::vector<Nanos>> alike;
  std::optional<Apart> apart;
};

// In the order of windows, and then of the names of roots. A window with nothing has no task.
using Plan = std::vector<Task>;

}  // namespace stitch::linking
