#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "base/core/time.h"

namespace stitch::results {

// Tells which results have reached an age. Blocks are dated by the wall clock, but only time that
// this node has seen pass makes them older. So a clock that is wrong, or is corrected, ages
// nothing, and neither does the time between two runs.
class AgeClock {
 public:
  // It can tell ages up to `longest`.
  explicit AgeClock(Nanos longest) : longest_(longest) {}

  // Goes on from what Encode gave in an earlier run. Without that, no time has passed since the
  // date `newest`, if there is one.
  void Restore(std::string_view encoded, std::optional<Nanos> newest);
  std::string Encode() const;

  // Call it often, and with each date that a block is given.
  void Observe(Nanos wall, Nanos steady);
  // The date that it would expect now, had the wall clock not moved since it was last observed.
  Nanos Present() const { return spans_.empty() ? 0 : running_ + spans_.back().lead; }
  // Whatever has an earlier date was stored here over `age` ago.
  Nanos DateBefore(Nanos age) const;
  // The most of which that says so, for this date.
  Nanos AgeOf(Nanos date) const;

 private:
  // Up to the running time `until`, the wall clock was ahead of that time by at least `lead`.
  struct Span {
    Nanos until = 0;
    Nanos lead = 0;
  };

  Nanos longest_;
  Nanos running_ = 0;  // Over all runs.
  std::optional<Nanos> steady_;
  std::deque<Span> spans_;  // Both fields rise.
};

}  // namespace stitch::results
