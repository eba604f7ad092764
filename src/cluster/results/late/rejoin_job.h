// The work of one step of a rejoin, once its input has been read. It may run on any thread.
#pragma once

#include <vector>

#include "analysis/join/gaps.h"
#include "analysis/skeleton/loose.h"
#include "cluster/results/store/block.h"

namespace stitch::results {

// How the exact lane stores what a rejoin reads.
void AddRejoinInput(const linking::Task& task, const linking::Parted& parted,
                    std::vector<Entry>& entries);

struct RejoinJob {
  // Throws Error.
  void Run();

  WindowRange windows;  // Run may end them sooner, since no run may end within a step of the clock.
  bool everything = false;
  Window first_kept = 0;  // The results of earlier windows are dropped.
  // Earlier loose requests stay as they are, so only what surrounds them is read.
  Window hops_from = 0;
  std::vector<Entry> state;  // At the first window: a rejoin's, or the linkers', or none.
  std::vector<Entry> input;  // Loose records and supplements, up to the window after the last.
  std::vector<join::Gap> gaps;

  // The rest is the outcome.
  Window needs = 0;  // If set, nothing was done, because the windows must reach so far.
  std::vector<Entry> entries;
  Ledger ledger;
  Entry saved;  // The state after the last window.
  bool holds_hops = false;
};

}  // namespace stitch::results
