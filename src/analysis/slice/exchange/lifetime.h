// When a hop opens and closes.
#pragma once

#include "analysis/slice/connections.h"
#include "trace/event/window.h"

namespace stitch::slice {

// A hop that is filed within this time of its end is at most one window late, and meets its caller.
inline constexpr Nanos kLatestFiling = kWindowLength + kEmitDelay - 2 * kFilingPeriod;

// One that is filed later than this after its start may find its first callees given up.
inline constexpr Nanos kLongestDoubt = StartOf(kHorizonWindows) * 3 / 4;

// For the request that begins at `position` and that the thread has just read.
OpenHop& OpenHopOn(Host& host, Thread& thread, Object& object, uint32_t position, Nanos arrival);
// For one that begins at the next byte to be read, and that the thread was not seen to read.
OpenHop& OpenUnreadHop(Host& host, Thread& thread, Object& object, Nanos arrival);
// The thread has read some or all of the hop's request.
void TakeRequest(Host& host, Thread& thread, Socket& socket, OpenHop& hop);

// The client has gone. A reply may still be written, so the hop is only left to fall quiet.
void HangUp(Host& host, OpenHop& hop);
void CloseHop(Host& host, OpenHop& hop);
// Whether it has replied, and may be filed too late to meet its caller unless the join is told of
// it. A caller that gave up has ended sooner.
inline bool IsLate(const Host& host, const OpenHop& hop) {
  return hop.writer != 0 && !hop.streaming && hop.end > hop.start &&
         host.now - hop.start >= kStuckAfter && hop.request != Request::kNone &&
         (hop.feed == 0 || hop.request < Request::kPartial);
}
// A hop with a reply closes once it has been quiet for a while.
void CloseIfQuiet(Host& host, OpenHop& hop);
// Gives a closed hop its last end, as it is filed.
void SettleHop(Host& host, OpenHop& hop);
// The thread wrote more of a reply this long after its hop had ended, so its process's hops will
// stay open for longer.
void NotePause(Host& host, const Thread& thread, Nanos pause);

}  // namespace stitch::slice
