#pragma once

#include <cstdint>

#include "base/core/time.h"

namespace stitch {

// What a request's blame stands for in a sum.
struct Weight {
  // Rounded down.
  Nanos Of(Nanos ns) const { return ns + static_cast<Nanos>(static_cast<double>(ns) * ratio); }

  uint32_t requests = 1;  // Itself, and some that were not chosen.
  Nanos others = 0;       // Its part of the time of those,
  double ratio = 0;       // and that over its own latency.
};

}  // namespace stitch
