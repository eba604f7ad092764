#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "lab/fleet/random.h"
#include "lab/fleet/tape.h"
#include "trace/event/batch.h"

namespace stitch::fleet {

struct HostClock {
  Nanos boot = 0;  // The monotonic time at which the simulation starts.
  double drift = 0;
  Nanos offset = 0;

  Nanos Mono(Nanos time) const {
    return boot + time + static_cast<Nanos>(static_cast<double>(time) * drift);
  }
};

// Stands in for one host's collector.
class Renderer {
 public:
  Renderer(std::string host, StreamId stream, HostClock clock, bool live);

  // The batch up to the simulated time `end`. Later events wait for the next. Empties `tape`.
  // It is empty if a `live` host would go on filling it.
  std::string Render(Tape& tape, Nanos end, bool last);

  uint64_t events() const { return header_.first_event; }

 private:
  void Define(Id id, uint32_t period, Batch& batch);

  BatchHeader header_;
  KnownFiles files_;
  HostClock clock_;
  bool live_;
  Batch unsent_;
  Random random_;
  Nanos begin_ = 0;
  std::vector<Event> waiting_;
  absl::flat_hash_map<Id, ThreadInfo> threads_;
  absl::flat_hash_map<Id, ObjectInfo> objects_;
  std::vector<uint32_t> defined_in_{0};  // By id: the period in which it was last defined.
};

}  // namespace stitch::fleet
