#pragma once

#include <memory>

#include "cluster/results/driver/driver.h"

namespace stitch::results {

// Keeps answers fresh while the exact lane waits or catches up. It joins each window when it is
// due, with the hosts that are there, and assembles a sample. It lists its results in the
// provisional catalog, and they are thrown away as the seal passes them. For the coordinator only.
class Preview {
 public:
  // `changed` must lead to another Poke, in a task of its own.
  Preview(Context& context, Task changed) : context_(context), changed_(std::move(changed)) {}

  // Comes before the next two, which are for the same front.
  void Observe(const Front& front) { history_.Observe(front, context_.loop.Steady()); }
  Rank RankOfExact(const Front& front, Window read_before) const;
  // Does whatever can be done now. The last two are as in the ExactLane.
  void Poke(const Front& front, Window exact_reach, const std::vector<std::string>& exact_linkers);
  // This node no longer coordinates.
  void Stop();

  bool overloaded() const { return reason_ == PreviewPlan::Reason::kOverloaded; }

 private:
  PreviewFacts FactsOf(const Front& front, Window exact_reach) const;
  void Tend();
  void Start(const PreviewPlan& plan, const std::vector<std::string>& exact_linkers);
  // The nodes whose streams have all stopped short of `reach`, and that may be dead.
  std::set<std::string> Suspects(Window reach) const;

  Context& context_;
  Task changed_;
  FrontHistory history_;
  std::unique_ptr<Driver> driver_;
  Window first_ = 0;  // Its first window.
  Team::Wishes wishes_;
  Retry retry_;
  PreviewPlan::Reason reason_ = PreviewPlan::Reason::kNotNeeded;
  Nanos tight_until_ = 0;
  Throttle notices_{10 * kSecond};
};

}  // namespace stitch::results
