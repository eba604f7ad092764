#include "system/event_loop.h"

#include <sched.h>

#include <fstream>
#include <future>

#include "base/log.h"
#include "system/credentials.h"

namespace stitch {
namespace {

// Disk jobs mostly sleep in a sync, so their number does not follow the cores.
constexpr int kDiskThreads = 8;
constexpr Nanos kLongestSleep = 60 * kSecond;

std::mt19937_64 SeededGenerator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

int UsableCores() {
  cpu_set_t allowed;
  int cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0
                  ? CPU_COUNT(&allowed)
                  : static_cast<int>(std::thread::hardware_concurrency());
  int64_t quota = 0;
  int64_t period = 0;
  if (std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period && period > 0) {
    cores = static_cast<int>(std::min<int64_t>(cores, (quota + period - 1) / period));
  }
  return std::max(cores, 1);
}

std::unique_ptr<SystemLoop> StartLoop(int compute_threads) {
  PrepareGrpc();
  return std::make_unique<EventLoop>(compute_threads);
}

EventLoop::EventLoop(int compute_threads)
    : queue_(server_builder_.AddCompletionQueue()),
      random_(SeededGenerator()),
      compute_pool_(std::in_place, "stitch-compute", compute_threads),
      disk_pool_(std::in_place, "stitch-disk", kDiskThreads),
      thread_([this] { Run(); }) {}

EventLoop::~EventLoop() {
  Stop();
  posted_.clear();
  timers_.clear();
  queue_->Shutdown();
  void* tag = nullptr;
  bool ok = false;
  while (queue_->Next(&tag, &ok)) {
    if (tag != &alarm_) delete static_cast<Completion*>(tag);
  }
}

void EventLoop::Post(Task task) {
  const std::lock_guard lock(mutex_);
  posted_.push_back(std::move(task));
  if (sleeping_ && !std::exchange(alarm_set_, true)) {
    alarm_.Set(queue_.get(), gpr_inf_past(GPR_CLOCK_MONOTONIC), &alarm_);
  }
}

EventLoop::Timer EventLoop::StartTimer(Nanos delay, Task task) {
  return timers_.emplace(Steady() + delay, std::move(task));
}

void EventLoop::Offload(Pool pool, Task work, Task done) {
  (pool == Pool::kDisk ? disk_pool_ : compute_pool_)
      ->Run([this, work = std::move(work), done = std::move(done)]() mutable {
        work();
        // `work` goes back too, so that what it holds is destroyed on the loop.
        Post(
            [work = std::exchange(work, nullptr), done = std::exchange(done, nullptr)] { done(); });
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
}

void EventLoop::Run() {
  pthread_setname_np(pthread_self(), "stitch-loop");
  try {
    while (!stopping_) {
      RunDueTimers();
      RunPosted();
      Poll();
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
    timers_.extract(timers_.begin()).mapped()();
  }
}

void EventLoop::RunPosted() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_);
  }
  for (Task& task : tasks) std::exchange(task, nullptr)();
}

void EventLoop::Poll() {
  const Nanos wait = timers_.empty() ? kLongestSleep : timers_.begin()->first - Steady();
  gpr_timespec deadline = gpr_inf_past(GPR_CLOCK_MONOTONIC);
  {
    const std::lock_guard lock(mutex_);
    sleeping_ = posted_.empty() && wait > 0 && !stopping_;
    if (sleeping_) deadline = gpr_time_from_nanos(wait, GPR_TIMESPAN);
  }
  // Takes all that is ready, within reason, so that one turn's replies share their writes.
  for (int taken = 0; taken < 64; ++taken) {
    void* tag = nullptr;
    bool ok = false;
    const bool got = queue_->AsyncNext(&tag, &ok, deadline) == grpc::CompletionQueue::GOT_EVENT;
    {
      const std::lock_guard lock(mutex_);
      sleeping_ = false;
      if (got && tag == &alarm_) alarm_set_ = false;
    }
    if (!got || tag == &alarm_) return;
    const std::unique_ptr<Completion> completion(static_cast<Completion*>(tag));
    (*completion)(ok);
    deadline = gpr_inf_past(GPR_CLOCK_MONOTONIC);
  }
}

}  // namespace stitch
