#pragma once

#include <memory>
#include <optional>

#include "cluster/results/chain.h"
#include "cluster/results/schedule.h"

namespace stitch::results {

// Makes windows final: it runs the final chain, and moves the seal once a step is on enough disks.
// It also seals no windows at all, to raise the floors or to outdate what a failed attempt stored.
class Sealer {
 public:
  // `changed` must lead to another Poke, in a task of its own.
  Sealer(Site& site, Task changed) : site_(site), changed_(std::move(changed)) {}

  // Does whatever can be done now, and starts a step if `may_join`. For the coordinator only.
  void Poke(const Front& front, const Leeway& leeway, bool may_join);
  bool joining() const { return chain_ && chain_->joining(); }
  // This node no longer coordinates.
  void Stop();
  Chains Standing() const;
  void Want(const wire::Floors& floors) { Raise(wanted_, floors); }

 private:
  struct Proposal {
    pb::Seal seal;
    uint64_t epoch = 0;
    uint64_t roster_revision = 0;
    Nanos made_at = 0;
    bool in_flight = false;
  };

  void CheckChain();
  void Seal(const Chain::Step& step);
  void Join(const Front& front, const Leeway& leeway);
  void Propose(wire::Catalog catalog, Window read_before, uint64_t roster_revision);
  // Follows the proposal until the seal shows whether it won.
  void Resolve();
  // Whether a tenure that the step knew nothing of may have records that it should have read.
  bool Overtaken(uint64_t roster_revision, Window read_before) const;

  Site& site_;
  Task changed_;
  std::shared_ptr<Chain> chain_;
  uint64_t chain_seal_ = 0;  // The number of the seal that the chain goes on from.
  std::shared_ptr<Proposal> proposal_;
  wire::Floors wanted_;
  bool litter_ = false;  // Blocks may be stored for the next seal, which will not name them.
  Setbacks setbacks_;
  Nanos not_before_ = 0;  // For proposing again.
};

}  // namespace stitch::results
