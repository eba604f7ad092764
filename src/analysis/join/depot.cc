#include "analysis/join/depot.h"

#include <algorithm>

#include "analysis/graph/fields.h"
#include "analysis/join/forest.h"
#include "base/core/error.h"

namespace stitch::join {
namespace {

constexpr size_t kHopsAhead = 6;

[[noreturn]] void NotHere() { throw Error("a join partition was asked for a hop that it lacks"); }

}  // namespace

void Depot::Stock::Load(Bytes bytes) {
  bundles = std::move(bytes);
  reader = {};
  slots = std::vector<Slot>();
  slots.reserve(bundles.size() / kTypicalHopBytes);
  LotTag tag;
  reader.Read(bundles.view(), [&](PackedHop hop, uint64_t next) {
    tag.ReadNext(next);
    slots.emplace_back() = {hop, tag.id, tag.open};
  });
}

Depot::Slot& Depot::Stock::Find(uint32_t id) {
  const bool whole = !slots.empty() && slots.back().id == slots.size();
  if (whole && id - 1 < slots.size()) return slots[id - 1];
  const auto found = std::ranges::lower_bound(slots, id, {}, &Slot::id);
  if (found == slots.end() || found->id != id) NotHere();
  return *found;
}

void Depot::Add(Window window, uint64_t lot, Bytes cargo) {
  const auto [at, added] = stocks_.try_emplace({window, lot});
  if (!added) throw Error("a join partition was given a lot twice");
  WireReader in(cargo.view());
  at->second.ledger = DecodeLedger(in);
  at->second.Load(cargo.Share(in.rest()));
  at->second.orders.reserve(at->second.slots.size());
}

Depot::Stock& Depot::StockOf(const Fetch& fetch) {
  const std::pair name(fetch.context.hop_window, fetch.context.lot);
  if (latest_ == nullptr || latest_->first != name) {
    const auto found = stocks_.find(name);
    if (found == stocks_.end()) NotHere();
    latest_ = &*found;
  }
  return latest_->second;
}

void Depot::Take(const Fetch& fetch, PieceBuilders& pieces) {
  Stock& stock = StockOf(fetch);
  Slot& slot = stock.Find(fetch.hop);
  const Purpose purpose = fetch.context.purpose;
  if (purpose == kDrop || IsBooking(purpose)) {
    slot.taken = true;
    if (purpose != kDrop) pieces[fetch.context.window].Book(slot.hop, ReasonOf(purpose));
    return;
  }
  const Role role = purpose == kRoot ? Role::kRoot : purpose == kOpen ? Role::kOpen : Role::kCallee;
  stock.orders.emplace_back() = {static_cast<uint32_t>(&slot - stock.slots.data()),
                                 fetch.root.partition, fetch.context.window,
                                 TagOf(fetch.root.index, role)};
}

// In the order of a lot, each host's labels are sent once, and memory is read front to back.
void Depot::Pack(size_t partitions) {
  for (auto& [name, stock] : stocks_) {
    stock.packed.reset();
    if (stock.orders.empty()) continue;
    const Buckets<Order> in_order(stock.orders, stock.slots.size(),
                                  [](const Order& order) { return order.slot; });
    stock.packed.emplace(in_order.items(), partitions, [](const Order& order) { return order.to; });
    stock.orders.clear();
  }
}

void Depot::Ship(size_t to, ParcelWriter& out) {
  for (auto& [name, stock] : stocks_) {
    if (!stock.packed) continue;
    const std::span<Order> orders = (*stock.packed)[to];
    if (!std::ranges::is_sorted(orders, {}, &Order::window)) {
      std::ranges::sort(orders, {}, [](const Order& order) {
        return std::tuple(order.window, order.slot, order.tag);
      });
    }
    const auto ahead = [&](size_t i) {
      return &stock.slots[orders[std::min(i, orders.size() - 1)].slot];
    };
    for (size_t i = 0; i < orders.size(); ++i) {
      __builtin_prefetch(ahead(i + 2 * kHopsAhead));
      ahead(i + kHopsAhead)->hop.Prefetch();
      Slot& slot = *ahead(i);
      slot.taken = true;
      slot.at_root = orders[i].window == name.first;
      out.Add(orders[i].window, name.first < orders[i].window, slot.hop, orders[i].tag);
    }
  }
}

// The root's partition sees to the hops that it has.
void Depot::Leave(const Stock& stock, RemainderWriter& remainder) {
  remainder.ledger += stock.ledger;
  BundleWriter writer(remainder.bundles);
  for (const Slot& slot : stock.slots) {
    if (slot.open || !slot.at_root) writer.Add(slot.hop, slot.open ? 1 : 0);
  }
  writer.End();
}

void Depot::Close(const Run& run, PieceBuilders& pieces) {
  latest_ = nullptr;
  for (auto at = stocks_.begin(); at != stocks_.end() && run.Reaches(at->first.first);) {
    const Window window = at->first.first;
    Stock& stock = at->second;
    if (run.provisional() && window == run.Booking(window))
      Leave(stock, pieces[window].remainder());
    if (stock.ledger != Ledger()) {
      pieces[run.Booking(window)].ledger() += std::exchange(stock.ledger, {});
    }
    const Window expiry = window + kHorizonWindows;
    const size_t gone = std::erase_if(stock.slots, [&](const Slot& slot) {
      if (slot.open) pieces[run.Booking(window)].AddOpenHop(slot.hop);
      if (slot.open || slot.taken) return true;
      if (run.Reaches(expiry)) pieces[run.Booking(expiry)].Book(slot.hop, Unmatched::kOverLimit);
      return run.Reaches(expiry);
    });
    if (gone > 0 && !stock.slots.empty()) {
      WireWriter bundles;
      BundleWriter waiting(bundles);
      for (uint32_t previous = 0; const Slot& slot : stock.slots) {
        waiting.Add(slot.hop, LotTag::OfClosed(slot.id, std::exchange(previous, slot.id)));
      }
      waiting.End();
      stock.Load(Bytes(std::string(bundles.view())));
    }
    stock.orders.shrink_to_fit();
    stock.packed.reset();
    stock.closed = true;
    at = stock.slots.empty() ? stocks_.erase(at) : std::next(at);
  }
}

void Depot::Save(Residue& residue) const {
  for (const auto& [name, stock] : stocks_) {
    if (stock.closed) residue.waiting.push_back({stock.bundles.view(), name.first});
  }
}

size_t Depot::MemoryBytes() const {
  size_t bytes = 0;
  for (const auto& [name, stock] : stocks_) {
    bytes += stock.bundles.size() + stock.reader.MemoryBytes() +
             stock.slots.capacity() * sizeof(Slot) + stock.orders.capacity() * sizeof(Order);
  }
  return bytes;
}

}  // namespace stitch::join
