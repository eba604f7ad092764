// Lets slicing jobs go to the scheduler, but no more unpacked slicers than fit in memory.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/runtime/runtime.h"

namespace stitch {

class SlicingQueue {
 public:
  struct Job {
    uint64_t bytes = 0;  // Of memory, that it takes only while it runs.
    Task work;
    Task done;
    Demand demand{.kind = Demand::kSlice};
    uint64_t state_bytes = 0;  // Of a slicer that it also saves or restores.
  };

  // Memory for a slicer that has none of its own, from one job to the next.
  class Turn {
   public:
    Turn(SlicingQueue& queue, uint64_t bytes) : queue_(queue), bytes_(bytes) { ++queue.turns_; }
    Turn(const Turn&) = delete;
    ~Turn();

    void Resize(uint64_t bytes);

   private:
    SlicingQueue& queue_;
    uint64_t bytes_;
  };

  SlicingQueue(Loop& loop, uint64_t memory) : loop_(loop), memory_(memory) {}

  // As Loop::Offload. Jobs that take memory start in order, and one over the limit runs alone.
  // Fresh jobs with little input share a thread's wake-up.
  void Run(Job job);
  // It waits in line with the jobs that take memory. `granted` is called in a task of its own.
  void AskForTurn(uint64_t bytes, std::function<void(std::unique_ptr<Turn>)> granted);
  // Whether those who have turns should end them soon, and whether at once, since they have grown.
  bool contended() const { return !awaiting_memory_.empty() || overdrawn(); }
  bool overdrawn() const { return turns_ > 1 && used_ > Room(); }
  // For jobs that take memory, while the process has none to spare.
  void set_one_at_a_time(bool on) { one_at_a_time_ = on; }

 private:
  uint64_t Room() const { return one_at_a_time_ ? 0 : memory_; }
  void Dispatch();
  void Start(Job job);
  void Gather(Job job);
  void StartGathered();

  Loop& loop_;
  const uint64_t memory_;
  bool one_at_a_time_ = false;
  uint64_t used_ = 0;
  int turns_ = 0;
  std::vector<Job> gathered_;
  uint64_t gathered_bytes_ = 0;
  std::deque<Job> awaiting_memory_;  // One with no work is for a turn.
};

}  // namespace stitch
