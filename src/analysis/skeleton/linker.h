// Links all hosts' hops into requests, from their skeletons alone: docs/design/join.md.
//
//   a stream's owner   MakePushes, and a Stock of the same host window
//   a linker           Add each Arrival, and Link: a Plan of Tasks
//   any assembler      each Stock's Supply for a task's orders, and Assemble: a Piece
//
// LocalLinker does all of that within one process. Where one linker is too slow, several divide the
// connections, with the same requests, ledger and digests.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "analysis/join/matcher.h"
#include "analysis/skeleton/caution.h"
#include "analysis/skeleton/letters.h"
#include "analysis/skeleton/push.h"
#include "analysis/skeleton/sample.h"
#include "analysis/skeleton/trail_skeletons.h"

namespace stitch::linking {

class Gatherer;
class LooseNotes;
struct Apartness;

// Plans depend on all of these.
struct LinkerOptions {
  Window lookahead = kSkewWindows;
  size_t task_bytes = 2 << 20;
  Seat seat;
  std::optional<Sampling> preview;  // Its pushes must then be a preview's.
};

// After an Error it is of no use.
class Linker {
 public:
  explicit Linker(const LinkerOptions& options = {}, std::string_view residue = {});
  ~Linker();

  // In any order, and once for each lot.
  void Add(Arrival arrival);
  // For a lone linker. Links the next windows, with the result of linking them one by one. It reads
  // the pushes up to `lookahead` windows later, and a host whose push is not there counts as
  // missing. `everything` says that none follow, so nothing may stay open.
  // With `apart`, the tasks are for AssembleApart.
  Plan Link(WindowRange windows, bool everything = false, const Apartness* apart = nullptr);

  // The same for several. Each does this, and gets the others' letters of the call before:
  //   Begin, then Pull until a round in which none asks, then Lend, then Finish
  Outbox Begin(WindowRange windows, bool everything, const Apartness* apart = nullptr);
  Outbox Pull(std::span<const Bytes> letters);
  Outbox Lend(std::span<const Bytes> letters, const Lender& lend);
  // The plan may name the lots in `borrowed`. `hands` is as for AddTasks.
  Plan Finish(std::span<const Bytes> letters, Excerpts& borrowed, Caution& caution,
              size_t hands = 1);

  // These two come between runs. The residue is what is unsettled from the linked windows, and what
  // was claimed from later ones. A new linker that gets it, and the pushes of the later windows,
  // goes on as this one would.
  Bytes Save() const;
  // The hops of the linked windows that a later plan may name.
  HopsByLot Waiting() const;
  // Whether any of those is no trail.
  bool holds_hops() const;
  // It holds nothing, so windows without pushes would all be empty.
  bool idle() const { return matcher_.idle() && trails_.empty(); }
  // Those that later runs will meet.
  const join::ClockSteps& steps() const { return steps_; }
  join::Origins& origins() { return matcher_.origins(); }
  std::vector<join::SeenServer> TakeNewServers() { return matcher_.servers().TakeNews(); }

 private:
  // Calls `add(of_lot, hop, is_trail)` for each hop that waits.
  template <typename OfLot>
  std::map<LotId, OfLot> GroupWaiting(const auto& add) const;

  const LinkerOptions options_;
  Window frontier_ = INT64_MIN;  // Earlier windows are linked.
  join::Matcher matcher_;
  TrailSkeletons trails_;
  std::map<Window, Ledger> ledgers_;
  join::ClockSteps steps_;
  join::Run run_;
  std::unique_ptr<Gatherer> gatherer_;  // During a run.
  std::unique_ptr<LooseNotes> loose_;   // During a run that keeps loose requests apart.
  std::string first_state_;  // Until the first run, which is when the matcher loads its residue.
};

}  // namespace stitch::linking
