// The join, as partitions by connection that exchange messages in rounds. Any count of partitions
// gives the same requests, ledger and digest, unless one meets its WaitingLimits::in_all.
//
// To settle window W, a driver does this with every partition:
//   1. Add each share of each stream's records, for the windows up to W + lookahead.
//   2. Begin, then deliver every message and call Step, until a round in which none asks.
//   3. Deliver that round's messages to Finish.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "analysis/join/piece.h"
#include "analysis/join/topology.h"
#include "analysis/join/waiting_limits.h"
#include "base/core/bytes.h"
#include "trace/event/window.h"

namespace stitch {

// Where the hops that are split together stay, until their requests take them.
struct LotName {
  uint32_t home = 0;  // Its share is by far the largest, so it had best be the splitter's own.
  uint64_t lot = 0;   // Differs between all that is split for one home and window. Best if small.
};

// Splits encoded host windows of one window, or a residue, into a share for each partition. Records
// that an earlier join has read are left out, if the remainders of all its pieces are given.
std::vector<Bytes> SplitRecords(Window window, std::span<const Bytes> host_windows, LotName origin,
                                size_t partitions, std::span<const Bytes> remainders = {});
std::vector<Bytes> SplitResidue(const Bytes& residue, LotName origin, size_t partitions);

class Partition {
 public:
  struct Outbox {
    // One for each partition. Empty bytes are no message, and this one's own is always empty.
    std::vector<Bytes> messages;
    bool asks = false;  // A partition that reads its message will have more to send.
  };

  // Puts a run's requests together, once, and needs nothing more of the partition. It gives the
  // pieces of each window that has anything, in order, but not the whole pieces of earlier joins.
  using Assembly = std::function<std::vector<Piece>(TopologyLearner* learner)>;

  // What is unsettled from the finished windows, and what was claimed from later ones. New
  // partitions that get every residue, and the records of the later windows, go on as these would.
  struct Saved {
    Bytes residue;
    // Two joins whose partitions' digests have the same sum go on alike from here, whatever each
    // has read before.
    uint64_t digest = 0;
  };

  Partition(size_t index, size_t partitions, Window lookahead, WaitingLimits waiting = {});
  ~Partition();

  // Shares may come in any order. Residues come before the first run. Damaged bytes make these or
  // later calls throw Error, after which the partition is of no use.
  void AddRecords(Window window, Bytes share);
  void AddResidue(Bytes share);

  // Settles a run of windows in one set of rounds, with the results of settling them one by one.
  // `everything` says that no records follow those added, so nothing may stay open. With `drafts`
  // the results are the same, but in pieces that a later join of the windows can take over.
  Outbox Begin(WindowRange windows, bool everything, bool drafts = false);
  Outbox Step(std::span<const Bytes> inbox);
  // If the whole pieces whose remainders were read do not hold, one of these three throws
  // Contradiction.
  Assembly Close(std::span<const Bytes> inbox);
  std::vector<Piece> Finish(std::span<const Bytes> inbox, TopologyLearner* learner = nullptr) {
    return Close(inbox)(learner);
  }

  // After Close.
  Saved Save() const;

  // No hop or record is held, so windows without records would all be empty.
  bool idle() const;
  size_t MemoryBytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stitch
