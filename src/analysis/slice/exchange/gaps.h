// What a stretch of lost events means for the requests that were open when it began.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Events were lost between `host.now` and `time`. A request that may have ended in there is no
// longer awaited, and a long gap cuts it off.
void NoteGap(Host& host, Nanos time);

// Whether a wait that began at `since` may well have ended unseen.
bool MayHaveEndedInAGap(const Host& host, Nanos since);

// Gives up a request whose reply a short gap may have lost, while the join still holds its callees.
void CloseIfLost(Host& host, OpenHop& hop);

// For a closed hop. If nothing was seen of it after such a gap, it lasted no longer than that.
void EndAtGap(Host& host, OpenHop& hop);

}  // namespace stitch::slice
