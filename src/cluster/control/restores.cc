#include "cluster/control/restores.h"

namespace stitch {
namespace {

using Start = pb::ControlState::Start;
using Restores = google::protobuf::RepeatedPtrField<pb::Missing>;

// Each takes 40 bytes in every change of the state. An older seal proves nothing.
constexpr int kMostStarts = 128;
constexpr int kMostRestores = 8;

uint64_t SignatureOf(const pb::SignedSeal& seal, const pb::ControlState& state) {
  return KeyedHash(state.signing_key(), fmt::format("{} {} {} {} {}", state.cluster(), seal.start(),
                                                    seal.seal(), seal.version(), seal.time()));
}

// The start at which the history with that seal branched off, or -1 if it is this one.
int ForkOf(const pb::SignedSeal& seal, const pb::ControlState& state) {
  const auto& starts = state.starts();
  const auto lacks = [&](const Start& start) { return start.seal() < seal.seal(); };
  const auto own = std::ranges::find(starts, seal.start(), &Start::id);
  if (own != starts.end())
    return own + 1 != starts.end() && lacks(own[1]) ? own + 1 - starts.begin() : -1;
  // Its own start was taken away too, so only the clock can tell which came next.
  int fork = -1;
  while (fork + 1 < starts.size() && lacks(starts[fork + 1]) &&
         (fork < 0 || starts[fork].time() < seal.time() - kSecond)) {
    ++fork;
  }
  return fork;
}

bool CanVouch(const pb::Member& member, const Start& start) {
  return start.kind() == Start::SUSPECTED && member.folder_since() < start.version() &&
         std::ranges::count(start.vouchers(), member.id()) == 0;
}

void AddRestore(const Start& start, Restores& restores) {
  // If nothing was sealed since an earlier one, the two are one.
  Nanos from = start.sealed_before(), to = start.time();
  EraseIf(restores, [&](const pb::Missing& other) {
    if (other.to() <= from || other.from() >= to) return false;
    from = std::min(from, other.from());
    to = std::max(to, other.to());
    return true;
  });
  if (restores.size() == kMostRestores) restores.erase(restores.begin());
  pb::Missing& restore = *restores.Add();
  restore.set_from(from);
  restore.set_to(to);
  restore.set_reason("restore");
}

// No certificate from before that start is ever taken again.
void EndEarlierEras(Start& start, pb::ControlState& state) {
  start.set_kind(Start::RESTORED);
  start.clear_vouchers();
  auto& eras = *state.mutable_eras();
  eras.erase(eras.begin(), std::ranges::find(eras, start.id()));
  if (eras.empty()) eras.Add(start.id());
}

}  // namespace

void NoteStart(pb::Member& member, bool on_copy, const pb::Seal& seal, Nanos now,
               pb::ControlState& state) {
  auto& starts = *state.mutable_starts();
  if (starts.size() == kMostStarts) {
    if (starts[0].kind() == Start::SUSPECTED) EndEarlierEras(starts[0], state);
    starts.erase(starts.begin());
  }
  Start& start = *starts.Add();
  start.set_id(member.incarnation());
  start.set_seal(seal.number());
  start.set_version(state.version());
  start.set_sealed_before(StartOf(seal.sealed_before()));
  start.set_time(now);
  if (!on_copy) return;
  start.set_kind(Start::SUSPECTED);
  member.set_folder_since(std::max(member.folder_since(), state.version()));
  if (state.eras().empty()) state.add_eras(0);
  state.add_eras(start.id());
}

bool Settle(NodeId node, pb::ControlState& state) {
  pb::Member* member = FindById(*state.mutable_members(), node);
  if (!member || IsSettled(*member)) return false;
  member->set_folder_since(state.version());
  return true;
}

bool VouchAsMember(NodeId node, uint64_t watched_from, pb::ControlState& state) {
  const pb::Member* member = FindById(state.members(), node);
  bool changed = false;
  for (Start& start : *state.mutable_starts()) {
    if (!member || !CanVouch(*member, start)) continue;
    changed = true;
    start.add_vouchers(node);
    // It takes half of the members to go on, and two to acknowledge a batch.
    const int others = state.members_size() - start.vouchers_size();
    if (watched_from > start.version() && others >= std::max(start.vouchers_size(), 2)) continue;
    start.set_kind(Start::PLAIN);
    start.clear_vouchers();
  }
  return changed;
}

bool MayYetVouch(const pb::ControlState& state) {
  return std::ranges::any_of(state.starts(), [&](const Start& start) {
    return std::ranges::any_of(state.members(), [&](auto& one) { return CanVouch(one, start); });
  });
}

pb::SignedSeal SignSeal(const pb::ControlState& state, const pb::SealMark& seal, Nanos now) {
  pb::SignedSeal given;
  given.set_start(seal.start());
  given.set_seal(seal.number());
  given.set_version(seal.state_version());
  given.set_time(now);
  given.set_signature(SignatureOf(given, state));
  return given;
}

bool IsSigned(const pb::SignedSeal& seal, const pb::ControlState& state) {
  return seal.signature() == SignatureOf(seal, state);
}

bool HasNews(const pb::SignedSeal& seal, const pb::ControlState& state) {
  const int fork = ForkOf(seal, state);
  return fork >= 0 && state.starts(fork).kind() != Start::RESTORED && IsSigned(seal, state);
}

bool Believe(const pb::SignedSeal& seal, pb::ControlState& state) {
  if (!HasNews(seal, state)) return false;
  Start& fork = *state.mutable_starts(ForkOf(seal, state));
  AddRestore(fork, *state.mutable_restores());
  EndEarlierEras(fork, state);
  return true;
}

bool MissedRestore(const pb::Member& member, const pb::ControlState& state) {
  const auto& starts = state.starts();
  const auto own =
      std::ranges::find(starts.rbegin(), starts.rend(), member.incarnation(), &Start::id);
  return std::ranges::count(starts.rbegin(), own, Start::RESTORED, &Start::kind) > 0;
}

Restores ListRestores(const pb::ControlState& state) {
  Restores restores = state.restores();
  for (const Start& start : state.starts()) {
    if (start.kind() == Start::SUSPECTED) AddRestore(start, restores);
  }
  return restores;
}

bool ForgetRestores(Nanos before, pb::ControlState& state) {
  const int listed = state.restores_size();
  EraseIf(*state.mutable_restores(), [&](const pb::Missing& one) { return one.to() < before; });
  bool changed = state.restores_size() != listed;
  for (Start& start : *state.mutable_starts()) {
    if (start.kind() != Start::SUSPECTED || start.time() >= before) continue;
    EndEarlierEras(start, state);
    changed = true;
  }
  return changed;
}

uint64_t CurrentEra(const pb::ControlState& state) {
  return state.eras().empty() ? 0 : *state.eras().rbegin();
}

bool AdmitsEra(uint64_t era, const pb::ControlState& state) {
  if (era == CurrentEra(state)) return true;
  const auto own = std::ranges::find(state.eras(), era);
  const auto follows = [&](const Start& start) {
    return start.kind() == Start::SUSPECTED &&
           std::find(own + 1, state.eras().end(), start.id()) != state.eras().end();
  };
  return own != state.eras().end() && std::ranges::none_of(state.starts(), follows);
}

}  // namespace stitch
