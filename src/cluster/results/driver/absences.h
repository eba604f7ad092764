// Keeps the record of which windows are sealed without which hosts.
#pragma once

#include "cluster/control/state.h"
#include "cluster/results/store/catalog.h"

namespace stitch::results {

// Brings the absences up to date, before `catalog` is extended. A host whose stream broke off is
// absent until it has a tenure again or counts as one that was never traced. What the
// catalog says of its final windows stays.
void NoteAbsences(const pb::ControlState& state, Window now, wire::Catalog& catalog);
// Begins those of the hosts that an earlier release gave up, which kept no such record.
void NoteEarlierAbsences(const pb::ControlState& state, wire::Catalog& catalog);

// For a catalog that has just been extended from `sealed_before`. Those windows book the late
// events of the tenures that begin in them, so the earlier windows that lack those events are named
// now.
void NoteLateEvents(const pb::ControlState& state, Window sealed_before, wire::Catalog& catalog);

}  // namespace stitch::results
