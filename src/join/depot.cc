#include "join/depot.h"

#include <algorithm>

#include "base/error.h"
#include "graph/fields.h"
#include "join/buckets.h"
#include "join/forest.h"

namespace stitch::join {
namespace {

constexpr size_t kHopsAhead = 12;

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

void Depot::Ship(std::vector<MessageWriter>& messages) {
  for (auto& [name, stock] : stocks_) {
    if (stock.orders.empty()) continue;
    // In the order of the lot, each host's labels are sent once, and memory is read front to back.
    const Buckets<Order> orders(stock.orders, stock.slots.size(),
                                [](const Order& order) { return order.slot; });
    for (const Order& order : orders.items()) {
      stock.slots[std::min<size_t>(order.slot + kHopsAhead, stock.slots.size() - 1)].hop.Prefetch();
      Slot& slot = stock.slots[order.slot];
      slot.taken = true;
      messages[order.to].Parcel(order.window).Add(slot.hop, order.tag);
    }
    stock.orders.clear();
  }
}

void Depot::Close(const Run& run, PieceBuilders& pieces) {
  latest_ = nullptr;
  for (auto at = stocks_.begin(); at != stocks_.end() && run.Reaches(at->first.first);) {
    const Window window = at->first.first;
    Stock& stock = at->second;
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
      BundleWriter waiting;
      for (uint32_t previous = 0; const Slot& slot : stock.slots) {
        waiting.Add(slot.hop, LotTag::OfClosed(slot.id, std::exchange(previous, slot.id)));
      }
      stock.Load(Bytes(std::string(waiting.Finish())));
    }
    stock.orders.shrink_to_fit();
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
