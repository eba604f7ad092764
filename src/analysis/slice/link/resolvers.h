// Whose DNS lookup it is. An event loop leaves the C library's lookups to a pool, and connects or
// replies when each comes back. So a pool's lookup is kept out of all guessing, and in the end goes
// wherever the step after it has gone.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Null if it can be for no request. `beside` is the job of a query that was sent at once, or null.
OpenCall* StartLookup(Host& host, Thread& thread, Object& socket, Job* beside);
// It is over.
void NoteLookedUp(Host& host, Thread& thread, const Object& socket, OpenCall& lookup);

// A worker hands the job back.
void HandBackLookups(Host& host, Thread& worker, Job& job);
// The thread begins the call.
void FollowLookups(Host& host, Thread& thread, OpenCall& call);
// The hop is about to be filed.
void AdoptLookups(Host& host, OpenHop& hop);

}  // namespace stitch::slice
