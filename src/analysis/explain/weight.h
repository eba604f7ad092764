#pragma once

#include <cstdint>
#include <span>

#include "base/core/time.h"

namespace stitch {

// What a request's blame stands for in a sum.
struct Weight {
  // Of one that stands for others with these latencies.
  static Weight For(Nanos latency, std::span<const Nanos> alike) {
    Weight weight{static_cast<uint32_t>(1 + alike.size())};
    if (latency <= 0) return weight;
    for (const Nanos other : alike)
      weight.others = static_cast<Nanos>(uint64_t(weight.others) + uint64_t(other));
    weight.ratio = static_cast<double>(weight.others) / static_cast<double>(latency);
    return weight;
  }

  // Rounded down.
  Nanos Of(Nanos ns) const { return ns + static_cast<Nanos>(static_cast<double>(ns) * ratio); }

  uint32_t requests = 1;  // Itself, and some that were not chosen.
  Nanos others = 0;       // Its part of the time of those,
  double ratio = 0;       // and that over its own latency.
};

}  // namespace stitch
