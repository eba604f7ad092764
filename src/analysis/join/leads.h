// Which leads are followed, and to which trail. A trail is what led up to a write: see Lead.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "analysis/join/keys.h"
#include "analysis/join/ranges.h"

namespace stitch::join {

// How many leads of a hop are followed, how many of each of their trails, and so on.
inline constexpr std::array<uint8_t, 6> kLeadsFollowed = {8, 4, 2, 1, 1, 0};

// A request mostly ends soon after its last long wait. But a stall leaves a backlog, whose requests
// end long after the reply that they all waited for.
inline constexpr Window kTrailWindows = 2;
inline constexpr Window kTrailWindowsOfStall = 20;

inline bool IsStall(Nanos duration, uint8_t flags) {
  return duration >= 500 * kMillisecond && !(flags & kHopNoReply);
}

// The last window whose requests may have a trail of `window`.
inline Window LastWindowOfTrail(Window window, bool stall) {
  return window + (stall ? kTrailWindowsOfStall : kTrailWindows);
}

// Calls `visit(link, index)` for the leads among `ranges` that are followed at this depth.
void ForEachLead(auto ranges, size_t depth, const auto& visit) {
  const uint32_t most = kLeadsFollowed[std::min(depth, kLeadsFollowed.size() - 1)];
  uint32_t index = 0;
  ForEachRange(ranges, [&](const CallRange& range) {
    if (range.lead && index < most) visit(range.link, index++);
  });
}

// Of items in the order of their `link`, the one whose `trail_size()` bytes have the one at `lead`.
template <typename Item>
const Item* FindTrail(std::span<const Item> items, Link lead) {
  // The second try is for a write whose positions wrap.
  for (const uint32_t position : {lead.position, UINT32_MAX}) {
    const auto after =
        std::ranges::upper_bound(items, OrderOf({lead.connection, position}), {},
                                 [](const Item& item) { return OrderOf(item.link); });
    if (after == items.begin() || after[-1].link.connection != lead.connection) continue;
    if (lead.position - after[-1].link.position < after[-1].trail_size()) return &after[-1];
  }
  return nullptr;
}

}  // namespace stitch::join
