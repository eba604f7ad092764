#include "base/system/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <cmath>
#include <ctime>
#include <future>

#include "base/core/log.h"
#include "base/system/cpu_quota.h"

namespace stitch {
namespace {

// Beside one other busy thread, such a thread gets a quarter of a core.
constexpr int kSpareNice = 5;
// Disk jobs mostly sleep in a sync, so their number does not follow the cores.
constexpr int kDiskThreads = 8;
constexpr Nanos kLongestSleep = 60 * kSecond;
// Quotas and neighbours change at any time, but that matters little to a process that is idle.
constexpr Nanos kCpuBetweenCounts = 50 * kMillisecond;
constexpr Nanos kTimeBetweenCounts = 10 * kSecond;
// A timer that is so late is the first sign.
constexpr Nanos kStandstill = 50 * kMillisecond;
constexpr double kCoreMemory = 0.5;  // In seconds.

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
      precedence_(compute_threads),
      spare_time_(compute_threads),
      compute_pool_(std::in_place, "stitch-compute", compute_threads),
      disk_pool_(std::in_place, "stitch-disk", kDiskThreads),
      spare_pool_(std::in_place, "stitch-spare", 2 * compute_threads, ThreadPool::kPatience,
                  kSpareNice),
      thread_([this] { Run(); }) {}

void EventLoop::CountCores(Nanos cpu) {
  stood_still_ = false;
  const double allowed = AllowedCores();
  precedence_.set_quota(allowed);
  spare_time_.set_cores(allowed);
  // More threads would overdraw the quota, and then the loop stands still until that is repaid.
  if (!stopping_) compute_pool_->Limit(std::ceil(allowed));
  const Count before = std::exchange(counted_, {Steady(), cpu, ReadCoreTimes()});
  const double seconds = static_cast<double>(counted_.at - before.at) / kSecond;
  const double reach = TimeWithinReach(before.times, counted_.times,
                                       static_cast<double>(cpu - before.cpu) / kSecond);
  const bool told = before.times.idle + before.times.programs > 0 && reach > 0;
  cores_ =
      std::lerp(cores_, told ? reach / seconds : allowed, std::min(seconds / kCoreMemory, 1.0));
  cores_ = std::min(cores_, allowed);
}

Nanos EventLoop::CpuPerCore() {
  const Nanos cpu = std::clock() * (kSecond / CLOCKS_PER_SEC);
  if (stood_still_ || cpu - counted_.cpu >= kCpuBetweenCounts ||
      Steady() - counted_.at >= kTimeBetweenCounts)
    CountCores(cpu);
  const Nanos needed = std::max(cpu - spare_time_.used(), cpu_);
  return cpu_per_core_ +=
         std::lround(static_cast<double>(needed - std::exchange(cpu_, needed)) / cores_);
}

void EventLoop::Post(Task task) { boost::asio::post(io_, std::move(task)); }

EventLoop::Timer EventLoop::StartTimer(Nanos delay, Task task) {
  return timers_.emplace(Steady() + delay, std::move(task));
}

void EventLoop::Offload(Demand demand, Task work, Task done) {
  if (stopping_) return;
  if (demand.IsShort())
    return Post([work = std::move(work), done = std::move(done)] {
      work();
      done();
    });
  const Precedence::Rank rank = demand.rank == Rank::kFresh      ? Precedence::kFresh
                                : demand.rank == Rank::kQuestion ? Precedence::kQuestion
                                                                 : Precedence::kSpare;
  const bool timed = demand.kind != Demand::kDisk;
  const bool slices = demand.kind == Demand::kSlice;
  Task job = [=, this, offered = Steady(), work = std::move(work),
              done = std::move(done)]() mutable {
    Precedence::Run run;
    if (timed) run = {.began = Steady(), .cpu = ThreadCpuTime()};
    timed&& rank == Precedence::kSpare ? spare_time_.Run(work) : work();
    if (timed) run = {run.began, Steady(), ThreadCpuTime() - run.cpu};
    // `work` goes back too, so that what it holds is destroyed on the loop.
    Post([=, this, work = std::exchange(work, nullptr), done = std::exchange(done, nullptr)] {
      if (!timed) return done();
      if (rank == Precedence::kFresh) {
        waits_ = {waits_.jobs + 1, waits_.time + Steady() - offered - run.cpu,
                  waits_.compute_cpu + (slices ? 0 : run.cpu)};
      }
      precedence_.Ended(rank, run);
      done();
      StartJobs();
    });
  };
  try {
    if (!timed) return disk_pool_->Run(std::move(job), false);
  } catch (const std::system_error&) {
    return job();  // NOLINT(bugprone-use-after-move): a limit on tasks must not stop a spool.
  }
  precedence_.Offer(rank, [=, this, job = std::move(job)]() mutable {
    auto& threads = rank == Precedence::kFresh ? compute_pool_ : spare_pool_;
    threads->Run(std::move(job), slices);
  });
  StartJobs();
}

void EventLoop::StartJobs() {
  if (next_start_) CancelTimer(*std::exchange(next_start_, std::nullopt));
  const Nanos now = Steady();
  const std::optional<Nanos> again = precedence_.Start(now);
  if (!again) return;
  next_start_ = StartTimer(*again - now, [this] {
    next_start_.reset();
    StartJobs();
  });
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
  compute_pool_.reset();
  disk_pool_.reset();
  spare_pool_.reset();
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
