#pragma once

#include <deque>
#include <optional>

#include "cluster/results/store/holder.h"
#include "cluster/results/store/surveyor.h"

namespace stitch::results {

// Brings final results back to their number of copies, on nodes that do not drain.
class Repairer {
 public:
  Repairer(Context& context, Holder& holder) : context_(context), holder_(holder) {}

  // Asks for a plan, and goes on until every result has its copies.
  void Survey();
  // Call it often. It plans again once members have changed, or the condition of some disk.
  void Tick();
  // What the last survey found, less whatever may have changed since.
  ResultsHealth Health();

 private:
  struct Situation {
    uint64_t conditions = 0;
    uint64_t own = 0;
    uint64_t together_in = 0;  // As in the catalog.

    bool operator==(const Situation&) const = default;
  };

  Situation Now() const;
  Nanos Period() const;
  // Whether some disk's condition has been seen to change since the survey began, even if back.
  bool Overtaken();
  // Whether the survey saw all results that were sealed with their copies in one zone.
  bool CoversTheSeal() const;
  // The next step, which is dropped if the members change first.
  template <typename F>
  auto UnlessOutdated(F step);
  void Take(const wire::PlanReply& reply, bool draining);
  void Report(const RepairPlan& plan, bool draining);
  void DropSurplus(Holdings surplus);
  void Rest();
  void Follow(RepairPlan plan);
  void CopyNext();
  void SurveyLater();

  Context& context_;
  Holder& holder_;
  Situation planned_for_;
  std::optional<Nanos> calm_until_;  // Set while there is nothing to do.
  std::deque<RepairPlan::Copy> copies_;
  BlockStore::Reason reason_ = BlockStore::Reason::kCopy;
  uint64_t epoch_ = 0;     // Of the plan.
  uint64_t failures_ = 0;  // Of copies. Each gives the next holder a turn.
  uint64_t seal_ = 0;
  Nanos expires_ = 0;
  Nanos not_lost_at_ = 0;  // When it was last in doubt that some result is gone.
  Nanos reported_at_ = 0;
  int lost_surveys_ = 0;  // Since that doubt.
  bool overtaken_ = false;
  ResultsHealth found_;
};

}  // namespace stitch::results
