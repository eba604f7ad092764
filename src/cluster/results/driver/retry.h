#pragma once

#include <algorithm>
#include <set>
#include <string>

#include "base/core/time.h"

namespace stitch::results {

// Why a driver cannot go on.
struct Breakdown {
  std::string error;             // For people alone.
  std::set<std::string> silent;  // The nodes that did not answer.
};

// What the breakdowns of a lane's earlier drivers mean for the next.
class Retry {
 public:
  void Note(const Breakdown& breakdown, Nanos steady) {
    last_ = breakdown;
    ++failures_;
    // The next driver does without the silent, so at first there is nothing to wait for.
    const bool at_once = failures_ == 1 && !breakdown.silent.empty();
    not_before_ = steady + (at_once ? 0 : 50 * kMillisecond << std::min(failures_, 5));
  }
  // A step has succeeded.
  void Clear() { *this = {}; }

  bool Due(Nanos steady) const { return steady >= not_before_; }
  // How long a disk or a preview's node may take for a call.
  Nanos patience() const { return 3 * kSecond << std::clamp(failures_ - 1, 0, 4); }
  const std::set<std::string>& silent() const { return last_.silent; }
  // The latest error, if several drivers in a row have had one.
  std::string failure() const { return failures_ >= 3 ? last_.error : ""; }

 private:
  Breakdown last_;
  int failures_ = 0;  // In a row.
  Nanos not_before_ = 0;
};

}  // namespace stitch::results
