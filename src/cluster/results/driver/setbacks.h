#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "base/core/time.h"

namespace stitch::results {

// Why a driver cannot go on.
struct Breakdown {
  bool timed_out = false;     // Its steps may just need more time.
  bool stranded = false;      // No node in reach has the residue that it starts from.
  uint64_t residue_gone = 0;  // The era of the pending stretch whose residue no node has, or 0.
  std::set<std::string> laggards;  // The nodes that did not answer in time.
  std::string error;
};

// What the breakdowns of earlier drivers mean for the next.
class Setbacks {
 public:
  void Note(const Breakdown& breakdown, Nanos steady);
  // A step has succeeded.
  void Clear() {
    failures_ = timeouts_ = 0;
    stranded_ = false;
  }

  bool Over(Nanos steady) const { return steady >= not_before_; }
  // How long a node may take for a call. It doubles with each driver that timed out.
  Nanos patience() const;
  // How long fresh windows wait for an owner. It doubles each time that one is missed, and then
  // shrinks again slowly.
  Nanos Deadline(Nanos steady) const;
  int RecentMisses(Nanos steady) const;
  // The latest error, if several drivers in a row have had one.
  std::string_view failure() const { return failures_ >= 3 ? error_ : std::string_view(); }
  // They fail, and not for lack of time.
  bool hopeless() const { return !failure().empty() && !slow_; }
  // These two are as in the last breakdown.
  const std::set<std::string>& laggards() const { return laggards_; }
  bool stranded() const { return stranded_; }

 private:
  int failures_ = 0;  // In a row, like the next.
  int timeouts_ = 0;
  Nanos not_before_ = 0;
  int misses_ = 0;
  Nanos missed_at_ = 0;
  std::set<std::string> laggards_;
  bool stranded_ = false;
  bool slow_ = false;
  std::string error_;
};

}  // namespace stitch::results
