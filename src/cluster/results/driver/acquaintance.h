// Which tenures an era's roll may lack. A stream tells who its host is in its first windows, and
// then only now and then. So a join that went on without those does not know whose calls it misses.
#pragma once

#include <map>

#include "cluster/control/view.h"
#include "cluster/results/results.pb.h"

namespace stitch::results {

// Who a host is shows in so many windows.
inline constexpr Window kAcquainted = 2;

// Whether the roll of the seal has hosts that the stretch's may lack.
bool SealKnowsMore(const ClusterView& view, const wire::Stretch& stretch);

class Acquaintance {
 public:
  // The era goes on from that stretch, or from a seal that ends at `end`.
  void Follow(const wire::Stretch& before);
  void FollowSeal(const pb::ControlState& state, Window end);
  // Before each step.
  void Review(const pb::ControlState& state);
  void NoteRead(TenureId tenure, Window first_window, WindowRange windows);

  bool Lacks(TenureId tenure) const { return unmet_.contains(tenure); }
  void Describe(wire::Stretch& stretch) const;

 private:
  uint64_t revision_ = 0;
  std::map<TenureId, WindowRange> unmet_;  // With the latest windows that were read in a row.
};

}  // namespace stitch::results
