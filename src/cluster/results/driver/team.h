#pragma once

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
  explicit Team(Context& context);

  // As many as there can be, up to `wanted`, and if possible none of those two sets, and else the
  // `former`. False if no node is fit.
  bool ChooseLinkers(size_t wanted, const std::set<std::string>& laggards,
                     const std::vector<std::string>& busy, const std::vector<std::string>& former);
  // Takes note of a step's records, and with the first chooses the disks.
  void Weigh(uint64_t window_bytes, uint64_t step_bytes, uint64_t residue_bytes);
  // Too many hops wait for these linkers.
  void NoteCramped() { wanted_linkers_ = 2 * linkers_.size(); }
  // Follows the cluster's members.
  void Review();

  // Some linker is gone, or the copies would be in one zone.
  bool broken() const { return broken_; }
  // It should take no more steps.
  bool outgrown() const { return outgrown_; }
  const std::vector<std::string>& linkers() const { return linkers_; }
  bool MayHaveMoreLinkers() const { return linkers_.size() < MostLinkers(); }
  size_t wanted_linkers() const { return wanted_linkers_; }  // For the next era.
  // For results, at the linker that has least.
  uint64_t Memory() const;
  // Only with its disks, copies and partitions.
  wire::Placement Place() const;
  // For one step's jobs, from partition 1 on.
  std::vector<std::string> ChooseAssemblers(bool yields);

 private:
  size_t MostLinkers() const;
  std::vector<Layout::Candidate> Candidates() const;

  Context& context_;
  uint64_t epoch_;      // The latest seen, like the next.
  size_t fit_ = 0;      // How many members it could use.
  Nanos steady_since_;  // When either changed.
  std::vector<std::string> linkers_;
  std::vector<pb::Member> members_;  // Those, as they were.
  size_t wanted_linkers_ = 0;
  Layout layout_;
  uint64_t linked_bytes_ = 0;
  Nanos busy_at_ = 0;  // When a window last needed more than a few of the partitions or linkers.
  Nanos compared_at_ = 0;  // Its linkers' speeds.
  bool broken_ = false;
  bool outgrown_ = false;
};

}  // namespace stitch::results
