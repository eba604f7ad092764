#pragma once

#include <map>
#include <string>

#include "analysis/skeleton/plan.h"
#include "cluster/control/view.h"
#include "cluster/results/calls.h"
#include "cluster/results/supply/supply.pb.h"

namespace stitch::results {

inline constexpr Method<wire::PushesRequest, wire::PushesReply> kPushes{"peer.results.pushes"};
inline constexpr Method<wire::DeliverRequest, wire::Status> kDeliver{"peer.results.deliver", kBulk};
inline constexpr Method<wire::SupplyRequest, wire::Status> kSupply{"peer.results.supply", kBulk};

// An owner keeps what it has pushed for longer than two steps take on a busy cluster.
inline Nanos ShelfLife(Rank rank) { return (rank == Rank::kFresh ? 8 : 40) * kSecond; }

// What a tenure's lots are called. Two tenures of one stream may have records in the same window.
inline StreamId LotStreamOf(const pb::Tenure& tenure) {
  return tenure.stream() + tenure.start().next_sequence();
}

// Where a lot's push came from, and so who supplies its hops.
struct LotSource {
  std::string address;
  TenureId tenure = 0;
};
using LotSources = std::map<linking::LotId, LotSource>;

}  // namespace stitch::results
