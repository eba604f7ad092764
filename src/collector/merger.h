#pragma once

#include <cstddef>
#include <vector>

#include "event/event.h"

namespace stitch {

// Puts the events of all CPUs in time order.
class Merger {
 public:
  explicit Merger(size_t cpus) : lanes_(cpus) {}

  // A CPU's events are in order, but for those of an interrupt that broke into another's making.
  void Add(size_t cpu, const Event& event) {
    std::vector<Event>& lane = lanes_[cpu];
    lane.push_back(event);
    for (size_t i = lane.size() - 1; i > 0 && lane[i - 1].time > lane[i].time; --i) {
      std::swap(lane[i - 1], lane[i]);
    }
  }

  // Appends those from before `until` to `out`, and keeps the rest.
  void Release(Nanos until, std::vector<Event>& out);

 private:
  std::vector<std::vector<Event>> lanes_;
};

}  // namespace stitch
