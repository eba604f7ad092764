// How sure the links of a hop are, as it is written.
#pragma once

#include "analysis/slice/host.h"
#include "analysis/slice/link/named.h"

namespace stitch::slice {

// Whether `call`, which is `job`'s and ended at `end`, can have been for no other request.
bool IsProven(const Process& process, const OpenHop& hop, const Job& job, const OpenCall& call,
              Nanos end, Nanos hop_end);

// Nothing proves that the thread's new call is `job`'s.
void NoteGuess(Host& host, const Thread& thread, const Job& job, const OpenCall& call);
// A worker is done with `job`. Returns whether the order of replies may decide whose it is.
bool NoteResult(Host& host, const Thread& worker, const Job& job);
// The hop has its reply.
void NoteServed(Host& host, Process& process, OpenHop& hop);
// Doubts a hop that guesses have left with an unlikely number of calls.
void CheckFinalCount(Host& host, OpenHop& hop);

// The hop is about to be filed.
inline void SettleLinks(Host& host, OpenHop& hop) {
  if (hop.plan.named > kMaxLegs) LeaveOutUnnamed(host, hop);
  if (hop.plan.contested) CheckFinalCount(host, hop);
}

// Whether its process works in ways that no event shows.
bool HasHiddenSteps(const Process& process, const OpenHop& hop);

}  // namespace stitch::slice
