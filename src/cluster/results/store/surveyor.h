// Plans the repair of all nodes from one survey, so that a change of members does not have each of
// them ask all others. They ask the coordinator's.
#pragma once

#include "cluster/results/context.h"
#include "cluster/results/store/repair.pb.h"
#include "cluster/results/store/repair_plan.h"

namespace stitch::results {

inline constexpr Method<wire::PlanRequest, wire::PlanReply> kPlan{"peer.results.plan"};

RepairPlan FromWire(const wire::PlanReply& reply);

class Surveyor {
 public:
  explicit Surveyor(Context& context);

  // How long a caller may have to wait.
  static Nanos Patience(const pb::ControlState& state);

 private:
  using Callers = std::vector<std::pair<wire::PlanRequest, Network::Respond>>;

  void Schedule();
  void Survey();
  RepairTerms TermsFor(const Callers& callers);

  Context& context_;
  Callers waiting_;  // For the next survey to begin.
  Nanos not_before_ = 0;
};

}  // namespace stitch::results
