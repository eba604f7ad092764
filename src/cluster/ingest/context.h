#pragma once

#include "base/runtime/lifetime.h"
#include "cluster/control/control.h"
#include "cluster/control/peers.h"
#include "cluster/ingest/flow.h"
#include "cluster/ingest/slicing_queue.h"
#include "cluster/ingest/storage.h"
#include "cluster/ingest/strikes.h"

namespace stitch {

// What the parts of the ingest plane share. It outlives them all.
struct IngestContext {
  Loop& loop;
  Network& network;
  Control& control;
  Peers& peers;
  Storage& storage;
  Flow& flow;
  SlicingQueue& queue;
  Strikes& strikes;
  Budget& budget;
  const NodeOptions& options;
  pb::NodeCounters& counters;
  uint64_t incarnation = 0;
};

}  // namespace stitch
