#pragma once

#include "cluster/control/control.h"
#include "cluster/control/peers.h"
#include "cluster/ingest/flow.h"
#include "cluster/ingest/slicing_queue.h"
#include "cluster/ingest/storage.h"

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
  Budget& budget;
  const NodeOptions& options;
  pb::NodeCounters& counters;
  uint64_t incarnation = 0;
};

// Makes callbacks that do nothing once their object is gone, or has called Reset.
class Lifetime {
 public:
  template <typename Callback>
  auto Guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... arguments) {
      if (!alive.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }
  void Reset() { token_ = std::make_shared<bool>(); }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace stitch
