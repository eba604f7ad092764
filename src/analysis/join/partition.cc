#include "analysis/join/partition.h"

#include <optional>

#include "analysis/join/assembler.h"
#include "analysis/join/lot_store.h"
#include "analysis/join/matcher.h"
#include "analysis/join/puller.h"
#include "base/core/error.h"

namespace stitch {

struct Partition::State {
  // Leaves the share's cargo in the store of lots and its trails with the others, and returns the
  // rest.
  Bytes Unload(Window window, const Bytes& bytes);

  size_t index;
  size_t partitions;
  Window lookahead;
  join::Matcher matcher;
  join::LotStore lots;
  join::Trails trails;
  join::PieceBuilders pieces;
  std::optional<join::Puller> puller;  // During a run.
};

Partition::Partition(size_t index, size_t partitions, Window lookahead, WaitingLimits waiting)
    : state_(new State{index, partitions, lookahead, {lookahead, waiting}}) {}

Partition::~Partition() = default;

Bytes Partition::State::Unload(Window window, const Bytes& bytes) {
  const join::Share share = join::Share::Decode(bytes.view());
  if (share.origin.home >= partitions) throw Error("a share is from a partition that is not there");
  if (!share.trails.empty()) trails.Add(window, Bytes(std::string(share.trails)));
  if (!share.cargo.empty()) lots.Add(window, share.origin.lot, bytes.Share(share.cargo));
  return bytes.Share(bytes.view().substr(0, bytes.size() - share.cargo.size()));
}

void Partition::AddRecords(Window window, Bytes share) {
  if (!share.empty()) state_->matcher.AddRecords(window, {state_->Unload(window, share)});
}

void Partition::AddResidue(Bytes share) {
  const join::Residue residue = join::Residue::Decode(share.view());
  for (const auto& [bytes, window] : residue.shares) {
    if (bytes.empty()) continue;
    state_->matcher.AddWaiting(window, {state_->Unload(window, share.Share(bytes))});
  }
  state_->matcher.AddResidue(residue);
}

Partition::Outbox Partition::Begin(WindowRange windows, bool everything, bool drafts) {
  State& state = *state_;
  STITCH_CHECK(!state.puller && windows.begin < windows.end);
  const join::Run run{windows, state.lookahead, everything, drafts && !everything};
  return state.puller
      .emplace(state.index, state.partitions, run, state.matcher, state.lots, state.trails,
               state.pieces)
      .Begin();
}

Partition::Outbox Partition::Step(std::span<const Bytes> inbox) {
  STITCH_CHECK(state_->puller);
  return state_->puller->Step(inbox);
}

Partition::Assembly Partition::Close(std::span<const Bytes> inbox) {
  State& state = *state_;
  STITCH_CHECK(state.puller);
  const join::Run run = state.puller->run();
  auto parcels = state.puller->Finish(inbox);
  auto notes = state.puller->TakeNotes();
  state.puller.reset();
  auto suspects = state.matcher.origins().TakeSuspects(run);
  state.matcher.CheckUntraced(run, suspects);
  // Every partition knows the same servers.
  if (run.drafts) state.matcher.Leave(run, state.index == 0, state.pieces);
  // These come first, so that the requests are put together in the memory that they free.
  state.matcher.Close(run);
  state.lots.Close(run, state.pieces);
  state.trails.Close(run, state.pieces);
  auto pieces = std::make_shared<join::PieceBuilders>(std::exchange(state.pieces, {}));
  Assembly assembly = [run, parcels = std::move(parcels), notes = std::move(notes),
                       servers = state.matcher.servers(), suspects = std::move(suspects),
                       pieces = std::move(pieces)](TopologyLearner* learner) mutable {
    for (auto& [window, some] : parcels) {
      join::AssembleRequests(std::move(some), notes[window], run, servers, suspects[window],
                             learner, *pieces);
    }
    return pieces->Finish();
  };
  state.matcher.servers().Forget(run.windows.end);
  return assembly;
}

Partition::Saved Partition::Save() const {
  STITCH_CHECK(!state_->puller);
  join::Residue residue = state_->matcher.Save(state_->index == 0);
  state_->lots.Save(residue);
  state_->trails.Save(residue);
  return {Bytes(residue.Encode()),
          residue.Digest() + state_->lots.Digest() + state_->trails.Digest()};
}

bool Partition::idle() const {
  return state_->matcher.idle() && state_->lots.idle() && state_->trails.idle();
}

size_t Partition::MemoryBytes() const {
  return state_->matcher.MemoryBytes() + state_->lots.MemoryBytes() + state_->trails.MemoryBytes() +
         (state_->puller ? state_->puller->MemoryBytes() : 0);
}

}  // namespace stitch
