// Decides, for the planner, when the join goes on without a silent host and when it waits for it
// again. See journal/cluster/stored-is-not-final.md.
#pragma once

#include <optional>
#include <unordered_map>

#include "cluster/control/patience.h"

namespace stitch {

// What is known of an open tenure whose owner serves it.
struct Hearing {
  Nanos silence = 0;         // As in its Report.
  bool unsliced = false;     // Likewise.
  bool has_gone_on = false;  // It has reached another window since its gap was opened.
  Nanos waited = 0;          // The part of its silence in which other hosts got through.
  bool others_stay = false;  // Some stream that will not be given up has more for the join.
  bool pressed = false;      // As in EndOfWait.
};

// Pure.
std::optional<LifeEvent> Judge(const pb::Tenure& tenure, const Hearing& hearing,
                               const NodeOptions& options);

class Silences {
 public:
  Silences(const Control& control, const Peers& peers, const HostWait& patience)
      : control_(control), peers_(peers), patience_(patience) {}

  // After each look that `patience` takes.
  void Observe();
  // Moves tenures to their stages, and opens and closes their gaps. Returns whether it changed any.
  bool Plan(pb::ControlState& state) const;
  // Stores roughly how long each host has been silent, for an owner that restarts.
  bool NoteLengths(pb::ControlState& state) const;

 private:
  // Null unless its present owner serves it.
  const pb::Report* ReportOf(const pb::Tenure& tenure) const;
  Nanos WaitedFor(const pb::Tenure& tenure) const;
  Nanos LengthToStore(const pb::Tenure& tenure) const;
  bool Apply(LifeEvent event, pb::Tenure& tenure) const;

  const Control& control_;
  const Peers& peers_;
  const HostWait& patience_;
  Nanos observed_at_ = 0;  // By its clock.
  std::unordered_map<TenureId, Nanos> waited_;
};

}  // namespace stitch
