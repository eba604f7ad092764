#pragma once

#include <span>
#include <vector>

#include "join/partition.h"
#include "results/block.h"
#include "results/calls.h"

namespace stitch::results {

// One partition of a chain, from records to the blocks that are stored. For one thread at a time.
class Seat {
 public:
  // What other nodes sent for one round.
  using Mail = std::vector<Letter<wire::DeliverRequest>>;

  // `series` names the era and the partition.
  Seat(const Series& series, size_t partitions);

  Partition::Outbox Begin(Mail mail, WindowRange windows, bool everything);
  Partition::Outbox Step(Mail mail);
  // Ends the step, keeps its pieces of `windows`, and returns their heads.
  Block Finish(WindowRange windows);
  // The step's blocks, one for each shelf. They carry `heads`, the sums over all partitions, so
  // that any one partition can list the windows.
  std::vector<Block> TakeBlocks(const Block& heads);

  size_t MemoryBytes() const { return partition_.MemoryBytes(); }

 private:
  Series series_;
  size_t partitions_;
  Partition partition_;
  std::vector<Piece> pieces_;
};

void CompressParts(Letter<wire::DeliverRequest>& letter);

// The sum of each window's heads, from the blocks that Seat::Finish returned.
Block SumHeads(std::span<const Block> blocks);
PieceHead HeadOf(const Entry& entry);

}  // namespace stitch::results
