// Which members the planner marks live. One sick member's word must not cost sound ones their
// place: see journal/cluster/who-is-down.md.
#pragma once

#include <set>

#include "cluster/control/peers.h"

namespace stitch {

// It may leave out this node itself.
std::set<NodeId> Living(const Control& control, const Peers& peers);

}  // namespace stitch
