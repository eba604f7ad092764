// Sends recordings to a cluster as their collectors would have.
#pragma once

#include <string>
#include <vector>

#include "trace/ship/sender.h"

namespace stitch {

struct ReplayOptions {
  ClusterAccess cluster;
  std::vector<std::string> paths;
  double speed = 1;    // Recorded seconds per second. Infinite: as fast as the cluster takes them.
  bool shift = false;  // Moves the recordings to now, as new streams.
};

struct ReplayOutcome {
  ShipCounts counts;  // `lost` includes what the recordings say that their collectors lost.
  Nanos duration = 0;
  bool interrupted = false;  // A stop was requested, and a later run can go on.
};

// Returns when all is acknowledged. Throws Error; for a bad recording, before anything is sent.
ReplayOutcome Replay(const ReplayOptions& options);

}  // namespace stitch
