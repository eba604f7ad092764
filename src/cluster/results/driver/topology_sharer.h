#pragma once

#include <memory>

#include "base/core/throttle.h"
#include "cluster/results/context.h"

namespace stitch::results {

// Keeps the coordinator's topology on two more nodes, where its successor will look. A light load
// is joined on one node, and while a host is late the topology cannot be learned again.
class TopologySharer {
 public:
  explicit TopologySharer(Context& context);

  // On the coordinator.
  void Poke();

 private:
  Context& context_;
  std::shared_ptr<const Topology> shared_;
  uint64_t epoch_ = 0;  // Of the members that it was shared with.
  Throttle sharing_{2 * kSecond};
};

}  // namespace stitch::results
