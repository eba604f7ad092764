// All that a slicer holds between two batches.
#pragma once

#include "analysis/slice/filing.h"
#include "analysis/slice/foresight.h"

namespace stitch::slice {

struct StreamState {
  Host host;
  Filing filing{host};
  Window first = 0;
  LossCounts lost{};
  Nanos next_tick = 0;
  bool ended = false;
  Foresight foresight;
};

}  // namespace stitch::slice
