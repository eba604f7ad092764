#pragma once

#include <map>
#include <optional>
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
inline Nanos ShelfLife(bool yields) { return (yields ? 40 : 8) * kSecond; }

inline Rank RankOf(bool yields) { return yields ? Rank::kExact : Rank::kFresh; }

// For the lesser work that other nodes wait for. A repair's goes ahead of its assembly.
inline Rank AwaitedRankOf(bool yields) { return yields ? Rank::kQuestion : Rank::kFresh; }

// What a tenure's lots are called. Two tenures of one stream may have records in the same window.
inline StreamId LotStreamOf(const pb::Tenure& tenure) {
  return tenure.stream() + tenure.start().next_sequence();
}

// Where a lot's push came from, and so who supplies its hops.
struct LotSource {
  std::string address;
  TenureId tenure = 0;
  std::optional<uint64_t> presumed_end;  // If the lot exists only on that presumption.
};
using LotSources = std::map<linking::LotId, LotSource>;

}  // namespace stitch::results
