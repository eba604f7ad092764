#pragma once

#include <cmath>
#include <utility>

#include "base/runtime/runtime.h"

namespace stitch::results {

// The part of its cores that this process's fresh work has used for fresh work, in about the last
// two seconds.
class CpuMeter {
 public:
  double Busy(Loop& loop) {
    const auto elapsed = static_cast<double>(loop.Steady() - at_);
    if (elapsed < 100 * kMillisecond) return busy_;
    at_ = loop.Steady();
    const Loop::Usage usage = loop.CpuUsage();
    const Nanos before = std::exchange(used_, usage.cpu - usage.yielding);
    return busy_ = std::lerp(static_cast<double>(used_ - before) / elapsed / usage.cores, busy_,
                             std::exp(-elapsed / (2 * kSecond)));
  }

 private:
  Nanos at_ = 0;
  Nanos used_ = 0;
  double busy_ = 0;
};

}  // namespace stitch::results
