// Keeps the record of which windows are sealed without which hosts.
#pragma once

#include "cluster/control/state.h"
#include "cluster/results/store/catalog.h"

namespace stitch::results {

// Brings the absences up to date, before `catalog` is extended. A host whose stream broke off is
// absent until it has a tenure again or counts as one that was never traced. What the
// catalog says of its stored windows stays.
// `closed_at` is as in a Progress: the seal may pass a stream's end before the roster has that, and
// the stream then leaves it at once.
void NoteAbsences(const pb::ControlState& state, Window now, wire::Catalog& catalog,
                  wire::HostLists& hosts,
                  const std::function<Nanos(const pb::Tenure&)>& closed_at = nullptr);
// Begins those of the hosts that an earlier release gave up, which kept no such record.
void NoteEarlierAbsences(const pb::ControlState& state, wire::Catalog& catalog);

// A supplement has records of `windows`, of that gap. Those that do not name its host yet do now.
void NoteLateRecords(const pb::Tenure& tenure, const pb::Gap& gap, WindowRange windows,
                     wire::HostLists& hosts);

}  // namespace stitch::results
