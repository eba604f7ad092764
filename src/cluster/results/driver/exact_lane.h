#pragma once

#include <deque>
#include <memory>

#include "cluster/results/driver/driver.h"

namespace stitch::results {

// Joins each window once, in order, when every stream that it awaits has passed it. Its steps count
// only once they are sealed, and it always starts from the seal. For the coordinator only.
class ExactLane {
 public:
  // What the sealer is about.
  struct Sealing {
    uint64_t next_number = 0;  // Of the first seal that has not been proposed.
    bool under_way = false;    // A proposal may yet move the seal.
  };

  // `changed` must lead to another Poke, in a task of its own.
  ExactLane(Context& context, Task changed) : context_(context), changed_(std::move(changed)) {}

  // Does whatever can be done now. Returns the floors that nodes want.
  wire::Floors Poke(const Front& front, Rank rank, const Sealing& sealing);
  // Forgets the steps that the seal has taken.
  void Trim();
  // Gives up all that is not sealed.
  void Stop();

  // These are as of the last Poke. The steps follow the seal, and may be sealed in the present
  // epoch with the present roster.
  const std::deque<wire::Stretch>& stored() const { return stored_; }
  const pb::Sealing& report() const { return report_; }
  Window reach() const { return reach_; }  // As PreviewFacts::exact_reach.
  const std::vector<std::string>& linkers() const { return wishes_.former; }
  // For the seal's catalog, so that no node deletes the steps under way.
  std::optional<uint64_t> era() const;
  // It counts the drivers that were dropped, whose blocks only a seal can free.
  uint64_t dropped() const { return dropped_; }
  // Where its next step begins.
  Position Head() const;

 private:
  // Whether a stream has turned out to have other records than the driver has read.
  bool Outdated(const Front& front) const;
  wire::Floors Tend(const Front& front, const Sealing& sealing);

  Context& context_;
  Task changed_;
  std::unique_ptr<Driver> driver_;
  uint64_t lost_ = 0;  // As in the Front, when it started.
  std::deque<wire::Stretch> stored_;
  Team::Wishes wishes_;
  Retry retry_;
  uint32_t step_windows_ = 4;
  Nanos joined_at_ = 0;
  Nanos stored_at_ = 0;
  pb::Sealing report_;
  Window reach_ = 0;
  uint64_t dropped_ = 0;
};

}  // namespace stitch::results
