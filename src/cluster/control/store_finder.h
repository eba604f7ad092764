// etcd's members may all move while a node is cut off from them. It then asks the other members.
#pragma once

#include "cluster/control/control.h"

namespace stitch {

class StoreFinder {
 public:
  // Serves "peer.locate".
  StoreFinder(Loop& loop, Network& network, const Control& control);

 private:
  void Watch();

  Loop& loop_;
  Network& network_;
  const Control& control_;
  size_t asked_ = 0;
};

}  // namespace stitch
