#include "cluster/control/restores.h"

namespace stitch {
namespace {

using Start = pb::ControlState::Start;
using Restores = google::protobuf::RepeatedPtrField<pb::Missing>;

// Each takes 40 bytes in every change of the state. An older seal proves nothing.
constexpr int kMostStarts = 128;
constexpr int kMostRestores = 8;
// A collector that hears a stitcher to its end misses no more seals than this.
constexpr uint64_t kSealsMissed = 4;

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

// Whether the collector heard the cluster up to that start, and has run ever since.
bool Lifts(const pb::Credentials& shown, const Start& start) {
  const pb::SignedSeal& seal = shown.seal();
  return start.kind() == Start::SUSPECTED && !start.lost_no_seal() && shown.seal_is_own() &&
         seal.version() <= start.version() && seal.time() >= start.sealed_before() &&
         seal.seal() <= start.seal() && start.seal() <= seal.seal() + kSealsMissed;
}

bool CanVouch(const pb::Member& member, const Start& start) {
  return start.kind() == Start::SUSPECTED && member.folder_since() < start.version();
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
  member.set_folder_since(state.version());
  if (state.eras().empty()) state.add_eras(0);
  state.add_eras(start.id());
}

bool VouchAsMember(NodeId node, pb::ControlState& state) {
  const pb::Member* member = FindById(state.members(), node);
  bool changed = false;
  for (Start& start : *state.mutable_starts()) {
    if (!member || !CanVouch(*member, start)) continue;
    start.set_kind(Start::PLAIN);
    changed = true;
  }
  return changed;
}

bool MayYetVouch(const pb::ControlState& state) {
  return std::ranges::any_of(state.starts(), [&](const Start& start) {
    return std::ranges::any_of(state.members(), [&](auto& one) { return CanVouch(one, start); });
  });
}

pb::SignedSeal SignSeal(const pb::ControlState& state, const pb::Seal& seal, Nanos now) {
  pb::SignedSeal given;
  given.set_start(seal.start());
  given.set_seal(seal.number());
  given.set_version(state.version());
  given.set_time(now);
  given.set_signature(SignatureOf(given, state));
  return given;
}

bool HasNews(const pb::Credentials& shown, const pb::ControlState& state) {
  const int fork = ForkOf(shown.seal(), state);
  const bool news = fork >= 0 ? state.starts(fork).kind() != Start::RESTORED
                              : std::ranges::any_of(state.starts(), [&](const Start& start) {
                                  return Lifts(shown, start);
                                });
  return news && shown.seal().signature() == SignatureOf(shown.seal(), state);
}

bool Believe(const pb::Credentials& shown, pb::ControlState& state) {
  if (!HasNews(shown, state)) return false;
  if (const int fork = ForkOf(shown.seal(), state); fork >= 0) {
    AddRestore(state.starts(fork), *state.mutable_restores());
    EndEarlierEras(*state.mutable_starts(fork), state);
    return true;
  }
  for (Start& start : *state.mutable_starts()) {
    if (Lifts(shown, start)) start.set_lost_no_seal(true);
  }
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
    if (start.kind() == Start::SUSPECTED && !start.lost_no_seal()) AddRestore(start, restores);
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
