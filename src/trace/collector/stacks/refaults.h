#pragma once

#include <cstdint>

#include "base/core/time.h"

namespace stitch {

// The kernel does not mark a page that it reads back after evicting it, but it counts them.
class Refaults {
 public:
  // Whether most of the pages that this machine has read from disk lately were such.
  bool Prevail(Nanos now);

 private:
  Nanos looked_ = 0;
  uint64_t refaulted_ = 0;
  uint64_t read_ = 0;
  bool prevail_ = false;
};

}  // namespace stitch
