#include "analysis/join/lot_store.h"

#include <algorithm>

#include "analysis/graph/fields.h"
#include "analysis/join/forest.h"
#include "base/core/error.h"

namespace stitch::join {
namespace {

constexpr size_t kHopsAhead = 6;

[[noreturn]] void NotHere() { throw Error("a join partition was asked for a hop that it lacks"); }

}  // namespace

void LotStore::StoredLot::Load(Bytes bytes) {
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

LotStore::Slot& LotStore::StoredLot::Find(uint32_t id) {
  const bool whole = !slots.empty() && slots.back().id == slots.size();
  if (whole && id - 1 < slots.size()) return slots[id - 1];
  const auto found = std::ranges::lower_bound(slots, id, {}, &Slot::id);
  if (found == slots.end() || found->id != id) NotHere();
  return *found;
}

void LotStore::Add(Window window, uint64_t lot, Bytes cargo) {
  const auto [at, added] = lots_.try_emplace({window, lot});
  if (!added) throw Error("a join partition was given a lot twice");
  WireReader in(cargo.view());
  at->second.ledger = DecodeLedger(in);
  at->second.Load(cargo.Share(in.rest()));
  at->second.orders.reserve(at->second.slots.size());
}

LotStore::StoredLot& LotStore::LotOf(const Fetch& fetch) {
  const std::pair name(fetch.context.hop_window, fetch.context.lot);
  if (latest_ == nullptr || latest_->first != name) {
    const auto found = lots_.find(name);
    if (found == lots_.end()) NotHere();
    latest_ = &*found;
  }
  return latest_->second;
}

void LotStore::Take(const Fetch& fetch, PieceBuilders& pieces) {
  StoredLot& stored = LotOf(fetch);
  Slot& slot = stored.Find(fetch.hop);
  const Purpose purpose = fetch.context.purpose;
  if (purpose == kDrop || IsBooking(purpose)) {
    slot.taken = true;
    if (purpose != kDrop) pieces[fetch.context.window].Book(slot.hop, ReasonOf(purpose));
    return;
  }
  stored.orders.emplace_back() = {static_cast<uint32_t>(&slot - stored.slots.data()),
                                  fetch.root.partition, fetch.context.window,
                                  TagOf(fetch.root.index, RoleOf(purpose))};
}

// In the order of a lot, each host's labels are sent once, and memory is read front to back.
void LotStore::Pack(size_t partitions) {
  for (auto& [name, stored] : lots_) {
    stored.packed.reset();
    if (stored.orders.empty()) continue;
    const Buckets<Order> in_order(stored.orders, stored.slots.size(),
                                  [](const Order& order) { return order.slot; });
    stored.packed.emplace(in_order.items(), partitions,
                          [](const Order& order) { return order.to; });
    stored.orders.clear();
  }
}

void LotStore::Ship(size_t to, ParcelWriter& out) {
  for (auto& [name, stored] : lots_) {
    if (!stored.packed) continue;
    const std::span<Order> orders = (*stored.packed)[to];
    if (!std::ranges::is_sorted(orders, {}, &Order::window)) {
      std::ranges::sort(orders, {}, [](const Order& order) {
        return std::tuple(order.window, order.slot, order.tag);
      });
    }
    const auto ahead = [&](size_t i) {
      return &stored.slots[orders[std::min(i, orders.size() - 1)].slot];
    };
    for (size_t i = 0; i < orders.size(); ++i) {
      __builtin_prefetch(ahead(i + 2 * kHopsAhead));
      ahead(i + kHopsAhead)->hop.Prefetch();
      Slot& slot = *ahead(i);
      slot.taken = true;
      slot.at_root = orders[i].window == name.first;
      out.Add(orders[i].window, !slot.at_root, slot.hop, orders[i].tag);
    }
  }
}

// The root's partition sees to the hops that it has.
void LotStore::Leave(const StoredLot& stored, RemainderWriter& remainder) {
  remainder.ledger += stored.ledger;
  BundleWriter writer(remainder.bundles);
  for (const Slot& slot : stored.slots) {
    if (slot.open || !slot.at_root) writer.Add(slot.hop, slot.open ? 1 : 0);
  }
  writer.End();
}

void LotStore::Close(const Run& run, PieceBuilders& pieces) {
  latest_ = nullptr;
  for (auto at = lots_.begin(); at != lots_.end() && run.Reaches(at->first.first);) {
    const Window window = at->first.first;
    StoredLot& stored = at->second;
    if (run.drafts && window == run.Booking(window)) Leave(stored, pieces[window].remainder());
    if (stored.ledger != Ledger()) {
      pieces[run.Booking(window)].ledger() += std::exchange(stored.ledger, {});
    }
    const Window expiry = window + kHorizonWindows;
    const size_t gone = std::erase_if(stored.slots, [&](const Slot& slot) {
      if (slot.open) pieces[run.Booking(window)].AddOpenHop(slot.hop);
      if (slot.open || slot.taken) return true;
      if (run.Reaches(expiry)) pieces[run.Booking(expiry)].Book(slot.hop, Unmatched::kOverLimit);
      return run.Reaches(expiry);
    });
    if (gone > 0 && !stored.slots.empty()) {
      WireWriter bundles;
      BundleWriter waiting(bundles);
      for (uint32_t previous = 0; const Slot& slot : stored.slots) {
        waiting.Add(slot.hop, LotTag::OfClosed(slot.id, std::exchange(previous, slot.id)));
      }
      waiting.End();
      stored.Load(Bytes(std::string(bundles.view())));
    }
    if (gone > 0 || !stored.closed) {
      stored.digest = 0;
      for (const Slot& slot : stored.slots) stored.digest += Mix(window, slot.hop.Fingerprint());
    }
    stored.orders.shrink_to_fit();
    stored.packed.reset();
    stored.closed = true;
    at = stored.slots.empty() ? lots_.erase(at) : std::next(at);
  }
}

void LotStore::Save(Residue& residue) const {
  for (const auto& [name, stored] : lots_) {
    if (stored.closed) residue.waiting.push_back({stored.bundles.view(), name.first});
  }
}

uint64_t LotStore::Digest() const {
  uint64_t digest = 0;
  for (const auto& [name, stored] : lots_) digest += stored.digest;
  return digest;
}

size_t LotStore::MemoryBytes() const {
  size_t bytes = 0;
  for (const auto& [name, stored] : lots_) {
    bytes += stored.bundles.size() + stored.reader.MemoryBytes() +
             stored.slots.capacity() * sizeof(Slot) + stored.orders.capacity() * sizeof(Order);
  }
  return bytes;
}

}  // namespace stitch::join
