// Heartbeats between every two members. They tell who is alive sooner than a lease could, and carry
// each owner's reports, so that every node knows every tenure's progress.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>

#include "base/core/throttle.h"
#include "cluster/control/beat.pb.h"
#include "cluster/control/control.h"
#include "cluster/control/effort.h"

namespace stitch {

class Peers {
 public:
  struct Hooks {
    std::function<void(pb::Beat&)> describe;  // Adds this node's reports, use and counters.
    Task on_progress;                         // Some tenure has completed a window.
  };

  Peers(Loop& loop, Network& network, Control& control, Hooks hooks);

  void Start(uint64_t incarnation);

  // Exchanges beats with every member now. `done` is told whether all the live ones answered.
  void BeatAll(Control::Done done = [](bool) {});
  // Brings this node's reports to the planner now.
  void TellPlanner();
  // Merges a report, of this node's or another's.
  void Note(const pb::Report& report);

  // False too for a member that calls this one but cannot be called.
  bool Hears(NodeId node) const;
  // The cluster's clock: this node's, unless that is far from the middle one of those that it
  // hears.
  Nanos Now() const;
  // The upper median of the members' clocks, each as it was last heard.
  Nanos NowOrLater() const;
  // The member that this node would have change the placement; 0 if there is none.
  NodeId Planner() const;
  // The member's latest beat, without its reports. It is empty until there is one.
  const pb::Beat& BeatOf(NodeId node) const;
  // The furthest progress reported, with the rest of the report of the latest epoch.
  const pb::Report& ReportOf(TenureId tenure) const;
  Progress ProgressOf(const pb::Tenure& tenure) const;
  const pb::Mark& AcknowledgedOf(const pb::Tenure& tenure) const;
  IngestTotals Totals() const;
  // Whether each open tenure's present owner has reported how much is acknowledged.
  bool KnowsEveryMark() const;
  // Counts the reports that asked for a change of the state.
  uint64_t proposals() const { return proposals_; }

 private:
  struct Peer {
    uint64_t incarnation = 0;
    Nanos heard_at = 0;
    Nanos reached_at = 0;  // When it last answered a call.
    pb::Beat beat;
    Nanos clock = 0;  // Its wall clock less our steady one.
  };

  void Tick();
  void FollowState();
  void MeasureEffort();
  void CompareClocks();
  Message OwnBeat();
  void Exchange(const pb::Member& member, Message beat, Control::Done done);
  bool Receive(pb::Beat beat);
  Nanos SilenceOf(NodeId node) const;

  Loop& loop_;
  Network& network_;
  Control& control_;
  Hooks hooks_;
  uint64_t incarnation_ = 0;
  uint64_t beats_ = 0;
  uint64_t proposals_ = 0;
  Nanos ticked_at_ = 0;
  std::optional<Nanos> borrowed_clock_;  // Less our steady one, if our wall clock is outvoted.
  Throttle clock_complaints_{60 * kSecond};
  Throttle address_complaints_{60 * kSecond};
  bool telling_ = false;
  EffortMeter meter_;
  std::map<NodeId, Peer> peers_;  // Every member, this one too.
  std::unordered_map<TenureId, pb::Report> reports_;
};

}  // namespace stitch
