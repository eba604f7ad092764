#include "cluster/control/state.h"

#include <absl/strings/ascii.h>

#include "cluster/control/life.h"

namespace stitch {
namespace {

constexpr int kMostRemembered = 256;
constexpr int kMostFormer = 1000;

template <typename Counts>
Counts ToCounts(const google::protobuf::RepeatedField<uint64_t>& field) {
  Counts counts{};
  std::copy_n(field.begin(), std::min<size_t>(field.size(), counts.size()), counts.begin());
  return counts;
}

bool HasLosses(const pb::Tenure& ended) {
  IngestTotals totals;
  AddToTotals(ended, ended.end(), totals);
  return totals.lost != ClusterLossCounts{};
}

}  // namespace

std::string AddressOf(const pb::ControlState& state, NodeId node) {
  const pb::Member* member = FindById(state.members(), node);
  return member ? member->address() : "";
}

std::vector<std::string> AddressesOf(const pb::ControlState& state) {
  std::vector<std::string> addresses(state.members_size());
  std::ranges::transform(state.members(), addresses.begin(), &pb::Member::address);
  return addresses;
}

bool Involves(const pb::Tenure& tenure, NodeId node) {
  return Serves(tenure, node) || MustPrepare(tenure, node) ||
         std::ranges::count(tenure.missing(), node) > 0 ||
         std::ranges::any_of(tenure.holders(), [&](const auto& h) { return h.node() == node; });
}

const pb::Member* TrustedMember(const pb::ControlState& state, const pb::Tenure::Holder& holder) {
  const pb::Member* member = FindById(state.members(), holder.node());
  return member && member->live() && member->incarnation() == holder.incarnation() ? member
                                                                                   : nullptr;
}

void Dismiss(pb::ControlState& state, NodeId node, bool by_force) {
  const auto is_node = [node](NodeId id) { return id == node; };
  EraseIf(*state.mutable_members(), [&](const pb::Member& member) { return is_node(member.id()); });
  EraseIf(*state.mutable_forced_out(), is_node);
  auto& left = by_force ? *state.mutable_forced_out() : *state.mutable_drained();
  if (left.size() == kMostRemembered) left.erase(left.begin());
  left.Add(node);
  state.set_epoch(state.epoch() + 1);
}

std::string EndingName(pb::Ending ending) { return absl::AsciiStrToLower(pb::Ending_Name(ending)); }

LossCounts LostAt(const pb::Mark& mark) { return ToCounts<LossCounts>(mark.lost()); }

void AddToTotals(const pb::Tenure& tenure, const pb::Mark& mark, IngestTotals& totals) {
  totals.acknowledged += mark.events();
  const LossCounts before = LostAt(tenure.start());
  const LossCounts after = LostAt(mark);
  for (size_t i = 0; i < after.size(); ++i)
    totals.lost[i] += after[i] - std::min(before[i], after[i]);
  totals.lost[static_cast<size_t>(Loss::kUncleanEnd)] +=
      IsDeath(tenure.ending()) && !tenure.death_counted();
  totals.lost[static_cast<size_t>(Loss::kSpoolDamaged)] += tenure.damaged_events();
  totals.lost[kCopiesLost] += tenure.destroyed_events();
  const uint64_t taken_before = tenure.start().next_event() + mark.events();
  if (tenure.follows_loss() && mark.next_event() > taken_before) {
    totals.acknowledged += mark.next_event() - taken_before;
    totals.lost[kCopiesLost] += mark.next_event() - taken_before;
  }
}

void KeepInSight(pb::Tenure tenure, Nanos now, pb::ControlState& state) {
  const bool whole =
      tenure.ending() == pb::CLOSED ||
      ((tenure.ending() == pb::RETIRED || tenure.ending() == pb::SET_ASIDE) && WentOn(tenure));
  if (whole && !HasLosses(tenure)) return;
  // A successor may yet prove that a silent one's collector is gone.
  if (tenure.ending() == pb::SILENT && tenure.has_origin()) {
    tenure.mutable_origin()->clear_within();
  } else {
    const uint64_t machine = tenure.origin().machine();  // See same_host.h.
    tenure.clear_origin();
    if (machine != 0) tenure.mutable_origin()->set_machine(machine);
  }
  tenure.clear_addresses();
  tenure.clear_networks();
  tenure.clear_gaps();
  tenure.clear_strikes();
  tenure.clear_holders();
  tenure.clear_owner();
  tenure.clear_follower();
  tenure.set_left_at(now);
  auto& former = *state.mutable_former();
  if (former.size() >= kMostFormer) {
    former.erase(std::ranges::min_element(former, {}, &pb::Tenure::left_at));
  }
  InsertById(former, std::move(tenure));
}

bool IsShown(const pb::Tenure& former) {
  return !IsHidden(former) && (former.ending() != pb::RETIRED || HasLosses(former));
}

IngestTotals DepartedTotals(const pb::ControlState& state) {
  return {state.departed_events(), ToCounts<ClusterLossCounts>(state.departed_lost())};
}

}  // namespace stitch
