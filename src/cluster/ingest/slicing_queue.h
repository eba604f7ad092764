// Decides when slicing jobs run: fresh data first, and no more unpacked slicers than fit in memory.
#pragma once

#include <cstdint>
#include <deque>

#include "base/runtime/runtime.h"

namespace stitch {

class SlicingQueue {
 public:
  struct Job {
    uint64_t bytes = 0;    // That it takes only while it runs.
    bool backlog = false;  // No fresh answer waits for it.
    Task work;
    Task done;
  };

  SlicingQueue(Loop& loop, uint64_t memory, int threads)
      : loop_(loop), memory_(memory), threads_(threads) {}

  // As Loop::Offload. Jobs that take memory start in order, and one over the limit runs alone. A
  // backlog gets the threads that fresh jobs leave idle, and always one, so that it never starves.
  void Run(Job job);
  // For jobs that take memory, while the process has none to spare.
  void set_one_at_a_time(bool on) { one_at_a_time_ = on; }

 private:
  void Dispatch();
  void Start(Job job);

  Loop& loop_;
  const uint64_t memory_;
  const int threads_;
  bool one_at_a_time_ = false;
  uint64_t used_ = 0;
  // Jobs that run, or wait for memory.
  int fresh_ = 0;
  int backlog_ = 0;
  std::deque<Job> awaiting_thread_;
  std::deque<Job> awaiting_memory_;
};

}  // namespace stitch
