#pragma once

#include <map>
#include <span>
#include <vector>

#include "analysis/join/partition.h"
#include "cluster/results/calls.h"
#include "cluster/results/store/block_store.h"

namespace stitch::results {

// Whole requests that an earlier join put together, as entries of any category.
using WholeRequests = std::vector<Entry>;

// Some windows of one partition's provisional result, for the next join of them.
struct Draft {
  // Throws Error unless all of it is held.
  static Draft Read(BlockStore& store, const Series& series, WindowRange windows);

  WholeRequests whole;
  std::map<Window, std::vector<Bytes>> remainders;
};

// One partition of a driver, from records to the blocks that are stored. For one thread at a time.
class PartitionRunner {
 public:
  // What other nodes sent for one round.
  using Mail = std::vector<Letter<wire::DeliverRequest>>;

  struct Output {
    // The blocks to store. They carry `sums`, the heads of all partitions together, so that any one
    // partition can list the windows.
    std::vector<Block> Blocks(const Block& sums) const;

    Block heads;
    std::vector<Entry> entries;  // Of all categories.
    std::vector<Topology::Fact> learned;
  };

  // `series` names the era and the partition.
  PartitionRunner(const Series& series, size_t partitions, WaitingLimits waiting = {});

  Partition::Outbox Begin(Mail mail, WholeRequests whole, WindowRange windows, bool everything);
  Partition::Outbox Step(Mail mail);
  // Ends the step, and drops its pieces of earlier windows than these. The rest of the work is in
  // the function that it returns, which may run beside the next step.
  std::function<Output(const Topology&)> Close(Mail mail, WindowRange windows);

  size_t MemoryBytes() const { return partition_.MemoryBytes(); }

 private:
  std::vector<Bytes> Inbox(Mail mail) const;

  Series series_;
  size_t partitions_;
  Partition partition_;
  WholeRequests whole_;  // Until their windows are settled.
};

// The sum of each window's heads, over the partitions.
Block SumHeads(std::span<const Block> blocks);
PieceHead HeadOf(const Entry& entry);

}  // namespace stitch::results
