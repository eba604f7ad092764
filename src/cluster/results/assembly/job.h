// A job is all the tasks of one partition in one step. It follows from the plan alone, so any
// stitcher may do it, and several at once.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <span>

#include "analysis/join/piece.h"
#include "cluster/results/context.h"
#include "cluster/results/store/placement.pb.h"
#include "cluster/results/supply/errand.h"

namespace stitch::results {

struct Job {
  std::shared_ptr<const linking::Plan> plan;
  std::span<const linking::Task> tasks;  // Of the plan.
  Suppliers suppliers;
  wire::Placement placement;
  uint32_t partition = 0;  // That of partition 0 is not stored here, but handed back.
  WindowRange windows;
};

// An overlay has its own heads. So among a step's heads, this key has only the ledger of all its
// loose requests, for the catalog's total.
inline constexpr Window kLooseSum = kEndOfTime;

struct JobResult : Setback {
  std::map<Window, PieceHead> heads;
  std::vector<Entry> entries;  // Of partition 0.
  wire::Floors wanted;
  bool unstored = false;  // The error is that of the disks.
};

// A measure of work and memory, in bytes.
uint64_t WeightOf(std::span<const linking::Task> tasks);
// The first few that together weigh at least so much, or all.
std::span<const linking::Task> FirstWeighing(std::span<const linking::Task> tasks, uint64_t least);

// Once it is set, the job soon ends with an error.
using Cancelled = std::shared_ptr<std::atomic<bool>>;

// Does the job on this node, when there is room. `done` is called in a later task.
void DoJob(Context& context, Job job, Cancelled cancelled, std::function<void(JobResult)> done);

}  // namespace stitch::results
