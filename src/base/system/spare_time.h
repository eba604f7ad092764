// Keeps the jobs that yield to the CPU time that the process has left over.
//
// Under a quota, a nice thread runs on an idle core and takes as much as any other. So once it has
// started, such a job pauses in GiveWay while the process is using all that it may.
#pragma once

#include <atomic>
#include <mutex>

#include "base/runtime/runtime.h"

namespace stitch {

Nanos ThreadCpuTime();

// For any thread.
class SpareTime {
 public:
  explicit SpareTime(double cores) : cores_(cores) {}

  void set_cores(double cores);
  // Runs `work` on this thread, with those pauses.
  void Run(const Task& work);
  // How long a job should pause, if the process has used so much by now.
  Nanos Pause(Nanos steady, Nanos process_cpu);
  // The CPU time of its jobs so far.
  Nanos used() const { return used_; }

 private:
  static void Wait();
  double ShareOfAThread();

  std::atomic<Nanos> used_ = 0;
  std::mutex mutex_;
  double cores_;
  Nanos seen_at_ = 0;
  Nanos seen_cpu_ = 0;
  double credit_ = 0;  // In nanoseconds of CPU time.
};

}  // namespace stitch
