// Owners, a linker and assemblers within one process. All throws Error.
#pragma once

#include <functional>

#include "analysis/join/piece.h"
#include "analysis/skeleton/linker.h"
#include "analysis/skeleton/supply.h"

namespace stitch::linking {

class LocalLinker {
 public:
  // A host window, made ready on any thread.
  struct Lot {
    Lot(LotId id, const Bytes& host_window, bool preview = false)
        : arrival(MakePush(id, host_window.view(), preview).view()), stock(host_window) {}

    Arrival arrival;
    Stock stock;
  };

  // Calls `work` once with each number below `count`, in any order or at once, and then returns.
  using ForEach = std::function<void(size_t count, const std::function<void(size_t)>& work)>;

  // `for_each` runs the tasks.
  explicit LocalLinker(ForEach for_each, const LinkerOptions& options = {})
      : for_each_(std::move(for_each)), linker_(options) {}

  void Add(Lot lot);
  // As Linker::Link, with the piece of each task.
  std::vector<Piece> Settle(WindowRange windows, bool everything);
  const join::ClockSteps& steps() const { return linker_.steps(); }

 private:
  ForEach for_each_;
  Linker linker_;
  Stocks stocks_;
};

}  // namespace stitch::linking
