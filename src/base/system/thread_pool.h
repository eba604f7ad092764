#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/runtime/runtime.h"

namespace stitch {

// Gives each job to the thread that was busy last, and starts a thread only when none is idle. So a
// light load keeps few threads' buffers in memory, and those in the cache. A thread that stays
// idle for `patience` ends, so that the buffers of one burst do not stay for ever.
class ThreadPool {
 public:
  static constexpr std::chrono::seconds kPatience{10};

  // Its threads add `niceness` to the process's.
  ThreadPool(const char* name, size_t most_threads, std::chrono::nanoseconds patience = kPatience,
             int niceness = 0)
      : name_(name), most_threads_(most_threads), patience_(patience), niceness_(niceness) {}
  // Waits for the jobs that are running, and drops the rest.
  ~ThreadPool();

  // If no thread runs and none can be started, it throws std::system_error and leaves `job` whole.
  void Run(Task&& job);

 private:
  struct Worker {
    std::condition_variable wake;
    Task job;
    std::thread thread;
    bool ended = true;
  };

  size_t running() const { return workers_.size() - idle_.size(); }
  void Work(Worker& worker);

  const char* const name_;
  const size_t most_threads_;
  const std::chrono::nanoseconds patience_;
  const int niceness_;
  std::mutex mutex_;
  std::deque<Worker> workers_;
  std::vector<Worker*> idle_;
  std::deque<Task> waiting_;
  bool stopping_ = false;
};

}  // namespace stitch
