// Keeps the control state in step with what the heartbeats say: who is live, where tenures are,
// which are whole, which have ended and which can leave.
//
// Every node has a planner, and the one that most members name acts. Two at once would only waste
// work: each change is a compare-and-swap, and none relies on a suspicion being true.
#pragma once

#include <set>

#include "cluster/control/control.h"
#include "cluster/control/peers.h"
#include "cluster/control/placement.h"
#include "cluster/control/silences.h"

namespace stitch {

// A placement of `state` under the loads, speeds and disks that `peers` has heard of.
Placement PlacementOf(pb::ControlState& state, const Peers& peers);
std::vector<NodeId> SlowMembersOf(const pb::ControlState& state, const Peers& peers);

class Planner {
 public:
  Planner(Loop& loop, Control& control, Peers& peers);

  void Start() { Tick(); }
  const HostWait& patience() const { return patience_; }

 private:
  void Tick();
  void NoteFalls();
  bool Chosen() const;
  bool Plan(Control::Edit& edit, bool round);
  bool CompleteMoves(Placement& placement);
  bool Balance(Placement& placement) const;
  bool MarkLiving(pb::ControlState& state) const;
  bool AcceptProposals(pb::ControlState& state) const;
  bool RemoveSealed(Control::Edit& edit);
  void TrimDepartures();
  bool RemoveDrained(pb::ControlState& state) const;

  Loop& loop_;
  Control& control_;
  Peers& peers_;
  bool planning_ = false;
  std::set<uint8_t> grown_groups_;  // Of departures, since they were last trimmed.
  struct Falls {
    bool live = false;
    std::optional<Nanos> latest;
    Nanos shaky_until = 0;
  };
  std::map<NodeId, Falls> falls_;
  std::map<TenureId, Nanos> planned_at_;  // Of those that are moving.
  HostWait patience_{loop_, control_, peers_};
  Silences silences_{control_, peers_, patience_};
  Nanos next_round_ = 0;
  // What the last plan was made from.
  std::set<NodeId> living_;
  uint64_t version_ = 0;
  uint64_t proposals_ = 0;
};

}  // namespace stitch
