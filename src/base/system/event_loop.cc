#include "base/system/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <cmath>
#include <ctime>
#include <future>
#include <system_error>

#include "base/core/give_way.h"
#include "base/core/log.h"
#include "base/system/cpu_quota.h"
#include "base/system/subprocess.h"

namespace stitch {
namespace {

// Disk jobs mostly sleep in a sync, so their number does not follow the cores.
constexpr int kDiskThreads = 8;
constexpr int kLowestPriority = 19;
constexpr Nanos kLongestSleep = 60 * kSecond;
// Quotas and neighbours change at any time, but that matters little to a process that is idle.
constexpr Nanos kCpuBetweenCounts = 50 * kMillisecond;
constexpr Nanos kTimeBetweenCounts = 10 * kSecond;
// A timer that is so late is the first sign.
constexpr Nanos kStandstill = 50 * kMillisecond;
constexpr double kCoreMemory = 0.5;  // In seconds.

Nanos ThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

std::mt19937_64 SeededGenerator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

std::unique_ptr<SystemLoop> StartLoop(int compute_threads) {
  return std::make_unique<EventLoop>(compute_threads);
}

EventLoop::EventLoop(int compute_threads)
    : random_(SeededGenerator()),
      compute_(std::in_place, "stitch-compute", "stitch-spare", compute_threads),
      disk_(std::in_place, "stitch-disk", "stitch-disk", kDiskThreads),
      aside_(std::in_place, "stitch-aside", 1, ThreadPool::kPatience, kLowestPriority),
      thread_([this] { Run(); }) {}

void EventLoop::CountCores(Nanos cpu) {
  stood_still_ = false;
  const double allowed = usage_.quota = AllowedCores();
  // More threads would overdraw the quota, and then the loop stands still until that is repaid.
  if (!stopping_) compute_->set_cores(allowed);
  const Count before = std::exchange(counted_, {Steady(), cpu, ReadCoreTimes()});
  const double seconds = static_cast<double>(counted_.at - before.at) / kSecond;
  const double reach = TimeWithinReach(before.times, counted_.times,
                                       static_cast<double>(cpu - before.cpu) / kSecond);
  const bool told = before.times.idle + before.times.programs > 0 && reach > 0;
  usage_.cores = std::min(allowed, std::lerp(usage_.cores, told ? reach / seconds : allowed,
                                             std::min(seconds / kCoreMemory, 1.0)));
}

Loop::Usage EventLoop::CpuUsage() {
  usage_.cpu = std::clock() * (kSecond / CLOCKS_PER_SEC) + SubprocessCpu();
  if (stood_still_ || usage_.cpu - counted_.cpu >= kCpuBetweenCounts ||
      Steady() - counted_.at >= kTimeBetweenCounts)
    CountCores(usage_.cpu);
  return usage_;
}

void EventLoop::Post(Task task) { boost::asio::post(io_, std::move(task)); }

EventLoop::Timer EventLoop::StartTimer(Nanos delay, Task task) {
  return timers_.emplace(Steady() + delay, std::move(task));
}

void EventLoop::Offload(Demand demand, Task work, Task done) {
  if (stopping_) return;
  if (demand.IsShort()) {
    return Post([work = std::move(work), done = std::move(done)] {
      work();
      done();
    });
  }
  if (demand.kind == Demand::kSetAside) {
    return RunAside(std::move(work), std::move(done));
  }
  const bool timed = demand.kind != Demand::kDisk;
  (timed ? compute_ : disk_)
      ->Run(demand, [=, this, offered = Steady(), work = std::move(work),
                     done = std::move(done)]() mutable {
        const Nanos before = timed ? ThreadCpuTime() : 0;
        work();
        const Nanos cpu = timed ? ThreadCpuTime() - before : 0;
        // `work` goes back too, so that what it holds is destroyed on the loop.
        Post([=, this, work = std::exchange(work, nullptr), done = std::exchange(done, nullptr)] {
          if (timed) usage_.Add(demand, cpu, Steady() - offered - cpu);
          done();
        });
      });
}

// It has no share among the workers, since it may never give way.
void EventLoop::RunAside(Task work, Task done) try {
  aside_->Run([this, work, done]() mutable {
    give_way = [] {};  // When memory runs out, it waits like any other job.
    work();
    Post([work = std::exchange(work, nullptr), done = std::exchange(done, nullptr)] { done(); });
  });
} catch (const std::system_error&) {
  After(kSecond, [=, this] { RunAside(work, done); });
}

void EventLoop::Await(const Task& task) {
  auto packaged = std::make_shared<std::packaged_task<void()>>(task);
  auto result = packaged->get_future();
  Post([packaged] { (*packaged)(); });
  result.get();
}

void EventLoop::Stop() {
  if (!thread_.joinable()) return;
  stopping_ = true;
  Post([] {});
  thread_.join();
  compute_.reset();
  disk_.reset();
  aside_.reset();
}

void EventLoop::Run() {
  pthread_setname_np(pthread_self(), "stitch-loop");
  const auto work = boost::asio::make_work_guard(io_);
  try {
    while (!stopping_) {
      RunDueTimers();
      const Nanos wait = timers_.empty() ? kLongestSleep : timers_.begin()->first - Steady();
      wait > 0 ? io_.run_one_for(std::chrono::nanoseconds(wait)) : io_.poll_one();
    }
  } catch (const std::exception& error) {
    // The task left its state half changed. A restart recovers from the disk, as after a crash.
    Log("stopping: {}", error.what());
    std::_Exit(1);
  }
}

void EventLoop::RunDueTimers() {
  const Nanos now = Steady();
  while (!timers_.empty() && timers_.begin()->first < now) {
    stood_still_ |= now - std::max(timers_.begin()->first, counted_.at) > kStandstill;
    timers_.extract(timers_.begin()).mapped()();
  }
}

}  // namespace stitch
