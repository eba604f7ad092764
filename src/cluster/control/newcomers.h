// Keeps windows open for collectors that have begun to trace, and are not on the roster yet.
//
// Each window has one deadline for them: just after its own end, or the latest that was set for it
// or for an earlier one. A collector that says that it is coming sets one, and so does the end of
// a time in which one could not have said so. A deadline never holds up an earlier window, so the
// waits do not add up. See journal/cluster/one-deadline.md.
#pragma once

#include <map>

#include "cluster/control/control.h"
#include "cluster/control/peers.h"

namespace stitch {

inline bool IsAwaitedByJoin(const pb::ControlState::Refused& refused) {
  return !refused.given_up() && !refused.passed();
}

class Newcomers {
 public:
  Newcomers(Loop& loop, Network& network, Control& control, Peers& peers);

  void Start();
  // A stream that began at that cluster time needs a tenure. Its collector will say so again.
  void Expect(StreamId stream, Nanos begin);
  // The same, with no deadline: until it is on the roster or forgotten.
  void Hold(StreamId stream, Nanos begin) { expected_[stream] = {WindowOf(begin), INT64_MAX}; }
  // Expect, for the member that seals, if that is another.
  void PassOn(StreamId stream, Nanos begin);
  // It has had its answer.
  void Forget(StreamId stream) { expected_.erase(stream); }
  // The first unread window whose deadline has not passed.
  Window FirstAwaitedWindow();

 private:
  struct Deadline {
    Window from = 0;
    Nanos at = 0;  // On the steady clock.
  };

  void FollowState();
  void FollowMembers();
  // A host was out of reach for so long, from that window on. Others may have started behind the
  // same link.
  void NoteReturn(Nanos outage, Window from);
  void Listen(Window from, Nanos duration);

  Loop& loop_;
  Network& network_;
  Control& control_;
  const Peers& peers_;
  bool started_ = false;
  std::map<StreamId, Deadline> expected_;
  std::map<Window, Nanos> unheard_;  // The deadlines for those of which nothing is known.
  // As last seen.
  uint64_t roster_revision_ = 0;
  std::map<NodeId, uint64_t> incarnations_;
  NodeId sealer_ = 0;
  bool awaits_refused_ = false;
};

}  // namespace stitch
