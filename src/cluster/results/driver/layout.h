// Which nodes a driver's partitions are on.
//
// Each partition costs calls, syncs and a summary for every window.
// So their number follows the load, and they move on from time to time, so that all disks fill.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/control/options.h"
#include "cluster/store/budget.h"

namespace stitch::results {

struct Layout {
  // A node that could be chosen.
  struct Candidate {
    std::string address;
    double disk_used = 0;  // The share of its limit.
    bool links = false;
    std::string zone;
  };

  // With at least `least` partitions if there are so many candidates, and the linkers first.
  static Layout Choose(std::vector<Candidate> candidates, size_t least);
  // How many of so many nodes a driver with so many partitions uses.
  static size_t NodesFor(size_t partitions, size_t nodes);

  // The nodes that should have a partition's results, the best first.
  std::vector<std::string> HoldersOf(uint32_t partition, uint64_t era) const;
  bool SpansZones() const;
  // Whether two of its nodes may have both copies of something.
  bool MayPair(const std::string& one, const std::string& other) const;

  // The first have the partitions, and the rest only copies.
  std::vector<std::string> nodes;
  size_t partitions = 0;
  std::vector<std::string> zones;  // Of each node.
};

// The bytes of one window's records that a partition should have at most.
uint64_t BytesForAPartition(const NodeOptions& options, const Budget& budget);
// The bytes of records after which a partition should move to an emptier disk.
uint64_t BytesBeforeMoving(const Budget& budget);

}  // namespace stitch::results
