#include "analysis/skeleton/local_linker.h"

#include "analysis/skeleton/assemble.h"

namespace stitch::linking {

void LocalLinker::Add(Lot lot) {
  stocks_.Add(lot.arrival.lot, std::move(lot.stock));
  linker_.Add(std::move(lot.arrival));
}

std::vector<Piece> LocalLinker::Settle(WindowRange windows, bool everything) {
  const Plan plan = linker_.Link(windows, everything);
  std::vector<Piece> pieces(plan.size());
  for_each_(plan.size(), [&](size_t task) {
    pieces[task] = Assemble(plan[task], stocks_.Supply(OrdersOf(plan[task])));
  });
  stocks_.Keep(windows.end, linker_.Waiting());
  return pieces;
}

}  // namespace stitch::linking
