// Links all hosts' hops into requests in one place, from their skeletons alone: docs/join.md.
//
//   a stream's owner   MakePush, and a Stock of the same host window
//   a linker           Add each Arrival, and Link: a Plan of Tasks
//   any assembler      OrdersOf a task, each Stock's Supply, and Assemble: a Piece
//
// LocalLinker does all of that within one process.
#pragma once

#include <map>
#include <vector>

#include "analysis/join/matcher.h"
#include "analysis/skeleton/push.h"
#include "analysis/skeleton/trail_skeletons.h"

namespace stitch::linking {

// Plans depend on all of these.
struct LinkerOptions {
  Window lookahead = kSkewWindows;
  WaitingLimits waiting;
  size_t task_bytes = 2 << 20;
};

class Linker {
 public:
  // What is unsettled from the linked windows, and what was claimed from later ones. A new linker
  // that gets it, and the pushes of the later windows, goes on as this one would. So that is also
  // how windows are linked again with a late host.
  struct Saved {
    Bytes residue;
    uint64_t digest = 0;  // Two linkers with the same go on alike, whatever each has read before.
  };

  // Throws Error if the residue is damaged.
  explicit Linker(const LinkerOptions& options = {}, std::string_view residue = {});

  // In any order, and once for each lot.
  void Add(Arrival arrival);
  // Links the next windows, with the result of linking them one by one. It reads the pushes up to
  // `lookahead` windows later, and a host whose push is not there counts as missing. `everything`
  // says that none follow, so nothing may stay open. With `strangers`, hosts are missing that have
  // never said who they are, so only proof makes a root one from outside. After an Error the linker
  // is of no use.
  Plan Link(WindowRange windows, bool everything = false, bool strangers = false);

  // These two come after a Link.
  Saved Save() const;
  // The hops of the linked windows that a later plan may name.
  HopsByLot Waiting() const;
  // It holds nothing, so windows without pushes would all be empty.
  bool idle() const { return matcher_.idle() && trails_.empty(); }

 private:
  // Calls `add(of_lot, skeleton, is_trail)` for each hop that waits.
  template <typename OfLot>
  std::map<LotId, OfLot> GroupWaiting(const auto& add) const;

  const LinkerOptions options_;
  Window frontier_ = INT64_MIN;  // Earlier windows are linked.
  join::Matcher matcher_;
  TrailSkeletons trails_;
  std::map<Window, Ledger> ledgers_;
};

}  // namespace stitch::linking
