// Losses that have no number, because all that knew it is gone. They have a host and a time. Pure.
#pragma once

#include "cluster/control/state.h"

namespace stitch {

// Oldest first: each stream that broke off and has not gone on, and each restore.
google::protobuf::RepeatedPtrField<pb::Missing> ListMissing(const pb::ControlState& state);

// Releases before 0.4.0 did not note when a host's next collector began. Takes that from the
// tenures that are still known, to within a window.
void NoteEarlierSuccessors(pb::ControlState& state);

// The cluster was put back to a copy from `from`, and started again at `to`.
void NoteRestore(Nanos from, Nanos to, pb::ControlState& state);
// A member has started from a copy of its folder. If most do at one seal, that is a restore.
void NoteCopiedFolder(NodeId node, Window sealed_before, Nanos now, pb::ControlState& state);

}  // namespace stitch
