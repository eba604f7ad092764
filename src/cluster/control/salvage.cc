#include "cluster/control/salvage.h"

namespace stitch {
namespace {

// A stream that is acknowledged so close to the clock has gone on from its present copies.
constexpr Nanos kFlowing = kSecond;

bool Recall(const pb::ControlState& state, pb::Tenure& tenure) {
  const auto back = std::ranges::find_if(tenure.missing(), [&](NodeId node) {
    const pb::Member* member = FindById(state.members(), node);
    return member && member->live();
  });
  if (back == tenure.missing().end()) return false;
  // With none of them trusted, the owner takes all that any has.
  tenure.add_holders()->set_node(*back);
  for (pb::Tenure::Holder& holder : *tenure.mutable_holders()) holder.clear_incarnation();
  tenure.mutable_missing()->erase(back);
  tenure.set_regaining(true);
  tenure.set_epoch(tenure.epoch() + 1);
  return true;
}

// It was ended where the copies that were left did. Returns false if `report` is out of date.
bool MoveEnd(const pb::Report& report, pb::Tenure& tenure, pb::ControlState& state) {
  const pb::Mark& found = report.acknowledged();
  pb::Tenure* next = SuccessorOf(*state.mutable_roster(), tenure);
  if (report.ending() != pb::COPIES_LOST ||
      (next && found.next_sequence() > next->start().next_sequence())) {
    return false;
  }
  if (found.next_sequence() <= tenure.end().next_sequence()) return true;
  // The next tenure counts the collector's own losses from the old end on.
  const pb::Mark old = std::exchange(*tenure.mutable_end(), found);
  *tenure.mutable_end()->mutable_lost() = old.lost();
  *tenure.mutable_end()->mutable_lost_in_batches() = old.lost_in_batches();
  if (next) {
    next->mutable_start()->set_next_event(std::max(next->start().next_event(), found.next_event()));
  }
  // An open that is under way has read the old end.
  state.set_roster_revision(state.roster_revision() + 1);
  return true;
}

bool LacksNothing(const pb::Report& report, const pb::Tenure& tenure, Nanos now) {
  if (tenure.ending() == pb::COPIES_LOST || report.ending() == pb::COPIES_LOST) return false;
  if (tenure.ending() == pb::NOT_ENDED) return now - report.acknowledged().progress() < kFlowing;
  return report.acknowledged().next_sequence() >= tenure.end().next_sequence();
}

}  // namespace

void NoteMissingHolders(const pb::ControlState& state, pb::Tenure& tenure) {
  const auto trusted = [&](const auto& holder) { return TrustedMember(state, holder) != nullptr; };
  if (tenure.destroyed_events() > 0 || std::ranges::any_of(tenure.holders(), trusted)) return;
  // Once the slicer may have been ended, it stays so.
  if (tenure.ending() == pb::COPIES_LOST && !AwaitsDisk(tenure)) return;
  for (const pb::Tenure::Holder& holder : tenure.holders()) {
    if (!FindById(state.members(), holder.node())) tenure.add_missing(holder.node());
  }
}

bool Salvage(const Control& control, const Peers& peers, pb::ControlState& state) {
  const auto holds_up_the_seal = [&](const pb::Tenure& tenure) {
    return tenure.ending() == pb::NOT_ENDED &&
           control.Lead(peers.reports().ProgressOf(tenure).complete_before) < kAwaitedWindows;
  };
  const bool held_up = std::ranges::any_of(state.roster(), holds_up_the_seal);
  bool changed = false;
  for (pb::Tenure& tenure : *state.mutable_roster()) {
    if (tenure.missing().empty() && !tenure.regaining()) continue;
    changed |= Recall(state, tenure);
    const pb::Report& report = peers.reports().Of(tenure.id());
    const bool current = report.active() && report.epoch() == tenure.epoch();
    if (tenure.regaining()) {
      if (!current || (tenure.ending() == pb::COPIES_LOST && !MoveEnd(report, tenure, state)))
        continue;
      tenure.set_regaining(false);
      changed = true;
    } else if ((AwaitsDisk(tenure) && !held_up) ||
               (current && LacksNothing(report, tenure, peers.Now()))) {
      tenure.clear_missing();
      changed = true;
    }
  }
  return changed;
}

}  // namespace stitch
