// Decides whether the members that run may go on from what the meta store has.
//
// Half of the members are enough to go on, so that a cluster outlives one of two zones. But the
// other half may have gone on before, and the store may have lost that. So a node plans and seals
// only once one of these has ruled that out, and for as long as the store answers it without a
// break:
//
//  - More than half of the members find nothing missing in the store. New folders do not count.
//  - All members that the store marks live do, and collectors have had time to call.
//  - Every collector on the roster shows a signed seal that the store has.
//  - A member that it hears is already sure.
//
// A collector that shows a later seal overrules the last three.
#pragma once

#include <set>

#include "cluster/control/peers.h"
#include "trace/protocol/ingest.pb.h"

namespace stitch {

class Quorum {
 public:
  Quorum(Loop& loop, Control& control, Peers& peers);

  // Once this node has joined.
  void Start();

  bool Holds();
  // A collector has shown that other members went on from here, and too few run to tell how far.
  bool IsContradicted() { return control_.reachable() && IsBehindCollectors() && !Holds(); }
  // Of each call by a live collector.
  void NoteCollector(const pb::Credentials& shown);

 private:
  void Tick();
  // Whether the member has answered since the last break, and finds the store sound.
  bool IsPresent(NodeId node) const;
  bool HasMostMembers() const;
  bool HasAllLiveMembers() const;
  void NoteBreak();
  bool HasAllCollectors() const;
  bool IsBehindCollectors() const;

  Loop& loop_;
  Control& control_;
  Peers& peers_;
  bool started_ = false;
  Nanos since_ = 0;         // When the last break ended.
  uint64_t turn_then_ = 0;  // Of the latest seal.
  Nanos hears_until_ = 0;   // Collectors get until then to show their seals.
  bool sure_ = false;
  std::set<HostId> witnesses_;  // Since then, while it is not sure.
  pb::SignedSeal furthest_;     // The highest number and version that any collector has shown.
  int doubtful_ticks_ = 0;
  bool settling_ = false;
};

}  // namespace stitch
