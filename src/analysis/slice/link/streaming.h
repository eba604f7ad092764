// Calls that are made in the middle of a reply. A thread that has polled since its last write may
// be acting for any of its replies or for none, so such a call has no request until more is seen.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Whether the reply is a download that has needed no call, on a loop that has served others since.
// A call whose answer comes just as it writes is then rather one that those left behind.
inline bool GoesOnByItself(const Thread& thread, const OpenHop& hop) {
  return hop.plan.self_paced && thread.link.answered > hop.read;
}

// The thread goes on with the hop's reply. Returns the job of the answer that led to that, if any.
Job* FindStreamedAnswer(Host& host, const Thread& thread, OpenHop& hop);

// The hop is about to be filed. A call that it was given in mid-reply, and that is still out, is
// left for ClaimForStalls if another reply has awaited one since just before.
void LeaveCallsToStalls(Host& host, OpenHop& hop);

// Replies that have stalled take the calls that have been out ever since, in order.
void ClaimForStalls(Host& host);

}  // namespace stitch::slice
