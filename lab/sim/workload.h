#pragma once

#include <map>
#include <vector>

#include "analysis/join/piece.h"
#include "lab/fleet/fleet.h"
#include "trace/ship/spool.h"

namespace stitch::trials {

// Small streams, and what they must come to.
struct Workload {
  std::vector<std::vector<QueuedBatch>> hosts;
  Tally events;  // From the batches' headers alone.
  // From one slicer for each host and one partition, with no cluster.
  std::map<Window, PieceHead> reference;
  Nanos start = 0;  // Cluster time.
  Nanos end = 0;
};

// Variants differ in hosts, shape, clock skew and the length of requests. Each is made once.
const Workload& WorkloadOf(uint64_t variant, Nanos duration);
// Enough hosts of uneven loads to share among several stitchers, and no incident.
const Workload& FleetOf(int hosts, Nanos duration);

}  // namespace stitch::trials
