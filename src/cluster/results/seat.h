#pragma once

#include <span>
#include <vector>

#include "analysis/join/partition.h"
#include "cluster/results/block.h"
#include "cluster/results/calls.h"

namespace stitch::results {

// One partition of a chain, from records to the blocks that are stored. For one thread at a time.
class Seat {
 public:
  // What other nodes sent for one round.
  using Mail = std::vector<Letter<wire::DeliverRequest>>;

  struct Output {
    // The blocks to store. They carry `sums`, the heads of all partitions together, so that any one
    // partition can list the windows.
    std::vector<Block> Blocks(const Block& sums) const;

    Block heads;
    std::vector<Piece> pieces;
    Bytes residue;
  };

  // `series` names the era and the partition.
  Seat(const Series& series, size_t partitions, WaitingLimits waiting = {});

  Partition::Outbox Begin(Mail mail, WindowRange windows, bool everything);
  Partition::Outbox Step(Mail mail);
  // Ends the step, and drops its pieces of earlier windows than these.
  Output Finish(Mail mail, WindowRange windows);

  size_t MemoryBytes() const { return partition_.MemoryBytes(); }

 private:
  std::vector<Bytes> Inbox(Mail mail) const;

  Series series_;
  size_t partitions_;
  Partition partition_;
};

// The sum of each window's heads, over the partitions.
Block SumHeads(std::span<const Block> blocks);
PieceHead HeadOf(const Entry& entry);

}  // namespace stitch::results
