#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "analysis/join/piece.h"
#include "analysis/skeleton/plan.h"
#include "cluster/results/context.h"
#include "cluster/results/store/placement.pb.h"
#include "cluster/results/supply/errand.h"

namespace stitch::results {

// Has one linker's plans assembled and stored, and holds the whole hops that wait from one step to
// the next. It runs beside the linker. Destroying it abandons its work.
class Dispatcher {
 public:
  struct Step {
    WindowRange windows;
    linking::Plan plan;          // Its tasks are all in `windows`.
    linking::HopsByLot waiting;  // Linker::Waiting, after the link.
    // Of every lot that they name and that the dispatcher does not hold.
    LotSources sources;
    HeldStocks borrowed;  // From other linkers, for this plan alone.
    // The tasks are dealt out to a partition for each assembler, each of which is stored even if it
    // gets none. With no partition, their entries go into the outcome instead.
    uint32_t first_partition = 0;
    std::vector<std::string> assemblers;
    wire::Placement placement;
    wire::Seam seam;  // As in PushesRequest.
    Rank rank = Rank::kFresh;
    Nanos patience = 0;  // After so long without an answer, an owner counts as silent.
  };
  struct Outcome {
    std::map<Window, PieceHead> heads;  // Summed over each window's tasks.
    std::vector<Entry> entries;         // For partition 0.
    linking::Excerpts waiting;          // At least the step's `waiting`.
    wire::Floors wanted;
    // After an error the dispatcher is of no use.
    std::string error;
    std::vector<std::string> silent;  // The owners that did not supply their hops.
  };

  // `waiting` is from the outcome of the step before the first.
  Dispatcher(Context& context, linking::Excerpts waiting);
  ~Dispatcher();

  // Steps are given in order, and overlap. `done` is called in that order, in a task of its own.
  void Run(Step step, std::function<void(Outcome)> done);
  // Calls `next`, perhaps at once, with the hops that wait after all the steps so far.
  void WhenHeld(std::function<void(std::shared_ptr<const HeldStocks>)> next);

 private:
  class Work;

  std::unique_ptr<Work> work_;
};

}  // namespace stitch::results
