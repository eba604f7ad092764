// Tests guesses by what they add up to: each request's number of calls, and the order of results.
#pragma once

#include "analysis/slice/host.h"
#include "analysis/slice/link/named.h"

namespace stitch::slice {

// What a loop does after a reply is as likely to be its own business, and is left out of the hop.
inline bool IsLoopsOwn(Host& host, const OpenHop& hop, const OpenCall& call, Nanos hop_end) {
  const Thread* reader = call.call.start > hop_end ? host.threads.Find(hop.reader) : nullptr;
  return reader != nullptr && !IsTask(*reader) && reader->link.juggles && !call.plan.named.Binds();
}

// Nothing proves that the thread's new call is `job`'s.
void NoteGuess(Host& host, const Thread& thread, const Job& job, OpenCall& call);
// A worker is done with `job`. Returns whether the order of replies may decide whose it is.
bool NoteResult(Host& host, const Thread& worker, const Job& job);
// The hop has its reply.
void NoteServed(Host& host, Process& process, OpenHop& hop);
// The hop's calls are settled. Objects if guesses have left it an unusual number.
void CheckCount(Host& host, OpenHop& hop);

// The hop is about to be filed.
void SettleLinks(Host& host, OpenHop& hop);

}  // namespace stitch::slice
