// Runs the jobs that have a packed slicer open, no more at once than fit in memory.
#pragma once

#include <cstdint>
#include <deque>

#include "base/runtime/runtime.h"

namespace stitch {

class Workbench {
 public:
  Workbench(Loop& loop, uint64_t limit) : loop_(loop), limit_(limit) {}

  // As Loop::Offload. Jobs start in order, and one that is over the limit runs alone.
  void Run(uint64_t bytes, Task work, Task done);

 private:
  struct Job {
    uint64_t bytes = 0;
    Task work;
    Task done;
  };

  void StartWhatFits();

  Loop& loop_;
  const uint64_t limit_;
  uint64_t used_ = 0;
  std::deque<Job> waiting_;
};

}  // namespace stitch
