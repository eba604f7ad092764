#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "trace/event/event.h"

namespace stitch {

// Puts the events of all CPUs in time order. Those of one instant keep theirs.
class Merger {
 public:
  // Replaces `pending` by the events that the last release held back. Append to it, in any order.
  void Resume(std::vector<Event>& pending) const { pending.assign(held_.begin(), held_.end()); }

  // Gives those from before `until`, which are valid until the next call, and holds back the rest.
  std::span<Event> Release(std::span<const Event> pending, Nanos until);

 private:
  Nanos released_ = 0;
  std::span<const Event> held_;  // Of `sorted_`.
  std::vector<Event> sorted_;
  std::vector<uint32_t> buckets_;
};

}  // namespace stitch
