// Runs the rejoins, for the coordinator. Each step reads the loose records and the supplements of
// the first windows that are due, joins them, stores the outcome on two disks, and leaves it in the
// context for the sealer. It keeps nothing between steps, so whatever fails is simply done again.
#pragma once

#include <memory>

#include "base/core/throttle.h"
#include "cluster/results/context.h"
#include "cluster/results/driver/front.h"
#include "cluster/results/driver/retry.h"
#include "cluster/results/store/placement.pb.h"

namespace stitch::results {

class RejoinLane {
 public:
  // `changed` must lead to another Poke, in a task of its own.
  RejoinLane(Context& context, Task changed);
  ~RejoinLane();

  // Does whatever can be done now. It comes just before the sealer's Poke, which may then take
  // whatever it leaves in the context.
  void Poke(const Front& front);
  // This node no longer coordinates.
  void Stop();

 private:
  class Step;

  // Steps that follow each other share an era, so that they share files and roll-ups.
  struct Era {
    wire::Placement placement;
    Window end = 0;
    uint64_t epoch = 0;
    uint64_t bytes = 0;
  };

  wire::Placement Place(WindowRange windows, uint64_t bytes);
  void Finish(std::optional<Rejoined> rejoined, const std::string& error);

  Context& context_;
  const Task changed_;
  std::shared_ptr<Step> step_;
  std::optional<Era> era_;
  // Holders keep a step's blocks for so many seals, whether or not one lists them. So that failed
  // steps fill no disk, it is few until a step has taken longer.
  uint64_t seals_to_spare_ = 4;
  Retry retry_;
  std::optional<Nanos> missing_since_;  // Some input has been on no member's disk.
  Throttle complaints_{60 * kSecond};
};

}  // namespace stitch::results
