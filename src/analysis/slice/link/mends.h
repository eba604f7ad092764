// What a request's first reply shows of calls that were given to the wrong owner, or to none.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The reply follows from `job`, which may have begun with work for something else. Returns the part
// that is taken for the request's.
Job& LeaveOutOtherWork(Host& host, const Thread& thread, Process& process, Job& job, OpenHop& hop);

// A pool's worker that was woken for the hop has made so many calls for it.
void NoteTurn(Process& process, const OpenHop& hop, size_t calls);
// The part of a worker's job that is the hop's, where other work may have come before with no mark
// between: the last calls, as many as is usual. At least one must have followed the hop's read.
Job& LastTurn(Host& host, Process& process, Job& job, OpenHop& hop);

}  // namespace stitch::slice
