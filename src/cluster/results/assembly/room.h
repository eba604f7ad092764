// The memory that assembly may take on this node. Each job reserves its share before it starts.
#pragma once

#include <array>
#include <deque>

#include "base/runtime/runtime.h"
#include "cluster/store/budget.h"

namespace stitch::results {

class Room {
 public:
  Room(Loop& loop, Budget& budget) : loop_(loop), budget_(budget) {}

  // Calls `granted` in a task of its own, and in order. Jobs that are not fresh have a half to
  // themselves, so no fresh one waits for them. One that is larger than its half runs alone there.
  void Reserve(uint64_t bytes, Rank rank, Task granted);
  void Release(uint64_t bytes, Rank rank);
  uint64_t half() const { return budget_.limit(Budget::kResultMemory) / 4; }

 private:
  struct Half {
    uint64_t used = 0;
    std::deque<std::pair<uint64_t, Task>> waiting;
  };

  void Grant(Half& half);

  Loop& loop_;
  Budget& budget_;
  std::array<Half, 2> halves_;
};

}  // namespace stitch::results
