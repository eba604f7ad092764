// How sure the links of a hop are, as it is written.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Whether `call`, which is `job`'s and ended at `end`, can have been for no other request.
bool IsProven(const Process& process, const OpenHop& hop, const Job& job, const OpenCall& call,
              Nanos end, Nanos hop_end);

// A worker has begun a call under `job`, or the hop has its reply. Where calls are dealt by count,
// a request with an unusual number shows a mistake, which any other in hand may have had part in.
void NoteDealt(const Host& host, Process& process, const Job& job);
void CheckCount(Host& host, Process& process, OpenHop& hop);

// Whether its process works in ways that no event shows.
bool HasHiddenSteps(const Process& process, const OpenHop& hop);

}  // namespace stitch::slice
