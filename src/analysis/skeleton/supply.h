// How an assembler gets a task's hops from those who hold their lots. All throws Error.
#pragma once

#include <span>
#include <vector>

#include "analysis/graph/bundle.h"
#include "analysis/skeleton/plan.h"

namespace stitch::linking {

// The bundles for the two lists of an order.
struct Parcel {
  Bytes of_requests;
  Bytes open;
};

// In the order of their lots.
inline const std::vector<Order>& OrdersOf(const Task& task) { return task.orders; }

// One whose `of_requests` is an excerpt: these hops, with tags that tell their ids. The ids rise.
Order OrderOfExcerpt(LotId lot, std::span<const uint32_t> ids);

// A host window's hops, by id. Supplying changes nothing, so a task may be given out again.
class Stock {
 public:
  explicit Stock(Bytes host_window);
  static Stock OfExcerpt(Bytes excerpt);

  Parcel Supply(const Order& order) const;
  Bytes Excerpt(std::span<const uint32_t> ids) const;
  // Whether an excerpt of so many should take its place. So each hop is copied once on average,
  // however long it waits.
  bool Outgrows(size_t wanted) const { return 2 * wanted <= slots_.size(); }

  const Bytes& bytes() const { return bytes_; }  // What it was made of.
  size_t MemoryBytes() const {
    return bytes_.size() + slots_.capacity() * sizeof(Slot) + reader_.MemoryBytes();
  }

 private:
  Stock() = default;

  struct Slot {
    PackedHop hop;
    uint32_t id = 0;
  };

  void Index(std::string_view bundles);
  const PackedHop& Find(uint32_t id) const;
  Bytes Copy(std::span<const Order::Pick> picks) const;

  Bytes bytes_;
  BundleReader reader_;
  std::vector<Slot> slots_;
};

// All that one holder has.
class Stocks {
 public:
  void Add(LotId lot, Stock stock);
  // Several threads may call this at once.
  std::vector<Parcel> Supply(std::span<const Order> orders) const;
  // Of the windows before `frontier`, no other hops will be asked for.
  void Keep(Window frontier, const HopsByLot& waiting);

 private:
  std::map<LotId, Stock> stocks_;
};

}  // namespace stitch::linking
