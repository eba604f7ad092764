// Owners, a linker and assemblers within one process. All throws Error.
#pragma once

#include "analysis/join/local_join.h"
#include "analysis/skeleton/linker.h"
#include "analysis/skeleton/supply.h"

namespace stitch::linking {

class LocalLinker {
 public:
  // A host window, made ready on any thread.
  struct Lot {
    Lot(LotId id, const Bytes& host_window)
        : arrival(MakePush(id, host_window.view()).view()), stock(host_window) {}

    Arrival arrival;
    Stock stock;
  };

  // `for_each` runs the tasks.
  explicit LocalLinker(LocalJoin::ForEach for_each = LocalJoin::InOrder,
                       const LinkerOptions& options = {})
      : for_each_(std::move(for_each)), linker_(options) {}

  void Add(Lot lot);
  // As Linker::Link, with the piece of each task.
  std::vector<Piece> Settle(WindowRange windows, bool everything);

 private:
  LocalJoin::ForEach for_each_;
  Linker linker_;
  Stocks stocks_;
};

}  // namespace stitch::linking
