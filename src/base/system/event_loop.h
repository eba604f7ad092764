// The real loop. It sleeps in Asio's reactor, so a message reaches its handler on the thread that
// read it from the socket.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <map>
#include <random>
#include <thread>

#include "base/system/cpu_quota.h"
#include "base/system/system.h"
#include "base/system/workers.h"

namespace stitch {

class EventLoop final : public SystemLoop {
 public:
  using Timer = std::multimap<Nanos, Task>::iterator;

  explicit EventLoop(int compute_threads);
  ~EventLoop() override { Stop(); }

  Nanos Wall() override { return WallClock(); }
  Usage CpuUsage() override;
  Nanos Steady() override { return SteadyClock(); }
  uint64_t Random() override { return random_(); }
  void Post(Task task) override;
  void After(Nanos delay, Task task) override { StartTimer(delay, std::move(task)); }
  void Offload(Demand demand, Task work, Task done) override;
  void Await(const Task& task) override;
  void Stop() override;

  Timer StartTimer(Nanos delay, Task task);
  // Only before the timer's task has begun.
  void CancelTimer(Timer timer) { timers_.erase(timer); }

  boost::asio::io_context& io() { return io_; }

 private:
  void Run();
  void RunAside(Task work, Task done);
  void RunDueTimers();
  void CountCores(Nanos cpu);

  boost::asio::io_context io_{1};
  // Not Asio's timers, each of which costs system calls. These are the reactor's timeout, which is
  // in milliseconds, so neighbours share a wake-up.
  std::multimap<Nanos, Task> timers_;
  std::mt19937_64 random_;
  Usage usage_;
  struct Count {
    Nanos at = 0;
    Nanos cpu = 0;
    CoreTimes times;
  } counted_;
  bool stood_still_ = false;  // Since then.
  std::optional<Workers> compute_;
  std::optional<Workers> disk_;
  std::optional<ThreadPool> aside_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace stitch
