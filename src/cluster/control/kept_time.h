// The time that a stitcher tells collectors. Pure. Every time here is less its steady clock.
//
// Hosts that are over a window apart do not join, so it matters more that they keep one time than
// that it is right. Once some collector keeps it, this time follows the agreed one by running a
// little fast or slow. Only if that is too far away does it step, and each step has a new epoch.
// See journal/cluster/clock-epochs.md.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/core/time.h"

namespace stitch {

class KeptTime {
 public:
  struct Reading {
    Nanos time = 0;
    uint32_t epoch = 1;
  };

  // What a running collector keeps.
  void NoteCollector(Reading kept);
  // A collector has been told this time, so from now on it must run on.
  void NoteTold() { in_use_ = true; }
  // `peers` are the times of the other stitchers, of those that are in use.
  void Update(Nanos agreed, const std::vector<Reading>& peers, Nanos elapsed);

  // Nothing before the first Update.
  const std::optional<Reading>& reading() const { return reading_; }
  bool in_use() const { return in_use_; }
  Nanos epoch_age() const { return epoch_age_; }

 private:
  void Step(Nanos agreed, const std::vector<Reading>& others);

  std::optional<Reading> reading_;
  std::optional<Reading> before_step_;
  std::deque<Reading> collectors_;  // The latest.
  bool in_use_ = false;
  Nanos epoch_age_ = 0;
};

}  // namespace stitch
