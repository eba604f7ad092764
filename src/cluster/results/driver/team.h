#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/results/context.h"
#include "cluster/results/driver/layout.h"
#include "cluster/results/store/placement.pb.h"

namespace stitch::results {

// One of the linkers whose machine is much slower than the others'. Empty if there is none.
std::string SlowLinker(const pb::ControlState& state, const std::vector<NodeId>& slow_members,
                       const std::vector<std::string>& linkers);

// The nodes of one era: its linkers, and the disks of its partitions. They follow the load, and the
// era ends when others would be better.
class Team {
 public:
  // What a lane's earlier teams, and the other lane, mean for the choice.
  struct Wishes {
    size_t linkers = 0;               // 0: none yet.
    std::vector<std::string> former;  // Linkers. They stay if they can.
    std::vector<std::string> busy;    // The other lane's.
    std::set<std::string> silent;     // They link only if no other can. A preview leaves them out.
  };

  Team(Context& context, bool preview, Wishes wishes);

  // As many as there can be, up to what was wished for, or else `usual`. False if no node is fit.
  bool ChooseLinkers(size_t usual);
  // The era's steps need that live member from now on.
  void Use(const std::string& address);
  bool Uses(const std::string& address) const { return used_.contains(address); }
  // Takes note of a step's records, and with the first chooses the disks.
  void Weigh(uint64_t window_bytes, uint64_t step_bytes, uint64_t residue_bytes);
  // For how long the linkers took, which is the one part of a step that no other step overlaps.
  void NoteLinking(WindowRange windows, Nanos took, Rank rank);
  // Follows the cluster's members.
  void Review();

  // For the next era.
  void Remember(Wishes& wishes) const;

  // Some node that it has used is gone or going, or the copies are too few or in one zone. So what
  // it has stored must not be sealed.
  bool broken() const { return broken_; }
  // It should take no more steps.
  bool outgrown() const { return outgrown_; }
  const std::vector<std::string>& linkers() const { return linkers_; }
  // Whether any member is short of memory. A step waits for all that own streams or have its jobs.
  bool Tight() const;
  // For results, at the linker that has least.
  uint64_t Memory() const;
  // Only with its disks, copies and partitions.
  wire::Placement Place() const;
  // For one step's jobs, from partition 1 on.
  std::vector<std::string> Assemblers(Rank rank) const;

 private:
  Sites Fit() const;
  bool HasLostAMember() const;
  bool HasABusyLinker() const;
  std::vector<Layout::Candidate> Candidates() const;

  Context& context_;
  const bool preview_;
  const Wishes wishes_;
  uint64_t epoch_;      // The latest seen, like the next.
  size_t fit_ = 0;      // How many members it could use.
  Nanos steady_since_;  // When either changed.
  std::vector<std::string> linkers_;
  std::map<std::string, pb::Member> used_;  // As they were.
  size_t wanted_linkers_ = 0;
  Layout layout_;
  uint64_t linked_bytes_ = 0;
  Nanos busy_at_ = 0;   // When a window last needed more than a few of the partitions or linkers.
  Nanos overtime_ = 0;  // By how much linking has lately passed its part of the time.
  Nanos compared_at_ = 0;  // Its linkers' speeds.
  bool broken_ = false;
  bool outgrown_ = false;
};

}  // namespace stitch::results
