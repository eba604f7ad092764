// What each node should do about copies. Pure.
#pragma once

#include <deque>

#include "cluster/results/store/copy_count.h"

namespace stitch::results {

inline constexpr uint32_t kAnyFullness = UINT32_MAX;

struct RepairTerms {
  Sites staying;
  int copies = 2;
  bool member_away = false;  // One that is down, and expected back with its disk.
  // Otherwise the oldest results give way to copies, by an operator's order.
  bool must_fit = true;
  std::map<std::string, uint64_t> turns;  // Each chooses among the holders that a node reads from.
};

struct RepairPlan {
  struct Copy {
    Series series;
    WindowRange windows;
    std::string from;
    uint32_t while_below = 0;  // At this fullness, it may be another node's turn or nobody's.
  };

  std::deque<Copy> copies;   // To fetch, the most needed first.
  bool stand_ins = false;    // Those may prove needless.
  Holdings surplus;          // Where this node's stand-ins have.
  std::vector<Series> lost;  // No node that answered holds some of their windows.
  bool verified = true;      // Every node whose copies count holds what it says.
  bool ailing = false;       // Some node does not count.
  bool whole = true;         // All but the lost has its copies on `staying`.
  bool apart = true;         // And in different zones, if those span any.
  bool needed = false;       // This node holds something with too few verified copies on `staying`.
};

// For each node that answered, by its address. `before` is a catalog from before the survey.
using RepairPlans = std::map<std::string, RepairPlan>;
RepairPlans PlanRepair(const Inventory& inventory, const Catalogs& before,
                       const RepairTerms& terms);

inline uint32_t FullnessFor(const wire::Survey::Fullness& fullness, const Series& series) {
  return series.category == Category::kGraphs ? fullness.graphs() : fullness.kept();
}

}  // namespace stitch::results
