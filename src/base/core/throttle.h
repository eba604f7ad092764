#pragma once

#include "base/core/time.h"

namespace stitch {

// Keeps a lasting trouble from filling the log.
class Throttle {
 public:
  explicit Throttle(Nanos gap) : gap_(gap) {}

  // True the first time, and then once in each `gap`.
  bool Due(Nanos now) {
    if (now < next_) return false;
    next_ = now + gap_;
    return true;
  }

 private:
  Nanos gap_;
  Nanos next_ = 0;
};

}  // namespace stitch
