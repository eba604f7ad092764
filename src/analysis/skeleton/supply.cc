#include "analysis/skeleton/supply.h"

#include <algorithm>

#include "analysis/graph/host_window.h"
#include "analysis/join/share.h"
#include "base/core/error.h"

namespace stitch::linking {

Order OrderOfExcerpt(LotId lot, std::span<const uint32_t> ids) {
  Order order{lot};
  order.of_requests.reserve(ids.size());
  for (uint32_t previous = 0; const uint32_t id : ids) {
    const uint64_t tag = join::LotTag::OfClosed(id, std::exchange(previous, id));
    order.of_requests.push_back({id, static_cast<uint32_t>(tag)});
  }
  return order;
}

Stock::Stock(Bytes host_window) : bytes_(std::move(host_window)) {
  const HostWindow host = HostWindow::Decode(bytes_.view());
  slots_.reserve(bytes_.size() / join::kTypicalHopBytes);
  Index(host.bundle);
  Index(host.trails);
}

Stock Stock::OfExcerpt(Bytes excerpt) {
  Stock stock;
  stock.bytes_ = std::move(excerpt);
  stock.Index(stock.bytes_.view());
  return stock;
}

void Stock::Index(std::string_view bundles) {
  join::LotTag tag{slots_.empty() ? 0 : slots_.back().id};
  reader_.Read(bundles, [&](PackedHop hop, uint64_t next) {
    tag.ReadNext(next);
    slots_.emplace_back() = {hop, tag.id};
  });
}

const PackedHop& Stock::Find(uint32_t id) const {
  const bool whole = !slots_.empty() && slots_.back().id == slots_.size();
  if (whole && id - 1 < slots_.size()) return slots_[id - 1].hop;
  const auto slot = std::ranges::lower_bound(slots_, id, {}, &Slot::id);
  if (slot == slots_.end() || slot->id != id) throw Error("a task names a hop that its lot lacks");
  return slot->hop;
}

// Hops and trails have labels of their own. Each kind is copied in one go, with its labels once.
Bytes Stock::Copy(std::span<const Order::Pick> picks) const {
  if (picks.empty()) return {};
  WireWriter out;
  size_t bytes = 0;
  for (const Order::Pick& pick : picks) {
    const PackedHop& hop = Find(pick.id);
    bytes += hop.bytes().size() + sizeof pick.tag;
    hop.Prefetch();
  }
  const Labels& first = slots_.front().hop.labels();
  out.Open(bytes + std::min(bytes, first.bytes().size()));
  BundleWriter writer(out);
  for (const bool of_first : {true, false}) {
    for (const auto& [id, tag] : picks) {
      if (const PackedHop& hop = Find(id); (&hop.labels() == &first) == of_first)
        writer.Add(hop, tag);
    }
  }
  writer.End();
  return Bytes(out.Take());
}

Parcel Stock::Supply(const Order& order) const {
  return {Copy(order.of_requests), Copy(order.open)};
}

Bytes Stock::Excerpt(std::span<const uint32_t> ids) const {
  return Copy(OrderOfExcerpt({}, ids).of_requests);
}

void Stocks::Add(LotId lot, Stock stock) {
  if (!stocks_.emplace(lot, std::move(stock)).second) throw Error("a stream gave a window twice");
}

std::vector<Parcel> Stocks::Supply(std::span<const Order> orders) const {
  std::vector<Parcel> parcels;
  parcels.reserve(orders.size());
  for (const Order& order : orders) {
    const auto stock = stocks_.find(order.lot);
    if (stock == stocks_.end()) throw Error("a task names a lot that is not held here");
    parcels.push_back(stock->second.Supply(order));
  }
  return parcels;
}

void Stocks::Keep(Window frontier, const HopsByLot& waiting) {
  for (auto stock = stocks_.begin(); stock != stocks_.end() && stock->first.window < frontier;) {
    if (const auto ids = waiting.find(stock->first); ids != waiting.end()) {
      Stock& kept = stock++->second;
      if (kept.Outgrows(ids->second.size())) kept = Stock::OfExcerpt(kept.Excerpt(ids->second));
    } else {
      stock = stocks_.erase(stock);
    }
  }
}

}  // namespace stitch::linking
