#include "join/partition.h"

#include <optional>

#include "base/error.h"
#include "join/assembler.h"
#include "join/matcher.h"
#include "join/puller.h"

namespace stitch {

struct Partition::State {
  size_t index;
  size_t partitions;
  Window lookahead;
  join::Matcher matcher;
  join::PieceBuilders pieces;
  std::optional<join::Puller> puller;  // During a run.
};

Partition::Partition(size_t index, size_t partitions, Window lookahead, size_t waiting_bytes)
    : state_(new State{index, partitions, lookahead, {lookahead, waiting_bytes}}) {}

Partition::~Partition() = default;

void Partition::AddRecords(Window window, Bytes share) {
  state_->matcher.AddRecords(window, std::move(share));
}

void Partition::AddResidue(Bytes share) { state_->matcher.AddResidue(std::move(share)); }

Partition::Outbox Partition::Begin(WindowRange windows, bool everything) {
  State& state = *state_;
  STITCH_CHECK(!state.puller && windows.begin < windows.end);
  const join::Run run{windows, state.lookahead, everything};
  return state.puller.emplace(state.index, state.partitions, run, state.matcher, state.pieces)
      .Begin();
}

Partition::Outbox Partition::Step(std::span<const Bytes> inbox) {
  STITCH_CHECK(state_->puller);
  return state_->puller->Step(inbox);
}

std::vector<Piece> Partition::Finish() {
  State& state = *state_;
  STITCH_CHECK(state.puller);
  join::AssembleRequests(*state.puller, state.matcher.servers(), state.pieces);
  state.matcher.Close(state.puller->run(), state.pieces);
  state.puller.reset();
  return state.pieces.Finish();
}

Bytes Partition::Residue() const {
  STITCH_CHECK(!state_->puller);
  join::Residue residue = state_->matcher.Save();
  // Every partition knows the same servers.
  if (state_->index != 0) residue.servers.clear();
  return Bytes(residue.Encode());
}

bool Partition::idle() const { return state_->matcher.idle(); }

size_t Partition::MemoryBytes() const {
  return state_->matcher.MemoryBytes() + (state_->puller ? state_->puller->MemoryBytes() : 0);
}

}  // namespace stitch
