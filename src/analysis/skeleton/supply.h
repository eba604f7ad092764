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

// A host window's hops, by id. Supplying changes nothing, so a task may be given out again.
class Stock {
 public:
  explicit Stock(Bytes host_window);

  Parcel Supply(const Order& order) const;
  // No others will be asked for. The ids rise.
  void Keep(std::span<const uint32_t> ids);

 private:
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
