#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "base/core/hash.h"
#include "base/runtime/runtime.h"

namespace stitch::sim {

// Simulated time and chance. One thread runs everything, in an order that the seed fixes.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : state_(Mix(seed)) {}

  Nanos now() const { return now_; }
  void After(Nanos delay, Task task);
  void RunFor(Nanos duration);
  // Returns false if `condition` did not come to hold within `limit`.
  bool RunUntil(const std::function<bool()>& condition, Nanos limit);

  uint64_t Random() { return Mix(state_ += 0x9e3779b97f4a7c15); }
  // Both ends are included.
  int64_t Between(int64_t low, int64_t high) {
    return low + static_cast<int64_t>(Random() % static_cast<uint64_t>(high - low + 1));
  }
  bool Chance(double probability) {
    return static_cast<double>(Random() >> 11) * 0x1p-53 < probability;
  }

 private:
  uint64_t state_;
  Nanos now_ = 0;
  std::multimap<Nanos, Task> queue_;  // Equal times keep their order.
};

}  // namespace stitch::sim
