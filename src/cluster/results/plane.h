#pragma once

#include <memory>

#include "base/runtime/runtime.h"
#include "cluster/control/options.h"
#include "cluster/control/view.h"
#include "cluster/store/budget.h"
#include "cluster/store/limited_disk.h"

namespace stitch {

// A node's part in joining, sealing, keeping and serving results. ClusterResults reads them.
class ResultsPlane {
 public:
  // Registers the handlers.
  ResultsPlane(Loop& loop, LimitedDisk& disk, Network& network, MetaStore& meta, ClusterView& view,
               Budget& budget, const NodeOptions& options);
  ~ResultsPlane();

  // Call it once the view's self, state and seal are valid.
  void Start();
  // Whether it has read its disk, and answers.
  bool ready() const;
  pb::Sealing sealing() const;

 private:
  class Plane;
  std::unique_ptr<Plane> plane_;
};

}  // namespace stitch
