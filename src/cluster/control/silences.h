// Decides, for the planner, when the join goes on without a silent host and when it waits for it
// again. See journal/cluster/stored-is-not-final.md.
#pragma once

#include <map>
#include <optional>

#include "base/core/throttle.h"
#include "cluster/control/life.h"
#include "cluster/control/peers.h"

namespace stitch {

// What is known of an open tenure whose owner serves it.
struct Hearing {
  Nanos silence = 0;         // As in its Report.
  bool unsliced = false;     // Likewise.
  bool has_gone_on = false;  // It has reached another window since its gap was opened.
  // For how long other streams have been ahead of it. While none is, the cluster may be the one
  // that is cut off.
  std::optional<Nanos> behind_for;
  bool others_stay = false;  // Some stream that will not be given up has more for the join.
  bool logs_are_full = false;
};

// Pure.
std::optional<LifeEvent> Judge(const pb::Tenure& tenure, const Hearing& hearing,
                               const NodeOptions& options);

class Silences {
 public:
  Silences(Loop& loop, const Control& control, const Peers& peers)
      : loop_(loop), control_(control), peers_(peers) {}

  // On every member that may have to plan.
  void Observe();
  // Moves tenures to their stages, and opens and closes their gaps. Returns whether it changed any.
  bool Plan(pb::ControlState& state) const;
  // Stores roughly how long each host has been silent, for an owner that restarts.
  bool NoteLengths(pb::ControlState& state) const;

 private:
  // Null unless its present owner serves it.
  const pb::Report* ReportOf(const pb::Tenure& tenure) const;
  bool Apply(LifeEvent event, const pb::Report& report, pb::Tenure& tenure) const;

  Loop& loop_;
  const Control& control_;
  const Peers& peers_;
  Throttle looks_{kWindowLength};
  std::map<TenureId, Nanos> behind_since_;  // On the steady clock.
};

}  // namespace stitch
