// How nodes join and leave, and an operator's commands.
#pragma once

#include "cluster/control/control.h"
#include "cluster/control/peers.h"
#include "cluster/control/rebuilder.h"
#include "trace/protocol/admin.pb.h"

namespace stitch {

class Membership {
 public:
  Membership(Loop& loop, Network& network, Control& control, Peers& peers, Rebuilder& rebuilder,
             const NodeOptions& options);

  // Registers a new incarnation of this node, trying until it works. From then on the node is
  // stopped if it is no longer a member. It is stopped at once if another runs on its data folder,
  // or if that was drained. `on_copy` tells that its files are not those that it wrote.
  void Join(bool on_copy, Task joined);

  uint64_t incarnation() const { return incarnation_; }

 private:
  using Command = std::function<pb::AdminReply(pb::ControlState& state, bool& changed)>;

  // Calls `done` unless the process that last registered this node's disk still runs.
  void RuleOutOriginal(int tries, Task done);
  // The same by what other members hear. Its beats have been seen to go on up to `last_beat`.
  void AskWitnesses(int tries, uint64_t last_beat, Task done);
  void StopAsACopy();
  // Stops the node, and returns true, if its address is a name that leads to another machine too.
  bool GiveUpSharedName(const pb::ControlState& state);
  bool Register(bool on_copy, pb::ControlState& state);
  void FollowSeal();
  void Vouch();
  void FollowState();
  void Run(Command command, Network::Respond respond);

  Loop& loop_;
  Network& network_;
  Control& control_;
  const Peers& peers_;
  const NodeOptions& options_;
  const uint64_t incarnation_;
  bool joined_ = false;
  bool complained_ = false;
  bool vouching_ = false;
  struct Sighting {  // Of a seal with a new number.
    uint64_t number = 0;
    uint64_t version = UINT64_MAX;  // Of the state.
    Nanos at = INT64_MIN;
  };
  Sighting last_seal_;
  // The first that was made while the meta store answered this node, as it has ever since.
  Sighting watched_seal_;
  pb::ControlState known_;  // The members as last seen, and no more.
};

}  // namespace stitch
