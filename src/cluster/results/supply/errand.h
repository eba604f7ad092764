// Fetches the parcels for some orders, with one call to each owner.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "analysis/skeleton/supply.h"
#include "cluster/results/supply/lots.h"

namespace stitch::results {

using HeldStocks = std::map<linking::LotId, std::shared_ptr<const linking::Stock>>;

// Where one step's hops are.
struct Suppliers {
  std::shared_ptr<const HeldStocks> held;  // These come first.
  std::shared_ptr<const LotSources> owners;
  wire::Seam seam;
  Rank rank = Rank::kFresh;
  Nanos patience = 0;
};

// Why some work was not done, if `error` is set.
struct Setback {
  std::string error;
  std::vector<std::string> silent;  // The owners that did not supply their hops.
};

class Errand {
 public:
  explicit Errand(Suppliers suppliers) : suppliers_(std::move(suppliers)) {}

  // Throws Error.
  void Add(const linking::Order& order);
  // On the loop, and once. It must last until `done` is called, which may be at once.
  void Run(Network& network, std::function<void(Setback)> done);
  // One for each order. They are filled in by a Run with no setback.
  std::span<const linking::Parcel> parcels() const { return parcels_; }

 private:
  struct Call {
    wire::SupplyRequest head;
    WireWriter picks;
    Window window = 0;           // Of the last order.
    std::vector<size_t> orders;  // Their places among all.
  };

  void Take(const Call& call, const Parts& reply);

  const Suppliers suppliers_;
  std::map<std::string, Call> calls_;
  std::vector<linking::Parcel> parcels_;
};

}  // namespace stitch::results
