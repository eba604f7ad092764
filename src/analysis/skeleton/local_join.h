// Several linkers within one process, as a cluster has them. For tests and the lab.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "analysis/join/piece.h"
#include "analysis/skeleton/linker.h"
#include "analysis/skeleton/loose.h"
#include "analysis/skeleton/supply.h"

namespace stitch {

// All throws Error.
class LocalJoin {
 public:
  // `carries` are those of any earlier linkers.
  LocalJoin(size_t linkers, Window lookahead, std::span<const Bytes> carries = {});

  void AddRecords(Window window, std::span<const Bytes> host_windows);
  void AddGaps(const std::vector<join::Gap>& gaps);
  std::vector<Piece> Settle(WindowRange windows, bool everything);
  // The same, with loose requests kept apart. Also gives the linkers' states at the first window.
  std::multimap<Window, linking::Parted> SettleApart(WindowRange windows, bool everything,
                                                     const linking::Apartness& apart,
                                                     std::vector<Bytes>& states);

  std::vector<Bytes> Carries() const;
  bool idle() const;
  uint64_t rounds() const { return rounds_; }  // Of pulls.

  // Sees each push and letter, and may change it.
  std::function<Bytes(const Bytes&)> post = [](const Bytes& bytes) { return bytes; };

 private:
  using Stocks = std::map<linking::LotId, linking::Stock>;

  using Assembling = std::function<void(const linking::Task&, std::span<const linking::Parcel>)>;

  void Run(WindowRange windows, bool everything, const linking::Apartness* apart,
           const Assembling& assemble);
  std::vector<std::vector<Bytes>> Deliver(const std::vector<linking::Outbox>& outboxes) const;
  // As one linker would get them.
  const linking::Stock& Find(size_t linker, linking::LotId lot) const;

  std::deque<linking::Linker> linkers_;
  Stocks owned_;  // Of the windows that are not linked.
  std::vector<Stocks> held_;
  uint64_t rounds_ = 0;
};

}  // namespace stitch
