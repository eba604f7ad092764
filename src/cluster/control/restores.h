// Tells a cluster that was put back from a copy from one of which some folders were moved. Pure.
//
// The first member that starts on a copy reports a restore. That is taken back if another member of
// that time turns out to have its own folder, unless most have started on copies by then.
#pragma once

#include "cluster/control/state.h"

namespace stitch {

// The cluster was put back to a copy from `from`, and started again at `to`.
void NoteRestore(Nanos from, Nanos to, pb::ControlState& state);

// Once for each start of a member on a copy of its folder.
void NoteCopiedFolder(const pb::Member& member, Window sealed_before, Nanos now,
                      pb::ControlState& state);
// Whether that member, if it runs, shows that there was no restore.
bool Disproves(NodeId node, const pb::ControlState& state);
void RetractRestore(pb::ControlState& state);

// As in ControlState.
uint64_t CurrentEra(const pb::ControlState& state);
bool AdmitsEra(uint64_t era, const pb::ControlState& state);

}  // namespace stitch
