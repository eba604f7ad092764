// Chooses each tenure's owner and follower. Pure.
//
// A move that can wait is only planned at first, so that no host is late for it. See
// journal/cluster/planned-moves.md.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <utility>

#include "cluster/control/state.h"

namespace stitch {

// Makes the owner and the follower the tenure's holders.
void MarkWhole(const pb::ControlState& state, pb::Tenure& tenure);

class Placement {
 public:
  // A tenure's measured load, or 0 if it is unknown.
  using LoadOf = std::function<uint64_t(TenureId)>;
  using Filter = std::function<bool(TenureId)>;

  // Nodes in `failing` are used only if there are too few others. A node that `slowness` leaves out
  // is of average speed.
  Placement(pb::ControlState& state, const std::set<NodeId>& failing, LoadOf load_of,
            const std::map<NodeId, double>& slowness = {});

  // Whether there are enough nodes for every copy. If not, nothing below may be called.
  bool possible() const { return std::ssize(nodes_) >= copies_; }

  // Places a tenure that has no batches yet.
  void PlaceNew(pb::Tenure& tenure);
  // Moves tenures off the nodes that cannot serve them, or drain. Like the next and Balance, it
  // returns whether it changed any.
  bool Repair();
  // Makes the planned moves that are `due`. Repair must come first.
  bool Complete(const std::function<bool(const pb::Tenure&)>& due);
  // Nodes have little CPU to spare, so Balance leaves less imbalance alone.
  void set_busy(bool busy) { busy_ = busy; }
  // The seal lags, so a new copy has to take all that waits for it too.
  void set_behind(bool behind) { behind_ = behind; }
  // Most have plenty, so it leaves much more.
  void set_idle(bool idle) { idle_ = idle; }
  bool idle() const { return idle_; }
  // Balance gives this node nothing more.
  void Spare(NodeId node) { spared_.insert(node); }
  // Moves a few tenures: those whose copies share a zone, and then from the busiest nodes to the
  // idlest, if they differ by much. It also regroups followers.
  bool Balance(const Filter& may_move = [](TenureId) { return true; });
  // Hosts that were cut off together return together, and final results wait for the owner with the
  // largest backlog. So their streams are evened out meanwhile, by swapping roles with their
  // followers.
  bool SpreadSilent(const Filter& silent);

 private:
  struct Load {
    int64_t owned = 0;
    int64_t followed = 0;
    int64_t taken = 0;  // In this round, or by moves that are still planned.
    double slowness = 1;
    bool starved = false;
    std::string zone;
  };

  int64_t Weight(const pb::Tenure& tenure) const;
  // The load that would keep a node of average speed as busy.
  double Burden(const Load& load, int64_t Load::* role) const;
  void Count(const pb::Tenure& tenure, int sign);
  void Assign(pb::Tenure& tenure, NodeId owner, NodeId follower);
  void SetPlan(pb::Tenure& tenure, NodeId owner, NodeId follower);
  void Plan(pb::Tenure& tenure, NodeId owner, NodeId follower);
  NodeId Idlest(int64_t Load::* role) const;
  NodeId ChooseOwner(const pb::Tenure& tenure) const;
  NodeId ChooseFollower(const pb::Tenure& tenure, NodeId owner) const;
  // Whether two nodes that can serve may have both copies of something.
  bool MayPair(NodeId one, NodeId other) const;
  // The next few nodes by id that may follow it, which take its light streams.
  std::vector<NodeId> NeighboursOf(NodeId owner) const;
  bool HasTakenEnough(const Load& load) const;
  bool IsLight(const pb::Tenure& tenure) const;
  bool Separate();
  // Moves light streams' copies to those, and spreads again the ones that have grown heavy there.
  bool Regroup(const Filter& may_move);
  // With `to_follower`, an owner and its follower swap their roles, so that nothing is copied.
  bool MoveOne(int64_t Load::* role, const Filter& may_move, bool to_follower = false);

  pb::ControlState& state_;
  LoadOf load_of_;
  int copies_;
  bool spans_zones_ = false;
  bool groups_ = false;  // There are enough nodes for that to matter, and some load is known.
  bool busy_ = false;
  bool behind_ = false;
  bool idle_ = false;
  std::set<NodeId> spared_;
  std::set<NodeId> leaving_;  // They drain, and can serve until others are prepared.
  int64_t usual_load_ = 1;
  int64_t usual_owned_ = 0;  // By a node.
  // The load that costs as much as what each node does beside its streams.
  double shared_load_ = 0;
  std::map<NodeId, Load> nodes_;  // Those that can serve.
  std::map<std::pair<NodeId, NodeId>, int64_t> pairs_;
};

}  // namespace stitch
