#pragma once

#include "cluster/results/calls.h"
#include "cluster/results/context.h"
#include "cluster/results/store/placement.pb.h"
#include "cluster/results/store/thin.pb.h"

namespace stitch::results {

inline constexpr Method<wire::Status, wire::DueReply> kDue{"peer.results.due"};
// The parts are one block, which is to replace all else of its windows. The reply comes once the
// seal names it.
inline constexpr Method<wire::Status, wire::Status> kThin{"peer.results.thin", kBulk};

// Stores thinned results as an era of one partition, and has the seal put that in place of the eras
// that they were made from. So they are made once, and both copies are the same bytes. What a
// failed attempt stored is never read.
class ThinKeeper {
 public:
  explicit ThinKeeper(Context& context);

 private:
  WindowRange Due() const;
  void Keep(Block block, const Network::Respond& respond);
  wire::Placement Place(WindowRange windows, uint64_t bytes);
  void AwaitSeal(Nanos deadline, const Network::Respond& respond);

  Context& context_;
  bool busy_ = false;
  // Of the era that the last attempt made or went on with, if that was sealed.
  std::optional<wire::Placement> placement_;
  Replacement last_;
  uint64_t era_bytes_ = 0;
};

}  // namespace stitch::results
