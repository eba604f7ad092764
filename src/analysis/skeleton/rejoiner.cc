#include "analysis/skeleton/rejoiner.h"

#include "analysis/join/seam.h"
#include "analysis/skeleton/assemble.h"
#include "analysis/skeleton/carry.h"
#include "analysis/skeleton/loose.h"
#include "base/core/give_way.h"

namespace stitch::linking {

Rejoiner Rejoiner::FromLinkers(Window first, std::span<const Bytes> states) {
  std::vector<Bytes> carries;
  for (const Bytes& state : states) carries.push_back(Carry{state}.Encode());
  return {first, carries, true};
}

Rejoiner Rejoiner::FromSaved(Window first, const Bytes& saved) {
  return {first, {&saved, 1}, false};
}

Rejoiner::Rejoiner(Window first, std::span<const Bytes> carries, bool from_linkers)
    : first_(first), from_linkers_(from_linkers) {
  const Carry carry = from_linkers ? Carry::Divide(carries, {}) : Carry::Decode(carries[0]);
  join::Residue residue = join::Residue::Decode(carry.residue.view());
  // Some of those hosts have delivered since.
  residue.gaps.clear();
  linker_ = std::make_unique<Linker>(LinkerOptions(), residue.Encode());
  for (const auto& [lot, hops] : carry.hops) stocks_.Add(lot, Stock::OfExcerpt(hops));
}

LotId Rejoiner::Add(Window window, const Bytes& host_window) {
  const LotId lot = NextLot(window);
  linker_->Add(Arrival(MakePush(lot, host_window.view()).view()));
  stocks_.Add(lot, Stock(host_window));
  return lot;
}

void Rejoiner::AddLate(Window window, const Bytes& host_window) { Add(window, host_window); }

void Rejoiner::AddLoose(Window window, const Bytes& records, bool hops) {
  for (WireReader in(records.view()); !in.done();) {
    const LooseRecord record = LooseRecord::Decode(in);
    // Earlier trails come again with each state that a linker saves.
    if (record.window < window && !(from_linkers_ && window == first_)) continue;
    if (record.type == LooseRecord::kShare) {
      linker_->Add(Arrival(MakePush(record.window, record.bytes).view()));
      continue;
    }
    const bool trails = record.type == LooseRecord::kTrails;
    if (!trails && !hops) continue;
    counted_.insert(Add(record.window, Bytes(trails ? join::RecordsOf({}, record.bytes)
                                                    : join::RecordsOf(record.bytes))));
  }
}

std::vector<Piece> Rejoiner::Settle(Window end, bool everything) {
  std::vector<Piece> pieces;
  for (Task& task : linker_->Link({first_, end}, everything)) {
    GiveWay();
    bool has_open_hops = false;
    for (Order& order : task.orders) {
      if (counted_.contains(order.lot)) order.open.clear();
      has_open_hops |= !order.open.empty();
    }
    if (has_open_hops || task.requests > 0 || task.ledger != Ledger())
      pieces.push_back(Assemble(task, stocks_.Supply(task.orders)));
  }
  return pieces;
}

Bytes Rejoiner::Save() const {
  Carry carry{linker_->Save()};
  for (const auto& [lot, ids] : linker_->Waiting()) {
    const Order order = OrderOfExcerpt(lot, ids);
    carry.hops[lot] = stocks_.Supply({&order, 1})[0].of_requests;
  }
  return carry.Encode();
}

}  // namespace stitch::linking
