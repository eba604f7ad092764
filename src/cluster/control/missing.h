// Losses that have no number, because all that knew it is gone. They have a host and a time. Pure.
#pragma once

#include "cluster/control/state.h"

namespace stitch {

// Oldest first: each stream that broke off and has not gone on, and each restore.
google::protobuf::RepeatedPtrField<pb::Missing> ListMissing(const pb::ControlState& state);

// Earlier releases did not always note when a host's next collector began. Takes that from the
// tenures that are still known, to within a window.
void NoteEarlierSuccessors(pb::ControlState& state);

}  // namespace stitch
