// Finds the hops that have been open for long, and who is at work on each.
#pragma once

#include <vector>

#include "analysis/slice/host.h"

namespace stitch::slice {

struct Stuck {
  OpenHop* hop = nullptr;
  const Thread* worker = nullptr;
  bool queued = false;  // No worker has taken it. `worker` is one of those that could.
  Nanos answered = 0;   // Since when only its loop has kept it from its call's answer, or 0.
};

// The oldest and the newest of each endpoint. A pool's worker names its request only by replying,
// so until then the requests are dealt to the busy workers in order.
std::vector<Stuck> FindStuckHops(Host& host);

}  // namespace stitch::slice
