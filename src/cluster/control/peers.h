// Heartbeats. They tell who is alive sooner than a lease could, and carry the owners' reports.
//
// A few members, the watchers, exchange beats with all. The planner and the member that coordinates
// the join are among them, and get every report. Two other members meet only in a slow round of
// probes, which finds a broken link. So an ordinary member's traffic does not grow with the
// cluster.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/core/throttle.h"
#include "cluster/control/agreed_clock.h"
#include "cluster/control/effort.h"
#include "cluster/control/keeper.h"
#include "cluster/control/reports.h"

namespace stitch {

class Peers {
 public:
  struct Hooks {
    // Adds this node's use and counters, and its reports if the beat `has_reports`.
    std::function<void(pb::Beat&)> describe;
    Task on_progress;  // Some tenure has completed a window.
  };

  Peers(Loop& loop, Network& network, Control& control, SealKeeper& keeper, Hooks hooks);

  void Start(uint64_t incarnation);

  // Tells every live member now that the state has changed.
  void Announce();
  // Asks every live member for its reports. `done` is told whether all answered.
  void GatherReports(Control::Done done);
  // The same without reports, after which BeatOf is fresh for those that answered.
  void CallRoll(Control::Done done) { BeatAll(OwnBeat(false), std::move(done)); }
  // Brings this node's reports to the planner now.
  void TellPlanner();

  // False too for a member that calls this one but cannot be called. A member that this one only
  // probes is heard until a probe fails.
  bool Hears(NodeId node) const;
  // The same, with no allowance for a member whose heap has overflowed.
  bool HasJustHeard(NodeId node) const;
  // As in ClusterView.
  bool Falters(NodeId node) const;
  bool HasAnsweredSince(NodeId node, Nanos steady) const;
  // Marked live, and heard. The mark alone may be stale: it takes a planner and the meta store.
  bool IsUp(NodeId node) const;
  // Whether neither this node nor any watcher that it hears has heard the member for long.
  bool NobodyHears(const pb::Member& member) const;
  // How many of the tenure's holders are up, and have run ever since they were whole.
  int CopiesAtHand(const pb::Tenure& tenure) const;
  const AgreedClock& clock() const { return clock_; }
  AgreedClock& clock() { return clock_; }
  // As in ClusterView.
  Nanos Now() const;
  bool starved() const { return starved_; }
  // The upper median of the members' clocks, each as it was last heard.
  Nanos NowOrLater() const;
  // The member that this node would have change the placement; 0 if there is none.
  NodeId Planner() const;
  // Those that this node takes for watchers and hears, in the order in which they would plan.
  const std::vector<NodeId>& watchers() const { return watchers_; }
  bool IsWatcher(NodeId node) const { return std::ranges::count(watchers_, node) > 0; }
  // Whether every beat to that member carries reports.
  bool GetsAllReports(NodeId node) const;
  // The member's latest beat, without its reports. It is empty until there is one.
  const pb::Beat& BeatOf(NodeId node) const;
  // As the coordinator has it. If that is not heard, the seal waits for it.
  const pb::Sealing& sealing() const;

  Reports& reports() { return reports_; }
  const Reports& reports() const { return reports_; }
  // As in ClusterView.
  Progress ProgressOf(const pb::Tenure& tenure) const;
  // Whether the member's logs are full, and have mostly been so for this long.
  bool FullFor(NodeId node, Nanos time) const;
  // Its host is back, and so far behind that it is sliced in spare time.
  bool HasBacklog(const pb::Tenure& tenure) const;

 private:
  struct Peer {
    // Beyond its allowance, so it may be negative.
    Nanos Silence(Nanos now) const;
    Nanos Allowance() const;
    // A time in its latest beat, less our steady clock.
    Nanos Reading(Nanos time) const { return time - beat.steady_clock() + steady_lead.value_or(0); }

    uint64_t incarnation = 0;
    Nanos heard_at = 0;
    Nanos reached_at = 0;  // When it last answered a call.
    // It or this node is a watcher, so the two times above are kept fresh.
    bool close = true;
    bool among_starved = false;
    std::optional<Nanos> unanswered_since;  // If it is not close, and probes fail.
    pb::Beat beat;
    std::shared_ptr<const bool>
        hung_up;                  // Of its latest call, unless it has been heard since that.
    uint64_t reports_number = 0;  // Of its latest beat with reports.
    // Its steady clock less ours. A beat's delay makes this look lower than it is.
    std::optional<Nanos> steady_lead;
    Nanos full_for = 0;
    Nanos briefed_at = 0;  // When it last got relayed reports from this node.
  };

  void Tick();
  void FollowState();
  void ChooseWatchers();
  void SetClose(const pb::Member& member, bool close);
  bool IsDue(const pb::Member& member, bool slow_round) const;
  void CompareEfforts();
  void CompareClocks();
  pb::Beat OwnBeat(bool with_reports);
  void Answer(const Message& message, const Network::Respond& respond);
  void Brief(NodeId node, pb::Beat& reply);
  void BeatAll(const pb::Beat& beat, Control::Done done);
  void Exchange(const pb::Member& member, Message beat, Control::Done done = [](bool) {});
  // `prompt`: it is known not to have been long on its way.
  bool Receive(pb::Beat beat, bool prompt = false);
  Nanos WatchedUntil() const;
  Nanos SilenceOf(NodeId node) const;
  bool AllWatch() const;

  Loop& loop_;
  Network& network_;
  Control& control_;
  SealKeeper& keeper_;
  Hooks hooks_;
  Reports reports_;
  uint64_t incarnation_ = 0;
  uint64_t beats_ = 0;
  uint64_t ticks_ = 0;
  Nanos ticked_at_ = 0;
  AgreedClock clock_;
  Nanos compared_at_ = 0;
  std::optional<Nanos> slowest_clock_;  // Less our steady one.
  Throttle clock_complaints_{60 * kSecond};
  Throttle address_complaints_{60 * kSecond};
  bool starved_ = false;
  bool telling_ = false;
  std::pair<uint64_t, Nanos> unread_state_;  // A version that a peer had first, and since when.
  EffortMeter meter_;
  std::map<NodeId, Peer> peers_;  // Every member, this one too.
  std::vector<pb::Member> line_;  // As InLine has them.
  std::vector<NodeId> watchers_;
  std::vector<NodeId> doubtful_;  // No others can be missed by the next tick.
  NodeId coordinator_ = 0;
  // Of the open tenures: those that each member follows, and those that this one owns.
  std::map<NodeId, std::vector<TenureId>> followed_;
  pb::Overview overview_;  // As this node last made it,
  Nanos overview_at_ = 0;  // and when.
};

}  // namespace stitch
