// Whether a tier's waits for a CPU grew because it computes more, or because others took the CPUs.
#pragma once

#include "analysis/explain/work.h"

namespace stitch {

// Contention itself makes code somewhat slower, so this asks for plain evidence: several times the
// CPU time for a request, or mostly code that used to be rare. Both must have all traffic.
bool PlainlyComputesMore(std::string_view tier, const Profile& range, const Profile& baseline);

// The part of such a tier's waits for a CPU that comes of its computing.
double PartDueToComputing(std::string_view tier, const Work& slow, const Work& usual);

}  // namespace stitch
