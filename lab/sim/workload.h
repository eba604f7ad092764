#pragma once

#include <map>
#include <set>
#include <vector>

#include "analysis/join/piece.h"
#include "lab/fleet/fleet.h"
#include "trace/ship/spool.h"

namespace stitch::trials {

// Its host, its start in cluster time, its length, its connection and how many events it has.
using HopId = std::tuple<std::string, Nanos, Nanos, uint64_t, uint64_t>;
HopId IdOf(const Hop& hop);
// Those that have ended.
void AddHopsOf(const Bytes& graphs, std::multiset<HopId>& hops);

// Small streams, and what they must come to.
struct Workload {
  std::vector<std::vector<QueuedBatch>> hosts;
  Tally events;  // From the batches' headers alone.
  // From one slicer for each host and one partition, with no cluster.
  std::map<Window, PieceHead> reference;
  std::vector<Bytes> graphs;
  Nanos start = 0;  // Cluster time.
  Nanos end = 0;
};

// Variants differ in hosts, shape, clock skew and the length of requests. Each is made once.
const Workload& WorkloadOf(uint64_t variant, Nanos duration);
// The same, but one ledger is not traced, and each host takes a new address at some time. Its
// connections keep their keys.
const Workload& WanderingWorkloadOf(uint64_t variant, Nanos duration);
// That of WorkloadOf(0), but each host's clock steps forward by `step`, within 300 ms of the
// others.
const Workload& SteppingWorkloadOf(Nanos step, Nanos duration);
// Enough hosts of uneven loads to share among several stitchers, and no incident.
const Workload& FleetOf(int hosts, Nanos duration);

}  // namespace stitch::trials
