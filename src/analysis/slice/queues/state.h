// What a host's processes do with queues. Most hosts have none, and then this is empty.
#pragma once

#include <memory>

#include "base/core/wire.h"

namespace stitch::slice {

struct Depot;  // In depot.h.

class HostQueues {
 public:
  HostQueues();
  HostQueues(HostQueues&&) noexcept;
  ~HostQueues();

  Depot* find() const { return depot_.get(); }
  Depot& depot();
  // Whether some thread takes messages, so that the steps of all threads must be shown to
  // ObserveWorkers.
  bool has_workers() const { return has_workers_; }
  void set_has_workers(bool has) { has_workers_ = has; }

  // What a build with other fields has saved is left out.
  void Save(WireWriter& out) const;
  void Load(WireReader& in);

 private:
  std::unique_ptr<Depot> depot_;
  bool has_workers_ = false;
};

}  // namespace stitch::slice
