#pragma once

#include <array>

#include "trace/event/event.h"

namespace stitch {

// Some kernels now and then run no program at a switch or a wake, and do not count that. It shows
// when a thread acts without having got a CPU, or gets one without having been woken.
class Omissions {
 public:
  // How many events must be missing before this one.
  int Before(const Event& event) {
    if (event.time <= blind_until_) return 0;
    if (event.type == Type::kWake) {
      // A wake can come before the switch that it undoes.
      State& woken = Of(event.object);
      woken = woken == kRunning || woken == kRunningAndWoken ? kRunningAndWoken : kRunnable;
    }
    if (event.type != Type::kExit && event.type != Type::kSwitchOut &&
        event.type != Type::kSwitchIn)
      return 0;
    // A thread that is woken into a throttled group has a switch out with no switch in.
    if (event.type == Type::kSwitchOut && static_cast<Off>(event.flags) == Off::kThrottled) {
      Of(event.thread) = kRunnable;
      return 0;
    }
    State& state = Of(event.thread);
    const int missing =
        (state == kAsleep ? 1 : 0) + (state >= kRunnable && event.type != Type::kSwitchIn ? 1 : 0);
    if (event.type == Type::kSwitchOut) {
      const bool sleeps = static_cast<Off>(event.flags) != Off::kPreempted;
      state = sleeps && state != kRunningAndWoken ? kAsleep : kRunnable;
    } else if (state != kRunningAndWoken) {
      state = kRunning;
    }
    return missing;
  }

  // Events up to then are known to be missing, and have been counted.
  void Forget(Nanos until) {
    threads_.fill({});
    blind_until_ = until;
  }

 private:
  enum State : uint8_t { kRunning, kRunningAndWoken, kRunnable, kAsleep };

  struct Thread {
    Id id = 0;
    State state = kRunningAndWoken;  // Nothing can be missing after this.
  };

  State& Of(Id id) {
    Thread& thread = threads_[id % threads_.size()];
    if (thread.id != id) thread = {id};
    return thread.state;
  }

  std::array<Thread, 1 << 12> threads_{};
  Nanos blind_until_ = 0;
};

}  // namespace stitch
