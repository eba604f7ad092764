// The real loop. It sleeps in gRPC's completion queue, so a message reaches its handler on the
// thread that read it from the socket.
#pragma once

#include <grpcpp/alarm.h>
#include <grpcpp/server_builder.h>

#include <atomic>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "system/system.h"
#include "system/thread_pool.h"

namespace stitch {

class EventLoop final : public SystemLoop {
 public:
  using Timer = std::multimap<Nanos, Task>::iterator;
  using Completion = std::function<void(bool ok)>;

  // The tag for one gRPC operation on `queue()`. `completion` runs on the loop.
  static void* Tag(Completion completion) { return new Completion(std::move(completion)); }

  explicit EventLoop(int compute_threads);
  ~EventLoop() override;

  Nanos Wall() override { return WallClock(); }
  Nanos Steady() override { return SteadyClock(); }
  uint64_t Random() override { return random_(); }
  void Post(Task task) override;
  void After(Nanos delay, Task task) override { StartTimer(delay, std::move(task)); }
  void Offload(Pool pool, Task work, Task done) override;
  void Await(const Task& task) override;
  void Stop() override;

  Timer StartTimer(Nanos delay, Task task);
  // Only before the timer's task has begun.
  void CancelTimer(Timer timer) { timers_.erase(timer); }

  grpc::ServerCompletionQueue* queue() { return queue_.get(); }
  // A server can only use a queue that its own builder made.
  grpc::ServerBuilder& server_builder() { return server_builder_; }

 private:
  void Run();
  void RunDueTimers();
  void RunPosted();
  void Poll();

  grpc::ServerBuilder server_builder_;
  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::multimap<Nanos, Task> timers_;
  std::mt19937_64 random_;
  std::optional<ThreadPool> compute_pool_;
  std::optional<ThreadPool> disk_pool_;
  std::atomic<bool> stopping_ = false;

  std::mutex mutex_;  // Guards the next four.
  std::vector<Task> posted_;
  bool sleeping_ = false;
  bool alarm_set_ = false;
  grpc::Alarm alarm_;

  std::thread thread_;
};

}  // namespace stitch
