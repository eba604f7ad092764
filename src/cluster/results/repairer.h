#pragma once

#include <deque>
#include <functional>

#include "cluster/results/atlas.h"
#include "cluster/results/holder.h"

namespace stitch::results {

// What one node should do about copies. Every node works it out for itself from its own survey.
struct RepairPlan {
  struct Copy {
    Series series;
    WindowRange windows;
    std::string from;
  };

  std::deque<Copy> copies;   // To fetch, the most needed first.
  std::vector<Series> lost;  // No node that answered holds some of their windows.
  bool whole = true;         // All but the lost has its copies on `staying`.
  bool needed = false;       // This node holds something that has too few copies on `staying`.
};

// `before` is a catalog from before the survey.
RepairPlan PlanRepair(const Atlas& atlas, const Catalogs& before,
                      const std::vector<std::string>& staying, const std::string& self, int copies);

// Brings final results back to their number of copies, on nodes that do not drain.
class Repairer {
 public:
  // `surveyed` gets the floors that the nodes want.
  Repairer(Site& site, Holder& holder, std::function<void(const wire::Floors&)> surveyed)
      : site_(site), holder_(holder), surveyed_(std::move(surveyed)) {}

  void Survey();

 private:
  void Report(const RepairPlan& plan, bool verified, bool draining);
  void Follow(RepairPlan plan);
  void CopyNext();
  void SurveyAfter(Nanos delay);

  Site& site_;
  Holder& holder_;
  std::function<void(const wire::Floors&)> surveyed_;
  std::deque<RepairPlan::Copy> copies_;
  uint64_t epoch_ = 0;  // Of the plan.
  uint64_t seal_ = 0;
  Nanos expires_ = 0;
  Nanos not_lost_at_ = 0;  // When it was last in doubt that some result is gone.
  bool warned_ = false;
};

}  // namespace stitch::results
