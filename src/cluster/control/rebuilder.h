// Puts the state, the seal and the registry back into a meta store that was wiped or rolled back,
// or in which a blank cluster has been founded since: see founding.h.
//
// Each node that finds that out compares its memory with the other members'. Once more than half
// have lost their store too, the one that knows most writes what it knows. Any seal that was shown
// is on the disk of one of them: see keeper.h. Half will do if the others' disks were all replaced.
//
// No member can register a new address meanwhile, so each leaves its own in the store.
#pragma once

#include "cluster/control/control.h"
#include "trace/protocol/admin.pb.h"

namespace stitch {

inline constexpr std::string_view kCompareMethod = "peer.compare";

class Rebuilder {
 public:
  // Serves kCompareMethod.
  Rebuilder(Loop& loop, Network& network, Control& control);

  // `drain --force`, while the store has gone back. The rebuild then needs more than half of the
  // other members, and leaves that one out.
  pb::AdminReply ForceOut(NodeId node);

 private:
  using Memories = std::map<NodeId, pb::Memory>;
  using Writes = std::map<std::string, std::optional<std::string>>;

  void Watch();
  void LeaveAddress(const Control::Ruins& ruins);
  void Compare(const pb::Memory& theirs, const Network::Respond& respond);
  void Decide(const Memories& heard, const Control::Ruins& ruins);
  // `others` has the store's keys of the registry and of the exporters' places.
  void Rebuild(uint64_t generation, const Entries& ruins, const Entries& others);
  // In as many transactions as it takes, while the stamp is still `claim`. `last` comes at once.
  void Write(int64_t claim, const std::shared_ptr<Writes>& writes, const Writes& last);

  Loop& loop_;
  Network& network_;
  Control& control_;
  bool busy_ = false;
  // Since the store went back: who was silent in the last round, and whom operators have given up.
  std::set<NodeId> silent_;
  std::set<NodeId> forced_out_;
};

}  // namespace stitch
