#pragma once

#include <algorithm>
#include <cstdint>

#include "base/core/time.h"

namespace stitch::framing {

// The times at which events were lost. Word of one comes before the events that precede it, and
// those are whole.
class Holes {
 public:
  void Announce(Nanos begin, Nanos end) {
    next_begin_ = next_end_ == 0 ? begin : std::min(next_begin_, begin);
    next_end_ = end;
  }

  // Events come in order. Returns whether a hole has begun since the last.
  bool Reach(Nanos time) {
    if (next_end_ == 0 || time < next_begin_) return false;
    end_ = next_end_;
    next_end_ = 0;
    ++count_;
    return true;
  }

  // Of those that have begun.
  uint32_t count() const { return count_; }
  Nanos end() const { return end_; }

 private:
  Nanos next_begin_ = 0;
  Nanos next_end_ = 0;  // 0 for none.
  Nanos end_ = 0;
  uint32_t count_ = 0;
};

}  // namespace stitch::framing
