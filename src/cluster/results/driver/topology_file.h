#pragma once

#include <memory>
#include <span>

#include "analysis/join/topology.h"
#include "base/runtime/runtime.h"

namespace stitch::results {

// A node's copy of what the join has learned. It is kept in a file too, since hosts are never so
// late as after a restart of the whole cluster. Without the file, it is learned again.
class TopologyFile {
 public:
  TopologyFile(Loop& loop, Disk& disk) : loop_(loop), disk_(disk) {}

  // Blocks, and comes before any other call.
  void Load();
  void Add(std::span<const Topology::Fact> facts);
  // It never changes, so other threads may use it.
  const std::shared_ptr<const Topology>& snapshot() const { return topology_; }
  // Now and then it saves what has changed, and forgets what no longer holds.
  void Tick();

 private:
  Loop& loop_;
  Disk& disk_;
  std::shared_ptr<const Topology> topology_ = std::make_shared<Topology>();
  bool changed_ = false;
  Nanos next_save_ = 0;
  Nanos aged_at_ = loop_.Steady();
};

}  // namespace stitch::results
