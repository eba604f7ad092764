// When windows may be joined, from how far the hosts have come.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "cluster/control/view.h"
#include "cluster/results/driver/join_driver.h"

namespace stitch::results {

// The roster's progress at one moment.
struct Front {
  static Front Of(const ClusterView& view);

  std::vector<Window> passed;  // Sorted: the `complete_before` of each open stream.
  Window lead = 0;             // The furthest that any stream's batches have come.
  Window data_before = 0;
};

// What a final step from there may read, if it can settle anything. `clock` is the present window.
std::optional<Goal> FinalGoal(const Front& front, const JoinDriver::Position& from, Window clock);

JoinDriver::Position PositionOf(const pb::Seal& seal, const wire::Catalog& sealed);

// What the join of fresh windows leaves to the other drivers.
struct Leeway {
  // Later windows are about to get drafts, and are best joined from those.
  Window reach = kEndOfTime;

  bool shared() const { return reach != kEndOfTime; }
};

// Where the drivers stand.
struct JoinStanding {
  Window sealed_before = 0;
  Window drafted_before = 0;
  bool final_working = false;  // It waits for its own join alone, and the last did not fail.
  Nanos seal_pending = 0;      // How long a stored step has waited for the meta store.
  bool memory_tight = false;
};

// Decides how far provisional results should go. They are stored and read once more than final
// ones, so there are none while those come in time.
class Pacer {
 public:
  // Call it several times a second.
  void Observe(const Front& front, const JoinStanding& standing, Nanos steady);
  // Windows from `from` to the result are due. It waits briefly for hosts that have kept up so far,
  // and not at all for the rest.
  Window Due(const Front& front, Window from, Window clock) const;
  bool Wanted(const Front& front, Window clock) const;

 private:
  struct Sample {
    Nanos time = 0;
    Window slowest = 0;
    Window majority = 0;
    Window lead = 0;
    Window sealed_before = 0;
  };

  // The latest sample that is at least so old.
  const Sample* Before(Nanos age) const;
  bool Stalled() const;
  bool InRealTime() const;
  // The final driver waits for a host or for the seal, and not for its own work.
  bool HeldUp() const;
  // The final driver is behind, and is not about to catch up with the drafts.
  bool Backlogged(Window drafted_before) const;

  std::deque<Sample> samples_;
  Nanos seal_waited_ = 0;  // Since it last moved, less the time spent joining.
  Nanos held_until_ = 0;
  Nanos tight_until_ = 0;
  Nanos backlogged_until_ = 0;
};

}  // namespace stitch::results
