#include "base/system/workers.h"

#include <optional>
#include <system_error>

#include "base/core/give_way.h"
#include "base/core/time.h"

namespace stitch {
namespace {

// For a machine whose cores others use too. Beside one busy thread, such a one gets a quarter.
constexpr int kNiceness = 5;
// For all that the ranks may have started.
constexpr size_t kThreadsForACore = 4 * Shares::kStartedForACore;
// A job that has a core may not call GiveWay for long, so those that sleep look for themselves.
constexpr std::chrono::nanoseconds kLongestSleep{4 * Shares::kTurn};
constexpr Nanos kBetweenLooks = Shares::kTurn / 10;

struct Current {
  Workers* workers = nullptr;
  Shares::JobId job = 0;
  Nanos next_look = 0;
};
thread_local Current current;

}  // namespace

Workers::Workers(const char* fresh_name, const char* other_name, int most_cores)
    : most_cores_(most_cores),
      shares_(most_cores),
      fresh_threads_(fresh_name, kThreadsForACore * most_cores),
      other_threads_(other_name, kThreadsForACore * most_cores, ThreadPool::kPatience, kNiceness) {}

Workers::~Workers() {
  const Lock lock(mutex_);
  stopping_ = true;
}

void Workers::set_cores(double cores) {
  const Lock lock(mutex_);
  shares_.set_cores(std::min<double>(cores, most_cores_));
}

void Workers::Run(const Demand& demand, Task work) {
  Lock lock(mutex_);
  Job& job = jobs_[next_id_];
  job.rank = demand.rank;
  job.work = std::move(work);
  shares_.Offer(next_id_++, demand, SteadyClock());
  Start(Decide(), lock);
}

std::vector<Shares::JobId> Workers::Decide() {
  std::vector<Shares::JobId> starting;
  if (stopping_) return starting;
  for (const auto [id, runs] : shares_.Decide(SteadyClock())) {
    Job& job = jobs_.at(id);
    job.runs = runs;
    if (!std::exchange(job.started, true)) starting.push_back(id);
    if (runs) job.resumed.notify_one();
  }
  return starting;
}

void Workers::Start(const std::vector<Shares::JobId>& ids, Lock& lock) {
  for (const Shares::JobId id : ids) {
    ThreadPool& threads = jobs_.at(id).rank == Rank::kFresh ? fresh_threads_ : other_threads_;
    try {
      threads.Run([this, id] {
        give_way = Pause;
        Lock own(mutex_);
        Work(id, own);
      });
    } catch (const std::system_error&) {
      Work(id, lock);  // A limit on tasks must not stop a spool.
    }
  }
}

void Workers::Work(Shares::JobId first, Lock& lock) {
  const Current outer = current;
  for (std::optional<Shares::JobId> id = first; id;) {
    const Rank rank = jobs_.at(*id).rank;
    Task work = std::move(jobs_.at(*id).work);
    current = {this, *id};
    lock.unlock();
    std::exchange(work, nullptr)();
    lock.lock();
    shares_.End(*id, rank, SteadyClock());
    jobs_.erase(*std::exchange(id, std::nullopt));
    // This thread goes on with the next of its rank, which saves waking another.
    std::vector<Shares::JobId> starting = Decide();
    if (!starting.empty() && jobs_.at(starting.back()).rank == rank) {
      id = starting.back();
      starting.pop_back();
    }
    Start(starting, lock);
  }
  current = outer;
}

void Workers::Pause() {
  if (SteadyClock() < current.next_look) return;
  Workers& self = *current.workers;
  Lock lock(self.mutex_);
  Job& job = self.jobs_.at(current.job);
  for (self.Start(self.Decide(), lock); !job.runs && !self.stopping_;) {
    if (job.resumed.wait_for(lock, kLongestSleep) == std::cv_status::timeout)
      self.Start(self.Decide(), lock);
  }
  current.next_look = SteadyClock() + kBetweenLooks;
}

}  // namespace stitch
