// A client on its server's own machine has no network to be known by, so that machine stands for
// one.
#pragma once

#include "analysis/graph/attendance.h"

namespace stitch {

inline Guise MachineOf(std::string_view host) { return HashBytes(host) | 1; }

}  // namespace stitch
