#include "base/sim/scheduler.h"

#include <algorithm>

namespace stitch::sim {

void Scheduler::After(Nanos delay, Task task) {
  queue_.emplace(now_ + std::max<Nanos>(delay, 0), std::move(task));
}

void Scheduler::RunFor(Nanos duration) {
  RunUntil([] { return false; }, duration);
}

bool Scheduler::RunUntil(const std::function<bool()>& condition, Nanos limit) {
  const Nanos deadline = now_ + limit;
  while (!condition()) {
    if (queue_.empty() || queue_.begin()->first > deadline) {
      now_ = deadline;
      return condition();
    }
    auto next = queue_.extract(queue_.begin());
    now_ = next.key();
    next.mapped()();
  }
  return true;
}

}  // namespace stitch::sim
