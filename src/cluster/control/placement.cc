#include "cluster/control/placement.h"

#include "cluster/control/effort.h"
#include "cluster/control/zones.h"

namespace stitch {
namespace {

// A move costs a checkpoint and a copy, so a little imbalance is left alone.
constexpr double kImbalance = 0.2;
constexpr double kImbalanceWhenBusy = 0.1;
// While the seal of a busy cluster lags, only a node with this part of the load is given copies.
constexpr double kMuchIdler = 0.7;
// Of what a node does beside its streams, this part stays when the join does without it.
constexpr double kBesideTheJoin = 1.0 / 3;
constexpr int kMovesAtOnce = 4;
// Preparing competes with a node's own streams, so it takes no further one once it has this load.
constexpr int64_t kMostTaken = 512 << 10;
constexpr int64_t kTakenOneInIfBusy = 6;  // Or that part of the usual node's load.
// A light stream costs its stitchers more in messages than in bytes. An owner's light streams go to
// a few followers, so that they share those. Others are spread, for the sake of a takeover.
constexpr size_t kNeighbours = 3;
constexpr int64_t kLightLoad = 16 << 10;  // Of about 5,000 events a second.
constexpr int64_t kHeavyLoad = 4 * kLightLoad;
constexpr size_t kRegroupedForEachNode = 8;

}  // namespace

void MarkWhole(const pb::ControlState& state, pb::Tenure& tenure) {
  tenure.set_whole_epoch(tenure.epoch());
  tenure.set_whole_in(state.version() + 1);
  tenure.clear_holders();
  for (const NodeId node : {tenure.owner(), tenure.follower()}) {
    if (const pb::Member* member = FindById(state.members(), node)) {
      pb::Tenure::Holder& holder = *tenure.add_holders();
      holder.set_node(node);
      holder.set_incarnation(member->incarnation());
    }
  }
}

Placement::Placement(pb::ControlState& state, const std::set<NodeId>& failing, LoadOf load_of,
                     const std::map<NodeId, double>& slowness)
    : state_(state), load_of_(std::move(load_of)), copies_(CopiesOf(state)) {
  for (const bool take_failing : {false, true}) {
    if (possible()) break;
    for (const pb::Member& member : state.members()) {
      if (member.live() && !member.draining() && (take_failing || !failing.contains(member.id()))) {
        const auto known = slowness.find(member.id());
        nodes_[member.id()].slowness = known == slowness.end() ? 1 : known->second;
        nodes_[member.id()].zone = member.zone();
        nodes_[member.id()].starved = member.starved();
      }
    }
  }
  for (const pb::Member& member : state.members()) {
    if (member.live() && member.draining() && !failing.contains(member.id()))
      leaving_.insert(member.id());
  }
  spans_zones_ = SpanZones(nodes_, [](const auto& node) { return node.second.zone; });
  int64_t sum = 0;
  int64_t known = 0;
  for (const pb::Tenure& tenure : state.roster()) {
    sum += load_of_(tenure.id());
    known += load_of_(tenure.id()) != 0;
  }
  if (known > 0) usual_load_ = sum / known;
  groups_ = known > 0 && nodes_.size() > 2 * kNeighbours;
  for (const pb::Tenure& tenure : state.roster()) {
    Count(tenure, 1);
    for (const NodeId node : {tenure.next_owner(), tenure.next_follower()}) {
      if (nodes_.contains(node) && MustPrepare(tenure, node)) nodes_[node].taken += Weight(tenure);
    }
  }
  for (const auto& [node, load] : nodes_) {
    usual_owned_ += load.owned / std::ssize(nodes_);
    shared_load_ += load.owned * kSharedWork / (1 - kSharedWork) / std::ssize(nodes_);
  }
}

double Placement::Burden(const Load& load, int64_t Load::* role) const {
  const double beside = load.starved ? shared_load_ * kBesideTheJoin : shared_load_;
  return load.slowness * (load.*role + beside) - shared_load_;
}

int64_t Placement::Weight(const pb::Tenure& tenure) const {
  if (tenure.ending() != pb::NOT_ENDED) return 0;
  const int64_t load = load_of_(tenure.id());
  return load == 0 ? usual_load_ : load;
}

void Placement::Count(const pb::Tenure& tenure, int sign) {
  const int64_t weight = sign * Weight(tenure);
  const NodeId owner = IsMoving(tenure) ? tenure.next_owner() : tenure.owner();
  const NodeId follower = IsMoving(tenure) ? tenure.next_follower() : tenure.follower();
  if (nodes_.contains(owner)) nodes_[owner].owned += weight;
  if (nodes_.contains(follower)) nodes_[follower].followed += weight;
  pairs_[{owner, follower}] += weight;
}

void Placement::Assign(pb::Tenure& tenure, NodeId owner, NodeId follower) {
  Count(tenure, -1);
  tenure.set_owner(owner);
  tenure.set_follower(follower);
  tenure.set_epoch(tenure.epoch() + 1);
  tenure.clear_next_owner();
  tenure.clear_next_follower();
  Count(tenure, 1);
}

void Placement::SetPlan(pb::Tenure& tenure, NodeId owner, NodeId follower) {
  Count(tenure, -1);
  tenure.set_next_owner(owner);
  tenure.set_next_follower(follower);
  Count(tenure, 1);
}

// A light stream is caught up with sooner than another change of the state is made.
void Placement::Plan(pb::Tenure& tenure, NodeId owner, NodeId follower) {
  IsLight(tenure) ? Assign(tenure, owner, follower) : SetPlan(tenure, owner, follower);
}

NodeId Placement::Idlest(int64_t Load::* role) const {
  const auto with_one_more = [&](const auto& node) {
    return std::pair(spared_.contains(node.first),
                     Burden(node.second, role) + node.second.slowness * usual_load_);
  };
  return std::ranges::min_element(nodes_, {}, with_one_more)->first;
}

bool Placement::MayPair(NodeId one, NodeId other) const {
  return one != other && (!spans_zones_ || Apart(nodes_.at(one).zone, nodes_.at(other).zone));
}

std::vector<NodeId> Placement::NeighboursOf(NodeId owner) const {
  std::vector<NodeId> found;
  auto at = nodes_.find(owner);
  for (size_t left = nodes_.size(); left > 0 && found.size() < kNeighbours; --left) {
    if (++at == nodes_.end()) at = nodes_.begin();
    if (MayPair(owner, at->first) && !at->second.starved) found.push_back(at->first);
  }
  return found;
}

bool Placement::HasTakenEnough(const Load& load) const {
  return load.taken >= kMostTaken || (busy_ && load.taken > usual_owned_ / kTakenOneInIfBusy);
}

bool Placement::IsLight(const pb::Tenure& tenure) const {
  return groups_ && tenure.ending() == pb::NOT_ENDED && Weight(tenure) <= kLightLoad;
}

NodeId Placement::ChooseOwner(const pb::Tenure& tenure) const {
  if (nodes_.contains(tenure.owner())) return tenure.owner();
  // A holder has nothing to fetch.
  for (const pb::Tenure::Holder& holder : tenure.holders()) {
    if (nodes_.contains(holder.node())) return holder.node();
  }
  return Idlest(&Load::owned);
}

NodeId Placement::ChooseFollower(const pb::Tenure& tenure, NodeId owner) const {
  if (copies_ == 1) return 0;
  NodeId best = 0;
  std::tuple<bool, bool, double> least;
  const std::vector<NodeId> preferred =
      IsLight(tenure) ? NeighboursOf(owner) : std::vector<NodeId>();
  for (const auto& [node, load] : nodes_) {
    if (!MayPair(owner, node)) continue;
    // The pair's load is what this node takes over if the owner dies, so it is spread above all.
    const auto pair = pairs_.find({owner, node});
    const std::tuple cost(
        !Involves(tenure, node), std::ranges::count(preferred, node) == 0,
        Burden(load, &Load::followed) + (pair == pairs_.end() ? 0 : 4 * pair->second));
    if (best == 0 || cost < least) std::tie(best, least) = std::pair(node, cost);
  }
  return best;
}

void Placement::PlaceNew(pb::Tenure& tenure) {
  const NodeId owner = Idlest(&Load::owned);
  Assign(tenure, owner, ChooseFollower(tenure, owner));
  MarkWhole(state_, tenure);
}

bool Placement::Repair() {
  const auto can_serve = [&](NodeId owner, NodeId follower) {
    return nodes_.contains(owner) && (copies_ == 1 ? follower == 0 : nodes_.contains(follower));
  };
  const auto can_wait = [&](NodeId node) {
    return nodes_.contains(node) || leaving_.contains(node);
  };
  bool changed = false;
  for (pb::Tenure& tenure : *state_.mutable_roster()) {
    if (IsMoving(tenure) && !can_serve(tenure.next_owner(), tenure.next_follower())) {
      SetPlan(tenure, 0, 0);
      changed = true;
    }
    if (can_serve(tenure.owner(), tenure.follower())) continue;
    const bool waits = can_wait(tenure.owner()) && can_wait(tenure.follower());
    if (waits && IsMoving(tenure)) continue;
    const NodeId owner = ChooseOwner(tenure);
    const NodeId follower = ChooseFollower(tenure, owner);
    waits ? Plan(tenure, owner, follower) : Assign(tenure, owner, follower);
    changed = true;
  }
  return changed;
}

bool Placement::Complete(const std::function<bool(const pb::Tenure&)>& due) {
  bool moved = false;
  for (pb::Tenure& tenure : *state_.mutable_roster()) {
    if (!IsMoving(tenure) || (tenure.ending() == pb::NOT_ENDED && !due(tenure))) continue;
    Assign(tenure, tenure.next_owner(), tenure.next_follower());
    moved = true;
  }
  return moved;
}

bool Placement::Separate() {
  int moves = 0;
  for (pb::Tenure& tenure : *state_.mutable_roster()) {
    if (!nodes_.contains(tenure.owner()) || !nodes_.contains(tenure.follower()) ||
        MayPair(tenure.owner(), tenure.follower()) || IsMoving(tenure)) {
      continue;
    }
    Plan(tenure, tenure.owner(), ChooseFollower(tenure, tenure.owner()));
    if (++moves == std::max<int>(kMovesAtOnce, nodes_.size())) break;
  }
  return moves > 0;
}

bool Placement::Regroup(const Filter& may_move) {
  if (!groups_) return false;
  const auto load_of_pair = [&](NodeId owner, NodeId follower) {
    return pairs_[{owner, follower}];
  };
  size_t moves = 0;
  for (pb::Tenure& tenure : *state_.mutable_roster()) {
    const NodeId owner = tenure.owner();
    const int64_t load = load_of_(tenure.id());
    if (!nodes_.contains(owner) || tenure.ending() != pb::NOT_ENDED || load == 0 ||
        tenure.whole_epoch() != tenure.epoch() || IsMoving(tenure)) {
      continue;
    }
    std::vector<NodeId> choices = NeighboursOf(owner);
    const bool grouped = std::ranges::count(choices, tenure.follower()) > 0;
    if (grouped ? load < kHeavyLoad : load > kLightLoad) continue;
    if (grouped) {
      if (load_of_pair(owner, tenure.follower()) < 2 * load) continue;
      choices.clear();
      for (const auto& [node, other] : nodes_) {
        if (MayPair(owner, node) && !other.starved && !HasTakenEnough(other) &&
            load_of_pair(owner, node) + 2 * load < load_of_pair(owner, tenure.follower())) {
          choices.push_back(node);
        }
      }
    }
    std::erase_if(choices, [&](NodeId node) { return spared_.contains(node); });
    if (choices.empty() || !may_move(tenure.id())) continue;
    Plan(tenure, owner, std::ranges::min(choices, {}, [&](NodeId node) {
           return std::pair(load_of_pair(owner, node), nodes_[node].followed);
         }));
    nodes_[tenure.follower()].taken += load;
    moves += grouped ? kRegroupedForEachNode * kMovesAtOnce : 1;
    if (moves >= kRegroupedForEachNode * nodes_.size()) break;
  }
  return moves > 0;
}

bool Placement::Balance(const Filter& may_move) {
  if (Separate()) return true;
  // A starved node falls further behind with every round, so it sheds a step's streams at once.
  const auto on_starved = std::ranges::count_if(state_.roster(), [&](const pb::Tenure& tenure) {
    return nodes_.contains(tenure.owner()) && nodes_[tenure.owner()].starved;
  });
  int moves = 0;
  while (moves < std::max<int>(kMovesAtOnce, on_starved / 3) &&
         (MoveOne(&Load::owned, may_move, true) || MoveOne(&Load::owned, may_move) ||
          MoveOne(&Load::followed, may_move))) {
    ++moves;
  }
  return Regroup(may_move) || moves > 0;
}

bool Placement::SpreadSilent(const Filter& silent) {
  std::map<NodeId, int64_t> owed;
  std::vector<pb::Tenure*> movable;
  for (pb::Tenure& tenure : *state_.mutable_roster()) {
    if (Weight(tenure) == 0 || IsLight(tenure) || !silent(tenure.id())) continue;
    owed[IsMoving(tenure) ? tenure.next_owner() : tenure.owner()] += Weight(tenure);
    const auto to = nodes_.find(tenure.follower());
    if (to != nodes_.end() && !to->second.starved && !spared_.contains(to->first) &&
        nodes_.contains(tenure.owner()) && tenure.whole_epoch() == tenure.epoch() &&
        !IsMoving(tenure)) {
      movable.push_back(&tenure);
    }
  }
  bool moved = false;
  for (pb::Tenure* tenure : movable) {
    const NodeId from = tenure->owner();
    const NodeId to = tenure->follower();
    const int64_t weight = Weight(*tenure);
    if (5 * weight > 4 * (owed[from] - owed[to]) || HasTakenEnough(nodes_[to])) continue;
    owed[from] -= weight;
    owed[to] += weight;
    nodes_[to].taken += weight;
    Plan(*tenure, to, from);
    moved = true;
  }
  return moved;
}

bool Placement::MoveOne(int64_t Load::* role, const Filter& may_move, bool to_follower) {
  const bool owning = role == &Load::owned;
  std::vector<std::pair<double, NodeId>> by_burden;
  by_burden.reserve(nodes_.size());
  for (const auto& [node, load] : nodes_) by_burden.emplace_back(Burden(load, role), node);
  std::ranges::sort(by_burden);
  const auto [most, from] = by_burden.back();
  // Any other would have to hand the copy on afterwards, which makes two moves of one.
  if (busy_ && behind_ && !to_follower && by_burden[0].first > most * kMuchIdler) return false;
  if (to_follower && !nodes_[from].starved && !busy_) return false;
  std::vector<pb::Tenure*> movable;
  for (pb::Tenure& tenure : *state_.mutable_roster()) {
    if ((owning ? tenure.owner() : tenure.follower()) == from && nodes_.contains(tenure.owner()) &&
        tenure.whole_epoch() == tenure.epoch() && !IsMoving(tenure) && Weight(tenure) > 0 &&
        may_move(tenure.id()) && (owning || !IsLight(tenure))) {
      movable.push_back(&tenure);
    }
  }
  // The idlest may be in the wrong zone for all of them.
  for (const auto& [burden, to] : by_burden) {
    const double gap = most - burden;
    if (gap <= (busy_ ? kImbalanceWhenBusy : kImbalance) * most) break;
    // Each move is a change of the state that all nodes read, which light loads do not repay.
    if (groups_ && idle_ && !nodes_[from].starved && gap < kHeavyLoad && 3 * burden > most) break;
    if (spared_.contains(to) || (!to_follower && HasTakenEnough(nodes_[to]))) continue;
    const double slowness = (nodes_[from].slowness + nodes_[to].slowness) / 2;
    pb::Tenure* best = nullptr;
    for (pb::Tenure* tenure : movable) {
      if (!owning && !MayPair(tenure->owner(), to)) continue;
      if (to_follower && tenure->follower() != to) continue;
      // The move must narrow the gap by a good part, or noise in the loads would move it back.
      if (3 * slowness * Weight(*tenure) > 2 * gap) continue;
      if (!best || Weight(*tenure) > Weight(*best)) best = tenure;
    }
    if (!best) continue;
    nodes_[to].taken += Weight(*best);
    const NodeId follower = best->follower();
    if (owning) {
      Plan(*best, to, !nodes_.contains(follower) || MayPair(to, follower) ? follower : from);
    } else {
      Plan(*best, best->owner(), to);
    }
    return true;
  }
  return false;
}

}  // namespace stitch
