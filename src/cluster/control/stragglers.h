// Relieves a member that does not get the CPU that it asks for, as beside a noisy neighbour.
//
// Each step of a member's `relief` takes a tenth of its streams, if the others have room for them.
// While it has any, the member goes last in line for planning and coordinating, and the join does
// without it. See journal/cluster/stragglers.md.
#pragma once

#include <map>
#include <vector>

#include "cluster/control/beat.pb.h"
#include "cluster/control/state.h"

namespace stitch {

// The members in the order in which they take duties: the live ones first.
std::vector<const pb::Member*> InLine(const pb::ControlState& state);
// The first of them that is live and does not drain, or null. Two nodes may both think that they
// coordinate for a while, which costs time and nothing else.
const pb::Member* Coordinator(const pb::ControlState& state);
// How many times a stream counts on this member.
double HandicapOf(const pb::Member& member);

class Stragglers {
 public:
  using BeatOf = std::function<const pb::Beat&(NodeId)>;

  // Call it several times a second.
  void Observe(const pb::ControlState& state, const BeatOf& beat_of, Nanos steady);
  // Takes the steps that are due, and returns whether there were any.
  bool Relieve(pb::ControlState& state) const;

 private:
  // Since when each has held, at this relief.
  struct Spell {
    uint32_t relief = 0;
    Nanos starved_since = 0;
    Nanos easy_since = 0;
    // In cores: what it used when it was last starved, what it uses now, and what it could.
    double capacity = 0;
    double cpu = 0;
    double cores = 0;
    double used = 0;        // Over the last several seconds.
    bool deprived = false;  // It could get clearly fewer than most members, when last starved.
  };
  // The members that take what a starved one sheds.
  struct Others {
    int count = 0;
    double cpu = 0;  // The mean.
  };

  uint32_t ReliefAfter(const Spell& spell) const;

  std::map<NodeId, Spell> spells_;
  Others others_;
  double usual_cores_ = 0;
  Nanos now_ = 0;
};

}  // namespace stitch
