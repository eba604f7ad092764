#pragma once

#include <memory>

#include "cluster/results/driver/exact_lane.h"
#include "cluster/results/driver/handover.h"

namespace stitch::results {

// Runs the exact lane, and makes its steps count by naming them in the seal. The seal also names
// the lane's driver, so that no node deletes the steps under way. For the coordinator only.
class Sealer {
 public:
  // `changed` must lead to another Poke, in a task of its own.
  Sealer(Context& context, Task changed) : context_(context), changed_(std::move(changed)) {}

  // Does whatever can be done now.
  void Poke(const Front& front, Rank rank);
  // This node no longer coordinates.
  void Stop();
  // Whether the next seal may take results whose copies are in one zone.
  bool MaySealTogether() const;
  pb::Sealing Report() const;
  const ExactLane& lane() const { return lane_; }
  void Want(const wire::Floors& floors) { Raise(wanted_, floors); }

 private:
  struct Proposal {
    pb::Seal seal;
    uint64_t epoch = 0;
    uint64_t roster_revision = 0;
    bool together = false;
    bool in_flight = false;
  };

  // It has waited long for the meta store.
  bool Stuck() const;
  void FollowSeal();
  void HandOver();
  void Propose();
  // Makes a proposal of the catalog.
  void Offer(wire::Catalog catalog, Window read_before);
  // Follows the proposal until the seal shows whether it won.
  void Resolve();

  Context& context_;
  Task changed_;
  ExactLane lane_{context_, changed_};
  std::optional<uint64_t> base_;  // The number of the seal that the lane goes on from.
  std::optional<Handover> handover_;
  std::shared_ptr<Proposal> proposal_;
  Nanos waiting_since_ = 0;  // For the meta store, while there is a proposal.
  std::optional<uint64_t> freed_ =
      0;  // The lane's count of dropped drivers, as of the last proposal.
  wire::Floors wanted_;
  // The numbers of a seal and a state for which late hosts called for no new seal.
  std::pair<uint64_t, uint64_t> nothing_late_at_;
  Nanos not_before_ = 0;  // For proposing again.
};

}  // namespace stitch::results
