// Runs jobs on threads, as Shares decides.
//
// The kernel's priorities cannot do that: under a container's quota a nice thread runs on an idle
// core, and uses up the time of all. So a job whose turn is over sleeps in its next GiveWay. Its
// successor does not wait for that, since the job may be blocked on a disk.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>

#include "base/runtime/shares.h"
#include "base/system/thread_pool.h"

namespace stitch {

// For any thread.
class Workers {
 public:
  Workers(const char* fresh_name, const char* other_name, int most_cores);
  // Waits for the jobs that have started, and drops the rest.
  ~Workers();

  void set_cores(double cores);
  // If no thread can be had, the job runs on the caller's.
  void Run(const Demand& demand, Task work);

 private:
  struct Job {
    Rank rank = Rank::kFresh;
    Task work;
    bool started = false;
    bool runs = false;
    std::condition_variable resumed;
  };
  using Lock = std::unique_lock<std::mutex>;

  static void Pause();
  // Returns the jobs that are to start.
  std::vector<Shares::JobId> Decide();
  void Start(const std::vector<Shares::JobId>& ids, Lock& lock);
  void Work(Shares::JobId first, Lock& lock);

  const int most_cores_;
  std::mutex mutex_;
  Shares shares_;
  std::map<Shares::JobId, Job> jobs_;
  Shares::JobId next_id_ = 0;
  bool stopping_ = false;
  // Last, so that their threads end first.
  ThreadPool fresh_threads_;
  ThreadPool other_threads_;
};

}  // namespace stitch
