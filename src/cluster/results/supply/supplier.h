// Gives linkers the skeletons of the streams that this node owns, and assemblers their hops.
//
// Records are a function of the log, so any owner of a stream supplies the same bytes. What it has
// pushed stays at hand for a while, even if the stream moves on, since orders soon follow.
#pragma once

#include <map>
#include <memory>

#include "analysis/skeleton/supply.h"
#include "cluster/results/context.h"
#include "cluster/results/supply/lots.h"

namespace stitch::results {

class Supplier {
 public:
  explicit Supplier(Context& context);

 private:
  struct Key {
    Window window = 0;
    TenureId tenure = 0;
    auto operator<=>(const Key&) const = default;
  };
  struct Lot {
    Key key;
    Bytes records;  // Unless it has its stock.
    std::shared_ptr<const linking::Stock> stock;
  };
  struct Shelved {
    std::shared_ptr<const linking::Stock> stock;
    Nanos until = 0;
    bool past_the_seal = false;  // A preview may order it even then.
  };
  class Reading;

  void Push(const wire::PushesRequest& request, const Network::Respond& respond);
  Window ReachOf(const wire::PushesRequest& request) const;
  void MakePushes(const wire::PushesRequest& request, wire::PushesReply reply,
                  std::vector<Lot> lots, const Network::Respond& respond);
  void Supply(Letter<wire::SupplyRequest> request, const Network::Respond& respond);
  void MakeParcels(const Letter<wire::SupplyRequest>& request, std::vector<Key> keys,
                   std::vector<Lot> lots, const Network::Respond& respond);
  void Shelve(const std::vector<Lot>& lots, Rank rank, bool preview);
  void Sweep();

  Context& context_;
  std::map<Key, Shelved> shelf_;
  uint64_t shelf_bytes_ = 0;
  bool sweeping_ = false;
};

}  // namespace stitch::results
