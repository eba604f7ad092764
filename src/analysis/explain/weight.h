#pragma once

#include <cstdint>

#include "base/core/time.h"

namespace stitch {

// What a request's blame stands for in a sum.
struct Weight {
  Nanos Of(Nanos ns) const { return static_cast<Nanos>(static_cast<double>(ns) * time); }

  uint32_t requests = 1;  // Itself, and those that were not chosen.
  double time = 1;
};

}  // namespace stitch
