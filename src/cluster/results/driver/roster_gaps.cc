#include "cluster/results/driver/roster_gaps.h"

#include "analysis/graph/machine.h"
#include "analysis/join/roll.h"

namespace stitch::results {

join::Gap RosterGaps::Of(const pb::Tenure& tenure, WindowRange windows) {
  join::Gap gap{.stream = tenure.stream(),
                .windows = windows,
                .watched_from = tenure.first_window(),
                .told = !tenure.addresses().empty(),
                .networks = {tenure.networks().begin(), tenure.networks().end()}};
  if (kernels_.empty()) {
    for (const pb::Tenure& one : state_.roster()) {
      kernels_[one.origin().boot()].push_back(&one);
      for (const Guise address : one.addresses()) {
        auto& boot = boots_.try_emplace(address, one.origin().boot()).first->second;
        if (boot != one.origin().boot()) boot.reset();
      }
    }
  }
  // One that several machines have, as their bridges for containers do, is a sign of none of them.
  std::ranges::copy_if(tenure.addresses(), std::back_inserter(gap.addresses),
                       [&](Guise address) { return boots_[address].has_value(); });
  if (tenure.origin().boot() == 0) return gap;
  for (const pb::Tenure* other : kernels_[tenure.origin().boot()]) {
    if (other->stream() != tenure.stream()) gap.machines.push_back(MachineOf(other->host()));
  }
  return gap;
}

std::vector<join::Gap> RosterGaps::In(WindowRange read) {
  std::vector<join::Gap> gaps;
  for (const pb::Tenure& tenure : state_.roster()) {
    for (const pb::Gap& gap : tenure.gaps()) {
      const Window end = std::min({gap.end(), gap.begin() + join::kRememberedWindows, read.end});
      // A tenure's first gap is of windows that were joined before it was known.
      if (gap.opened_in() == tenure.id() || end <= std::max(gap.begin(), read.begin)) continue;
      gaps.push_back(Of(tenure, {gap.begin(), end}));
      if (gap.given_up_in() != 0) gaps.back().given_up_from = gap.given_up_from();
    }
  }
  return gaps;
}

}  // namespace stitch::results
