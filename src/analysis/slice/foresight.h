// A slicer that begins in mid-stream lacks the definitions that were sent before. They are all sent
// again, so it holds its first batches back, and gives those what the later ones define.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "trace/event/batch.h"

namespace stitch::slice {

struct Foresight {
  bool holds() const { return until != 0; }
  // Returns whether it has seen enough.
  bool Hold(std::string_view batch);
  size_t bytes() const;
  // The earliest of each id, under the first batch's header. It must hold a batch.
  Batch Definitions() const;

  Nanos until = 0;  // In cluster time.
  std::vector<std::string> batches;
};

}  // namespace stitch::slice
