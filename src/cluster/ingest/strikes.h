// Brings the strikes of this node's slicers to the control state: see control/set_aside.h.
#pragma once

#include <map>

#include "cluster/control/control.h"

namespace stitch {

class Strikes {
 public:
  Strikes(Loop& loop, Control& control) : loop_(loop), control_(control) {}

  // Keeps trying until it is stored.
  void Report(const SlicerCrash& crash);
  // Whether one of the stream's is not stored yet. Its slicer must wait for that, or it could crash
  // again and again with nobody counting.
  bool IsPending(StreamId stream) const { return pending_.contains(stream); }

 private:
  void Store(StreamId stream, const pb::Strike& strike);

  Loop& loop_;
  Control& control_;
  std::map<StreamId, int> pending_;
};

}  // namespace stitch
