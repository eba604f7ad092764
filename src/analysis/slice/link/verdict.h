// How sure the links of a hop are, as it is written.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// Whether `call`, which is `job`'s and ended at `end`, can have been for no other request.
bool IsProven(const Process& process, const OpenHop& hop, const Job& job, const OpenCall& call,
              Nanos end, Nanos hop_end);

// Whether its process works in ways that no event shows.
bool HasHiddenSteps(const Process& process, const OpenHop& hop);

}  // namespace stitch::slice
