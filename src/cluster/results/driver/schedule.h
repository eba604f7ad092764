// When windows may be joined, from how far the hosts have come.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "cluster/control/view.h"
#include "cluster/results/results.pb.h"

namespace stitch::results {

// How far records can be read for a step.
struct Goal {
  Window reach = 0;
  bool everything = false;  // None follow.
  bool yields = false;      // Fresh windows are being joined too, and must not wait long.
  bool live = false;        // Fresh answers wait for it, or for a step beside it.
  bool unsound = false;     // Earlier windows may change, so these may need another join.
  bool patient = false;     // Its nodes get as long as if their heaps had overflowed.
  Nanos step_time = 0;      // What fresh steps have lately taken.
};

// Where a linker stands.
struct Position {
  Window next = 0;
  // Records before this window have been read, from the tenures up to this revision.
  Window read_before = 0;
  uint64_t roster_revision = 0;
  bool drained = false;  // Nothing is open.
};

// The roster's progress at one moment.
struct Front {
  static Front Of(const ClusterView& view);

  std::vector<Window> passed;  // Sorted: the `complete_before` of each open stream.
  Window lead = 0;             // The furthest that any stream's batches have come.
  Window data_before = 0;
};

// What a final step from there may read, if it can settle anything. `clock` is the present window.
std::optional<Goal> FinalGoal(const Front& front, const Position& from, Window clock);

Position PositionOf(const pb::Seal& seal, const wire::Catalog& sealed);

// Decides when the newest windows are joined without the hosts that are late.
class Pacer {
 public:
  // Call it several times a second. The join has read the records before `read_before`.
  void Observe(const Front& front, Window read_before, bool memory_tight, Nanos steady);
  // How long the latest step of fresh windows took. Late hosts get the less time for that.
  void NoteStep(Nanos took) { step_time_ += (took - step_time_) / 4; }
  // Some host that was left out has sent more.
  void NoteLateRecords(Nanos steady) { late_records_at_ = steady; }
  // The join has skipped ahead. That takes time too, so for a while it must be further behind.
  void NoteSkip();
  // The next step from there. It waits briefly for hosts that have kept up so far, and not at all
  // for the rest. A replay waits for all, unless it stalls.
  std::optional<Goal> Next(const Front& front, const Position& from, Window clock) const;
  // Whether live windows from `next` on have been due for so long that newer ones should go first.
  // That goes by most hosts, or by any for a join that is `stranded` and so can never catch up.
  bool FarBehind(const Front& front, Window next, Window clock, bool stranded = false) const;
  bool Live(const Front& front, Window clock) const;

 private:
  struct Sample {
    Nanos time = 0;
    Window slowest = 0;
    Window nearly_all = 0;  // Of those that have kept up.
    Window majority = 0;
    Window lead = 0;
    Window read_before = 0;
  };

  // The latest sample that is at least so old.
  const Sample* Before(Nanos age) const;
  bool Stalled() const;
  bool InRealTime() const;

  std::deque<Sample> samples_;
  Nanos tight_until_ = 0;
  Nanos step_time_ = 0;
  std::optional<Nanos> late_records_at_;
  int skips_ = 0;
  Nanos skips_fall_at_ = 0;
};

}  // namespace stitch::results
