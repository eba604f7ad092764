#include "base/system/thread_pool.h"

#include <unistd.h>

#include <tuple>

namespace stitch {

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  for (Worker& worker : workers_) {
    worker.wake.notify_one();
    if (worker.thread.joinable()) worker.thread.join();
  }
}

void ThreadPool::Run(Task&& job) {
  std::unique_lock lock(mutex_);
  if (running() >= most_threads_) return waiting_.push_back(std::move(job));
  if (idle_.empty()) idle_.push_back(&workers_.emplace_back());
  Worker& worker = *idle_.back();
  try {
    if (worker.ended && worker.thread.joinable()) worker.thread.join();
    if (worker.ended) worker.thread = std::thread([this, &worker] { Work(worker); });
  } catch (const std::system_error&) {
    if (running() == 0) throw;
    return waiting_.push_back(std::move(job));
  }
  idle_.pop_back();
  worker.ended = false;
  worker.job = std::move(job);
  lock.unlock();
  worker.wake.notify_one();
}

void ThreadPool::Work(Worker& worker) {
  pthread_setname_np(pthread_self(), name_);
  // On Linux this changes the calling thread alone.
  if (niceness_ != 0) std::ignore = nice(niceness_);
  std::unique_lock lock(mutex_);
  while (!stopping_ && !worker.ended) {
    lock.unlock();
    std::exchange(worker.job, nullptr)();
    lock.lock();
    if (waiting_.empty()) {
      idle_.push_back(&worker);
      worker.ended =
          !worker.wake.wait_for(lock, patience_, [&] { return worker.job || stopping_; });
    } else {
      worker.job = std::move(waiting_.front());
      waiting_.pop_front();
    }
  }
}

}  // namespace stitch
