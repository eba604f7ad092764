// Whether one way of finding links counts for one process. A pointer rule that was slightly off
// once made a third of all links wrong, so none counts on faith.
#pragma once

#include <algorithm>
#include <cstdint>

namespace stitch::links {

class Trust {
 public:
  // Returns whether that changed `counts`.
  bool Note(bool agreed) {
    score_ = std::clamp(score_ + (agreed ? 1 : -kPerDisagreement), kLeast, kMost);
    const bool changed = counts_ ? score_ < 0 : score_ >= kEnough;
    counts_ ^= changed;
    if (changed && !counts_) score_ = kLeast;
    return changed;
  }

  bool counts() const { return counts_; }

 private:
  // So it stays on while eight in nine agree, and after going off needs a long run to come back.
  static constexpr int kPerDisagreement = 8, kEnough = 2, kLeast = -64, kMost = 64;

  int8_t score_ = 0;
  bool counts_ = false;
};

}  // namespace stitch::links
