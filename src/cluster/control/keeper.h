// Has most members sync a seal to their disks before any shows it. So a final answer outlives the
// meta store, and any majority of the members knows what is final.
//
// The node that made a seal asks at once. Any other asks if it is not told the outcome soon.
#pragma once

#include "cluster/control/control.h"

namespace stitch {

class SealKeeper {
 public:
  // Serves "peer.keep" and "peer.recall".
  SealKeeper(Loop& loop, Network& network, Control& control);

  // Fetches the state and the seal from a member, for when the meta store is away.
  void RecallFrom(NodeId node, Task done = [] {});

 private:
  struct Round;

  void Watch();
  void Confirm(Task done);
  void Count(Round& round, const std::optional<Message>& message);
  void Keep(const pb::KeepRequest& request, const Network::Respond& respond);
  bool Holds(const pb::SealMark& seal) const;

  Loop& loop_;
  Network& network_;
  Control& control_;
  std::shared_ptr<Round> round_;  // The latest.
  uint64_t watched_ = 0;          // The hash of the latest seal, at the last look.
  bool recalling_ = false;
};

}  // namespace stitch
