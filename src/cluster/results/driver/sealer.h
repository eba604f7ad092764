#pragma once

#include <memory>

#include "cluster/results/driver/handover.h"
#include "cluster/results/driver/lanes.h"

namespace stitch::results {

// Makes pending results final, by naming them in the seal once they are sound and on enough disks.
// The seal also lists the rest, and the drivers at work, so that no node deletes what they stored
// and another coordinator can go on from there. For the coordinator only.
class Sealer {
 public:
  // `changed` must lead to another Poke, in a task of its own.
  Sealer(Context& context, Task changed) : context_(context), changed_(std::move(changed)) {}

  // Does whatever can be done now.
  void Poke();
  // This node no longer coordinates.
  void Stop();
  // Whether the next seal may take results whose copies are in one zone.
  bool MaySealTogether() const;
  pb::Sealing Report() const;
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
  void DropPending();
  void HandOver();
  void Propose();
  // Makes a proposal of the catalog.
  void Offer(wire::Catalog catalog, Window read_before);
  // Follows the proposal until the seal shows whether it won.
  void Resolve();
  // Finds out which stretches have all their copies, now that members have changed.
  void CountCopies();
  void NoteCopies(const Inventory& inventory, const std::vector<wire::Stretch>& doubtful);
  // Brings the provisional catalog up to date.
  void Show();

  Context& context_;
  Task changed_;
  Pending pending_;
  Lanes lanes_{context_, pending_, changed_};
  std::optional<uint64_t> base_;  // The number of the seal that `pending_` goes on from.
  std::optional<Handover> handover_;
  std::shared_ptr<Proposal> proposal_;
  Nanos waiting_since_ = 0;               // For the meta store, while there is a proposal.
  std::pair<uint64_t, uint64_t> listed_;  // The versions of `pending_` and `lanes_` in the seal.
  std::optional<uint64_t> shown_;         // The version of `pending_` in the provisional catalog.
  wire::Floors wanted_;
  Nanos not_before_ = 0;  // For proposing again.
  Nanos next_count_ = 0;
  std::pair<Window, Nanos> short_since_;  // The seal has waited there for a copy.
};

}  // namespace stitch::results
