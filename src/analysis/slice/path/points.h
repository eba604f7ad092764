// Evenly spaced instants that stand for a stretch of time. A walk that looks only at those costs
// little, and over many hops each owner still gets its true share.
#pragma once

#include <algorithm>

#include "analysis/slice/host.h"

namespace stitch::slice {

class Points {
 public:
  Points() = default;
  // Together they stand for `weight`. `phase`, in 65,536ths, is where each lies in its part.
  Points(Interval over, Nanos count, Nanos weight, uint16_t phase)
      : count_(std::min(count, over.end - over.begin)),
        step_((over.end - over.begin) / count_),
        first_(over.end - count_ * step_ + (step_ * phase >> 16)),
        each_(weight / count_ / kTick * kTick),
        rest_(weight - each_ * count_) {}

  explicit operator bool() const { return count_ != 0; }
  // Whether any may lie before `time`. With none, every instant counts.
  bool ReachBack(Nanos time) const { return first_ < time; }
  bool AnyIn(Nanos begin, Nanos end) const { return CountBefore(begin) < CountBefore(end); }
  // The last before `time`, which they must reach back from.
  Nanos LastBefore(Nanos time) const { return first_ + (CountBefore(time) - 1) * step_; }
  // What those in [begin, end) stand for. With none, that is its length.
  Nanos Weigh(Nanos begin, Nanos end) const {
    return count_ == 0 ? end - begin : WeightBefore(end) - WeightBefore(begin);
  }
  Nanos each() const { return each_; }

 private:
  Nanos CountBefore(Nanos time) const {
    return time <= first_ ? 0 : std::min((time - first_ - 1) / step_ + 1, count_);
  }
  Nanos WeightBefore(Nanos time) const {
    return time <= first_ ? 0 : CountBefore(time) * each_ + rest_;
  }

  Nanos count_ = 0;
  Nanos step_ = 0;
  Nanos first_ = INT64_MIN;
  Nanos each_ = 0;
  Nanos rest_ = 0;  // The first stands for this too.
};

}  // namespace stitch::slice
