// A simulated process's cores. Its jobs take turns on them as a real one's do, and what its loop
// spends is taken from them.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/runtime/runtime.h"
#include "base/runtime/shares.h"

namespace stitch::sim {

// The CPU time that a real stitcher takes for it: see journal/cluster/one-scheduler.md.
Nanos CostOf(Demand::Kind kind, uint64_t bytes);
// At each end, on the loop.
Nanos CostOfAMessage(uint64_t bytes);

class Machine;

class Cpu {
 public:
  Cpu(Loop& loop, const Machine& machine) : loop_(loop), machine_(machine) {}

  // `cost` is asked when the job starts, and `ended` is told when it has had so much CPU time.
  void Run(const Demand& demand, std::function<Nanos()> cost, std::function<void(Nanos)> ended);
  // Charges the loop, which then takes no task before `loop_free_at`.
  void Spend(Nanos cost);
  Nanos loop_free_at() const { return loop_free_at_; }

  Nanos used();

 private:
  struct Job {
    Rank rank = Rank::kFresh;
    std::function<Nanos()> cost;
    std::function<void(Nanos)> ended;
    Nanos total = 0;
    double left = 0;
  };

  void Advance();
  void Decide();

  Loop& loop_;
  const Machine& machine_;
  int cores_ = 1;
  double speed_ = 1;
  Shares shares_{1};
  std::map<Shares::JobId, Job> running_;
  std::map<Shares::JobId, Job> waiting_;
  Shares::JobId next_id_ = 0;
  double used_ = 0;
  Nanos advanced_at_ = 0;
  Nanos loop_free_at_ = 0;
  std::optional<Nanos> wakes_at_;
};

}  // namespace stitch::sim
