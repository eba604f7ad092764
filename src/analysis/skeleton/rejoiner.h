// Joins loose requests with the records that absent hosts have delivered since, by the same linker
// and assembler as the exact lane. Its pieces take the place of the loose ones, so each window then
// has what it would have had if those hosts had not been absent. All throws Error.
#pragma once

#include <set>
#include <span>

#include "analysis/join/piece.h"
#include "analysis/skeleton/linker.h"
#include "analysis/skeleton/supply.h"

namespace stitch::linking {

class Rejoiner {
 public:
  // Begins at `first`, from the states that the exact lane's linkers saved there.
  static Rejoiner FromLinkers(Window first, std::span<const Bytes> states);
  // Goes on from what Save gave for the windows before `first`.
  static Rejoiner FromSaved(Window first, const Bytes& saved);

  // These two take the windows that are to be settled, and the one after them, in any order.
  // Without `hops`, the window's loose requests stay as they are, and only tell of their hosts.
  void AddLoose(Window window, const Bytes& records, bool hops = true);
  void AddLate(Window window, const Bytes& host_window);
  // The hosts that are still absent.
  void AddGaps(std::vector<join::Gap> gaps) { linker_->origins().AddGaps(std::move(gaps)); }
  const join::ClockSteps& steps() const { return linker_->steps(); }

  // Once, for the windows from `first` up to `end`. `everything` is as for Linker::Link.
  std::vector<Piece> Settle(Window end, bool everything);
  // Whether some hop waits for a request of a later window.
  bool holds_hops() const { return linker_->holds_hops(); }
  Bytes Save() const;

 private:
  Rejoiner(Window first, std::span<const Bytes> carries, bool from_linkers);
  // Names a lot. Those that wait in a saved state are of earlier windows, or trails.
  LotId NextLot(Window window) { return {window, Mix(first_, ++lots_)}; }
  LotId Add(Window window, const Bytes& host_window);

  Window first_;
  bool from_linkers_;
  std::unique_ptr<Linker> linker_;
  Stocks stocks_;
  uint64_t lots_ = 0;
  std::set<LotId> counted_;  // The firm pieces have counted the open hops of these.
};

}  // namespace stitch::linking
