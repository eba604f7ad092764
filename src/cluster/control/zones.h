// Zones: groups of members that may fail together. The two copies of everything are kept apart
// whenever the members that can take them allow it. See journal/cluster/zones.md.
#pragma once

#include <string_view>

#include "cluster/control/state.h"
#include "trace/protocol/admin.pb.h"

namespace stitch {

// For the zones of two members. One that has none is in a zone of its own.
inline bool Apart(std::string_view one, std::string_view other) {
  return one.empty() || one != other;
}

// Whether some two are apart. Each is then apart from some other.
template <typename Range, typename ZoneOf = std::identity>
bool SpanZones(const Range& members, ZoneOf zone_of = {}) {
  return std::ranges::adjacent_find(members, Apart, zone_of) != members.end();
}

// Sets the status's `zones`, once its `nodes` and `repairing` are settled.
void DescribeZones(const pb::ControlState& state, bool results_apart, pb::ClusterStatus& status);

}  // namespace stitch
