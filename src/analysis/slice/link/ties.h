// What leads from a request to a call where nothing proves their link. Such a *tie* is a chain of
// events that no other request had a part in: the start of a thread, a wake for work, or a loop's
// only *cue*, which is an input since it last slept. rivals.h judges the calls that have none.
#pragma once

#include <optional>

#include "analysis/slice/host.h"

namespace stitch::slice {

// The request at a tie's other end, which is null if that is over and filed.
using Tie = std::optional<OpenHop*>;

// `giver` has started the helper, or else woken it for work.
void GiveWork(Host& host, const Thread& giver, Thread& helper, bool starts);
// Another helper has woken it, which may be for any work.
void ForgetWork(Thread& helper, Sleepers sleepers);
void NoteThreadsEnd(Host& host, const Thread& thread);
// Whether the thread sleeps until another has something for it.
bool AwaitsAnother(Host& host, const Thread& thread);
// Whether it will most likely end with the work that it was started for.
bool HasOneJob(Host& host, const Thread& helper);
// That of a call which the helper makes now.
Tie TieOfHelper(Host& host, const Thread& helper);

// The thread has read some of the hop's request, or of an answer from the server.
void NoteCue(Thread& thread, const OpenHop& hop);
void NoteCue(Host& host, Thread& thread, const Object& server);
// It has acted for the hop.
void SpendCues(Thread& thread, const OpenHop& hop);
// Whether it is a loop that may now be acting on another's input than the hop's.
bool HasOtherCue(const Thread& thread, const OpenHop& hop);

// The thread has begun the call, and the collector is not about to name its request.
void TieCall(Host& host, Thread& thread, Object& server, OpenCall& call);
// A task that has the connection `client` makes the call. That task may be left over from an
// earlier request than `last`, or be a worker that one happened to start. Returns the likeliest.
OpenHop* TieSpawnedCall(Host& host, Thread& loop, OpenCall& call, Id client, OpenHop* last);
// The collector has named `client` for the server's last call, which is now with `hop`.
void NoteNamedCall(Host& host, Thread& thread, Object& server, Id client, const OpenHop* hop);

// Whether its requests start virtual threads that call before their replies.
bool CallsUnnamed(const Host& host, const ProcessLink& link);

// Some work of the process has outlived its request.
void NoteLeftOver(const Host& host, ProcessLink& link);
// Whether the process may be at work for a request that is not in hand.
bool MayHaveLeftOvers(const Host& host, const Process& process, Nanos time);

}  // namespace stitch::slice
