#include "cluster/control/restores.h"

namespace stitch {
namespace {

constexpr int kMostRestores = 8;

}  // namespace

void NoteRestore(Nanos from, Nanos to, pb::ControlState& state) {
  auto& restores = *state.mutable_restores();
  if (!restores.empty() && from < restores.rbegin()->to()) return;  // It is the same one.
  if (restores.size() == kMostRestores) restores.erase(restores.begin());
  pb::Missing& restore = *restores.Add();
  restore.set_from(from);
  restore.set_to(to);
  restore.set_reason("restore");
}

void NoteCopiedFolder(const pb::Member& member, Window sealed_before, Nanos now,
                      pb::ControlState& state) {
  if (!Disproves(member.id(), state)) {
    pb::ControlState::Doubt& doubt = *state.mutable_doubt() = {};
    for (const pb::Member& any : state.members()) doubt.add_unheard(any.id());
    *doubt.mutable_restores() = state.restores();
    doubt.mutable_eras()->Swap(state.mutable_eras());
    if (doubt.eras().empty()) doubt.add_eras(0);
    state.add_eras(member.incarnation());
    // If nothing was sealed since an earlier restore, this one covers it.
    EraseIf(*state.mutable_restores(),
            [&](const pb::Missing& restore) { return restore.to() > StartOf(sealed_before); });
    NoteRestore(StartOf(sealed_before), now, state);
  }
  auto& unheard = *state.mutable_doubt()->mutable_unheard();
  EraseIf(unheard, [&](NodeId node) { return node == member.id(); });
  if (2 * unheard.size() < state.members_size()) state.clear_doubt();
}

bool Disproves(NodeId node, const pb::ControlState& state) {
  return std::ranges::count(state.doubt().unheard(), node) > 0;
}

// Hosts may have enrolled meanwhile, so the new era stays good too.
void RetractRestore(pb::ControlState& state) {
  *state.mutable_restores() = state.doubt().restores();
  state.mutable_eras()->MergeFrom(state.doubt().eras());
  state.clear_doubt();
}

uint64_t CurrentEra(const pb::ControlState& state) {
  return state.eras().empty() ? 0 : *state.eras().rbegin();
}

bool AdmitsEra(uint64_t era, const pb::ControlState& state) {
  return era == CurrentEra(state) || std::ranges::count(state.eras(), era) > 0;
}

}  // namespace stitch
