#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "trace/event/event.h"

namespace stitch {

// Puts the events of all CPUs in time order. Those of one instant keep theirs.
class Merger {
 public:
  // Append to this, in any order.
  std::vector<Event>& pending() { return pending_; }

  // Takes out those from before `until`. They are valid until the next call.
  std::span<Event> Release(Nanos until);

 private:
  std::vector<Event> pending_;
  std::vector<Event> sorted_;
  std::vector<uint32_t> buckets_;
};

}  // namespace stitch
