// Stores the records of gaps, for the tenures that this node owns, and offers them to the
// coordinator. A record leaves the ingest plane only once a seal lists its supplement, so whatever
// fails here is simply done again, perhaps by another owner. See docs/design/late-hosts.md.
#pragma once

#include <map>

#include "base/core/throttle.h"
#include "cluster/results/calls.h"
#include "cluster/results/context.h"
#include "cluster/results/store/placement.pb.h"

namespace stitch::results {

class Supplementer {
 public:
  // `offered` is called when the context has new offers.
  Supplementer(Context& context, const Task& offered);

  void Start() { Tick(); }

 private:
  // A gap's blocks go on in one era while nothing fails, so that the catalog has one entry for it.
  struct Era {
    wire::Placement placement;
    uint64_t gap = 0;
    uint64_t epoch = 0;
    Window stored_before = 0;
    Window end = 0;  // Of its latest offer. No record is between the two.
  };

  void Tick();
  void SendOffers();
  void StartNext();
  bool StartOn(const pb::Tenure& tenure, const std::map<TenureId, uint64_t>& tails);
  Era EraFor(const wire::Supplement& supplement, Window from);
  void Store(wire::SupplementOffer offer, std::vector<TenureWindow> records);
  void Put(wire::SupplementOffer offer, std::vector<Entry> entries);
  void Finish(const wire::SupplementOffer& offer, const std::string& error);

  Context& context_;
  bool busy_ = false;
  TenureId latest_ = 0;  // Tenures take turns.
  std::map<TenureId, wire::SupplementOffer> offers_;
  std::map<TenureId, Era> eras_;
  Throttle complaints_{60 * kSecond};
};

}  // namespace stitch::results
