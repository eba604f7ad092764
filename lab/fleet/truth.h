#pragma once

#include <ostream>

#include "lab/fleet/model.h"

namespace stitch::fleet {

// Writes the lines of docs/formats/truth.md.
class Truth {
 public:
  Truth(const Options& options, const Fleet& fleet, std::ostream* out);

  void AddHop(const Hop& hop, Nanos end);

 private:
  std::ostream* out_;
  uint64_t every_;
};

}  // namespace stitch::fleet
