// The cluster's clock, as one node keeps it. Pure. Every time here is less that node's steady
// clock.
//
// Once two clocks have agreed, the time runs on by itself, and moves only if most members' clocks
// are on one side of it. So it does not matter who dies or returns.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/core/time.h"

namespace stitch {

// Clocks that are this close count as the same.
inline constexpr Nanos kClockTolerance = kSecond;
// A clock that is less far behind does no harm, and readings differ by less.
inline constexpr Nanos kLeastClockLag = kClockTolerance / 4;

class AgreedClock {
 public:
  struct Evidence {
    size_t members = 1;
    std::vector<Nanos> clocks;  // The wall clocks of the members that are heard, with this node's.
    std::vector<Nanos> told;    // The confirmed times that those others keep.
    Nanos sealed = 0;           // The end of the final windows.
    // Those of `clocks` that lagged when they last had a confirmed time, each with that lag added.
    std::vector<Nanos> made_up;
  };

  // Of a collector's wall clock. Two machines' can say which of the members' clocks is right.
  void NoteWitness(uint64_t machine, Nanos clock);
  // `elapsed` is the time since the last call.
  void Update(Evidence evidence, Nanos elapsed);

  // Nothing until half of the members, and two, are heard, or one that has a confirmed time.
  std::optional<Nanos> time() const { return time_; }
  // False while it rests on one clock: that of the only member, or one of several that disagree.
  bool confirmed() const { return confirmed_; }

 private:
  // What the clocks call for, if they are enough to say.
  std::optional<Nanos> Target(const Evidence& evidence);
  // The member's clock with which most witnesses agree, and at least two.
  std::optional<Nanos> Witnessed(const std::vector<Nanos>& clocks) const;

  std::map<uint64_t, Nanos> witnesses_;
  std::optional<Nanos> time_;
  bool confirmed_ = false;
  std::optional<Nanos> lone_clock_;  // As last seen, while this is the only member.
};

}  // namespace stitch
