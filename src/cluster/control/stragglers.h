// A member that says it is starved of CPU goes last in line for planning and coordinating, and the
// join does without it. Its streams follow its slowness, as any member's do: see effort.h.
#pragma once

#include <functional>
#include <vector>

#include "cluster/control/beat.pb.h"
#include "cluster/control/state.h"

namespace stitch {

// The members in the order in which they take duties: the live ones first.
std::vector<const pb::Member*> InLine(const pb::ControlState& state);
// The first of them that is live and does not drain, or null. Two nodes may both think that they
// coordinate for a while, which costs time and nothing else.
const pb::Member* Coordinator(const pb::ControlState& state);

// Takes over what the members say of themselves, for a few. Returns whether that changed any.
bool MarkStarved(pb::ControlState& state, const std::function<const pb::Beat&(NodeId)>& beat_of);

}  // namespace stitch
