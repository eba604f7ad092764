// How hard each node works for the streams that it has, so that slow nodes can be given fewer.
#pragma once

#include <cmath>
#include <map>
#include <span>

#include "cluster/control/beat.pb.h"
#include "cluster/control/view.h"

namespace stitch {

// The part of a node's CPU time that does not follow the streams that it owns.
inline constexpr double kSharedWork = 0.4;

// For how much longer than others a member may be silent. One that is starved of CPU, or whose heap
// has overflowed, stands still for seconds at a time. To move its work would make it and the others
// start that again, and stand still for longer.
Nanos SilenceAllowedFor(const pb::Beat& beat);
inline constexpr Nanos kMostSilenceAllowed = 8 * kSecond;
// Whether most of these nodes stand still for lack of CPU. If they `were`, that holds while they
// stay full.
bool MostAreStarved(std::span<const pb::Effort* const> efforts, bool were);

// Smooths one node's CPU use and its work alike, so that their ratio holds while streams move.
class EffortMeter {
 public:
  // `members` are those that are up. A heap that `overflows` makes jobs wait for the disk.
  void Observe(Nanos steady, const Loop::Usage& usage, bool overflows = false,
               std::span<const pb::Effort* const> members = {});
  const pb::Effort& effort() const { return effort_; }

 private:
  void Judge(double elapsed, bool overflows, std::span<const pb::Effort* const> members);

  pb::Effort effort_;
  double cores_ = 0;  // Of which the averages are shares.
  // It has been seen to get no more, whatever the kernel tells. Only more work shows otherwise.
  double ceiling_ = INFINITY;
  double got_ = 0;         // The most since its jobs began to wait.
  double starved_at_ = 0;  // So many cores.
  // For how long its cores have been far from those, and it has lacked CPU, starved, or neither.
  double changed_for_ = 0;
  double short_for_ = 0;
  double starved_for_ = 0;
  double easy_for_ = 0;
  Nanos observed_at_ = 0;
  Loop::Usage usage_;
  double linking_ = 0;
  double recent_jobs_ = 0;
  double recent_wait_ = 0;
};

// It is still busy reading its disk and catching up.
bool HasJustStarted(const pb::Effort& effort);

// If so, evening the nodes out is worth more moves.
bool AnyIsBusy(const std::map<NodeId, pb::Effort>& efforts);

// If so, it is worth few.
bool MostAreIdle(const std::map<NodeId, pb::Effort>& efforts);

// The share of its cores that each node would need for an even part of the work, over the average
// node's. It follows from what slicing a byte costs there, and from the node's part in the join,
// so a backlog does not change it. It is 1 for all in a cluster that is nearly idle.
std::map<NodeId, double> SlownessOf(const std::map<NodeId, pb::Effort>& efforts);

}  // namespace stitch
