#include "cluster/results/driver/acquaintance.h"

#include "cluster/control/state.h"

namespace stitch::results {
namespace {

// By then all but the largest hosts have told it again.
constexpr Window kRetold = WindowOf(60 * kSecond);

}  // namespace

bool SealKnowsMore(const ClusterView& view, const wire::Stretch& stretch) {
  return stretch.forgetful() || std::ranges::any_of(stretch.unmet(), [&](TenureId id) {
           const pb::Tenure* tenure = FindById(view.state().roster(), id);
           return tenure != nullptr &&
                  view.seal().sealed_before() >= tenure->first_window() + kAcquainted;
         });
}

void Acquaintance::Follow(const wire::Stretch& before) {
  revision_ = before.met_revision();
  for (const TenureId tenure : before.unmet()) unmet_[tenure];
}

void Acquaintance::FollowSeal(const pb::ControlState& state, Window end) {
  revision_ = state.roster_revision();
  for (const pb::Tenure& tenure : state.roster()) {
    if (end < tenure.first_window() + kAcquainted) unmet_[tenure.id()];
  }
}

void Acquaintance::Review(const pb::ControlState& state) {
  const auto& roster = state.roster();
  std::erase_if(unmet_, [&](const auto& one) { return !FindById(roster, one.first); });
  for (auto at = roster.rbegin(); at != roster.rend() && at->id() > revision_; ++at)
    unmet_[at->id()];
  revision_ = state.roster_revision();
}

void Acquaintance::NoteRead(TenureId tenure, Window first_window, WindowRange windows) {
  const auto found = unmet_.find(tenure);
  if (found == unmet_.end() || windows.begin >= windows.end) return;
  WindowRange& read = found->second;
  read = {read.end == windows.begin ? read.begin : windows.begin, windows.end};
  if (read.end >= (read.begin <= first_window ? first_window + kAcquainted : read.begin + kRetold))
    unmet_.erase(found);
}

void Acquaintance::Describe(wire::Stretch& stretch) const {
  stretch.set_met_revision(revision_);
  for (const auto& [tenure, read] : unmet_) stretch.add_unmet(tenure);
}

}  // namespace stitch::results
