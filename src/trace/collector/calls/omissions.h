#pragma once

#include <array>

#include "trace/event/event.h"

namespace stitch {

// Some kernels now and then run no program at a switch or a wake, and do not count that. It shows
// when a thread acts without having got a CPU, or gets one without having been woken.
class Omissions {
 public:
  // How many events must be missing before this one. Types come in no pattern, so it has tables in
  // place of branches.
  int Before(const Event& event) {
    if (event.time <= blind_until_) return 0;
    const Id id = event.type == Type::kWake ? event.object : event.thread;
    const Move move = kMoves[static_cast<size_t>(event.type) % kTypes][event.flags % kOffs];
    Thread& thread = threads_[move == kNone ? kSlots : id % kSlots];
    const Change change = kChanges[move][thread.id == id ? thread.state : kRunningAndWoken];
    thread = {id, change.state};
    return change.missing;
  }

  // Events up to then are known to be missing, and have been counted.
  void Forget(Nanos until) {
    threads_.fill({});
    blind_until_ = until;
  }

 private:
  // Nothing can be missing after kRunningAndWoken. A wake can come before the switch that it
  // undoes.
  enum State : uint8_t { kRunning, kRunningAndWoken, kRunnable, kAsleep, kStates };
  // A thread that is woken into a throttled group has a switch out with no switch in.
  enum Move : uint8_t { kNone, kWoken, kActs, kComes, kPreempted, kSleeps, kThrottled };

  struct Thread {
    Id id = 0;
    State state = kRunningAndWoken;
  };
  struct Change {
    State state;
    uint8_t missing;
  };

  static constexpr size_t kTypes = 32, kOffs = 4, kSlots = 1 << 12;
  static constexpr auto kMoves = [] {
    std::array<std::array<Move, kOffs>, kTypes> moves{};
    moves[static_cast<size_t>(Type::kWake)].fill(kWoken);
    moves[static_cast<size_t>(Type::kExit)].fill(kActs);
    moves[static_cast<size_t>(Type::kSwitchIn)].fill(kComes);
    moves[static_cast<size_t>(Type::kSwitchOut)] = {kPreempted, kSleeps, kSleeps, kThrottled};
    return moves;
  }();
  // By move, and by the state before it.
  static constexpr Change kChanges[][kStates] = {
      {{kRunningAndWoken, 0}, {kRunningAndWoken, 0}, {kRunningAndWoken, 0}, {kRunningAndWoken, 0}},
      {{kRunningAndWoken, 0}, {kRunningAndWoken, 0}, {kRunnable, 0}, {kRunnable, 0}},
      {{kRunning, 0}, {kRunningAndWoken, 0}, {kRunning, 1}, {kRunning, 2}},
      {{kRunning, 0}, {kRunningAndWoken, 0}, {kRunning, 0}, {kRunning, 1}},
      {{kRunnable, 0}, {kRunnable, 0}, {kRunnable, 1}, {kRunnable, 2}},
      {{kAsleep, 0}, {kRunnable, 0}, {kAsleep, 1}, {kAsleep, 2}},
      {{kRunnable, 0}, {kRunnable, 0}, {kRunnable, 0}, {kRunnable, 0}}};

  std::array<Thread, kSlots + 1> threads_{};  // The last is for events that are no move.
  Nanos blind_until_ = 0;
};

}  // namespace stitch
