#include "cluster/control/stragglers.h"

namespace stitch {
namespace {

// The others must be able to take the work.
constexpr int kMembersForEachStarved = 4;

std::tuple<bool, bool, NodeId> PlaceInLine(const pb::Member* member) {
  return {!member->live(), member->starved(), member->id()};
}

}  // namespace

std::vector<const pb::Member*> InLine(const pb::ControlState& state) {
  std::vector<const pb::Member*> line(state.members().pointer_begin(),
                                      state.members().pointer_end());
  std::ranges::sort(line, {}, PlaceInLine);
  return line;
}

const pb::Member* Coordinator(const pb::ControlState& state) {
  const pb::Member* first = nullptr;
  for (const pb::Member& member : state.members()) {
    if (!member.live() || member.draining()) continue;
    if (!first || PlaceInLine(&member) < PlaceInLine(first)) first = &member;
  }
  return first;
}

bool MarkStarved(pb::ControlState& state, const std::function<const pb::Beat&(NodeId)>& beat_of) {
  auto places = std::max(1, state.members_size() / kMembersForEachStarved) -
                std::ranges::count_if(state.members(), [](const pb::Member& member) {
                  return member.live() && member.starved();
                });
  bool changed = false;
  for (pb::Member& member : *state.mutable_members()) {
    const pb::Beat& beat = beat_of(member.id());
    const bool starved = beat.effort().starved();
    if (!member.live() || beat.number() == 0 || starved == member.starved()) continue;
    if (starved && places-- <= 0) continue;
    member.set_starved(starved);
    changed = true;
  }
  // Another member may coordinate now.
  state.set_epoch(state.epoch() + changed);
  return changed;
}

}  // namespace stitch
