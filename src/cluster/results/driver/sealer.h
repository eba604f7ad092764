#pragma once

#include <memory>
#include <optional>

#include "cluster/results/driver/join_driver.h"
#include "cluster/results/driver/schedule.h"

namespace stitch::results {

// Makes windows final: it runs the final driver, and moves the seal once a step is on enough disks.
// It also seals no windows at all, to raise the floors or to outdate what a failed attempt stored.
class Sealer {
 public:
  // `changed` must lead to another Poke, in a task of its own.
  Sealer(Context& context, Task changed) : context_(context), changed_(std::move(changed)) {}

  // Does whatever can be done now, and starts a step if `may_join`. For the coordinator only.
  void Poke(const Front& front, const Leeway& leeway, bool may_join);
  bool joining() const { return driver_ && driver_->joining(); }
  // This node no longer coordinates.
  void Stop();
  JoinStanding Standing() const;
  void Want(const wire::Floors& floors) { Raise(wanted_, floors); }

 private:
  struct Proposal {
    pb::Seal seal;
    uint64_t epoch = 0;
    uint64_t roster_revision = 0;
    Nanos made_at = 0;
    bool in_flight = false;
  };

  void CheckDriver();
  void Seal(const JoinDriver::Step& step);
  void Join(const Front& front, const Leeway& leeway);
  void Propose(wire::Catalog catalog, Window read_before, uint64_t roster_revision);
  // Follows the proposal until the seal shows whether it won.
  void Resolve();
  // Whether a tenure that the step knew nothing of may have records that it should have read.
  bool Overtaken(uint64_t roster_revision, Window read_before) const;

  Context& context_;
  Task changed_;
  std::shared_ptr<JoinDriver> driver_;
  uint64_t driver_seal_ = 0;  // The number of the seal that the driver goes on from.
  std::shared_ptr<Proposal> proposal_;
  wire::Floors wanted_;
  bool litter_ = false;  // Blocks may be stored for the next seal, which will not name them.
  Setbacks setbacks_;
  Nanos not_before_ = 0;  // For proposing again.
};

}  // namespace stitch::results
