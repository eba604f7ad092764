// When windows may be joined, from how far the hosts have come.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "cluster/control/view.h"
#include "cluster/results/chain.h"

namespace stitch::results {

// The roster's progress at one moment.
struct Front {
  static Front Of(const ClusterView& view);

  std::vector<Window> passed;  // Sorted: the `complete_before` of each open stream.
  Window lead = 0;             // The furthest that any stream's batches have come.
  Window data_before = 0;
};

// What a final step from there may read, if it can settle anything. `clock` is the present window.
std::optional<Goal> FinalGoal(const Front& front, const Chain::Position& from, Window clock);

Chain::Position PositionOf(const pb::Seal& seal, const wire::Catalog& sealed);

// A live preview that is further behind than this skips ahead, and leaves the gap to the final
// chain.
inline constexpr Window kMostBehind = WindowOf(30 * kSecond);

// Where the two chains stand.
struct Chains {
  Window sealed_before = 0;
  Window previewed_before = 0;
  bool final_working = false;  // It waits for its own join alone, and the last did not fail.
  Nanos final_step = 0;        // How long its last join took.
  Nanos seal_pending = 0;      // How long a stored step has waited for the meta store.
};

// Decides how far provisional results should go. They cost a second join, so there are none while
// final ones come in time.
class Pacer {
 public:
  // Call it several times a second.
  void Observe(const Front& front, const Chains& chains, Nanos steady);
  // Windows from `from` to the result are due. It waits briefly for hosts that have kept up so far,
  // and not at all for the rest.
  Window Due(const Front& front, Window from, Window clock) const;
  // When steps keep taking longer than their windows last, the cluster cannot run both chains. For
  // a while this one is then due only if the final one is held up.
  void NoteStep(Window windows, Nanos duration);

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
  // The final chain waits for a host or for the seal, and not for its own work.
  // A second join would slow the first by about `cost`, so a host must be later than that.
  bool HeldUp(Nanos cost) const;
  // The final chain is behind, and a preview would not merely repeat its next step.
  bool Backlogged(Window previewed_before, Nanos cost) const;

  std::deque<Sample> samples_;
  Nanos seal_waited_ = 0;  // Since it last moved, less the time spent joining.
  int slow_steps_ = 0;
  Nanos yield_until_ = 0;
  Nanos wanted_until_ = 0;
};

}  // namespace stitch::results
