#include "cluster/ingest/slicing_queue.h"

#include <memory>

namespace stitch {
namespace {

// About a millisecond of slicing. A job counts for some more than its input, for the upkeep.
constexpr uint64_t kGatheredBytes = 32 << 10;
constexpr uint64_t kBytesOfAJob = 1 << 10;

}  // namespace

SlicingQueue::Turn::~Turn() {
  --queue_.turns_;
  Resize(0);
}

void SlicingQueue::Turn::Resize(uint64_t bytes) {
  if (bytes < bytes_) queue_.loop_.Post([&queue = queue_] { queue.Dispatch(); });
  queue_.used_ += bytes - std::exchange(bytes_, bytes);
}

void SlicingQueue::AskForTurn(uint64_t bytes, std::function<void(std::unique_ptr<Turn>)> granted) {
  const auto grant = [=, this] { granted(std::make_unique<Turn>(*this, bytes)); };
  awaiting_memory_.push_back({.bytes = bytes, .done = grant});
  Dispatch();
}

void SlicingQueue::Gather(Job job) {
  if (gathered_.empty()) loop_.Post([this] { StartGathered(); });
  gathered_bytes_ += job.demand.bytes;
  gathered_.push_back(std::move(job));
  if (gathered_bytes_ + kBytesOfAJob * gathered_.size() >= kGatheredBytes) StartGathered();
}

void SlicingQueue::StartGathered() {
  if (gathered_.empty()) return;
  const auto jobs = std::make_shared<std::vector<Job>>(std::exchange(gathered_, {}));
  const auto each = [jobs](Task Job::* part) {
    return [jobs, part] {
      for (const Job& job : *jobs) (job.*part)();
    };
  };
  Demand demand = jobs->front().demand;
  demand.bytes = std::exchange(gathered_bytes_, 0);
  Start({.work = each(&Job::work), .done = each(&Job::done), .demand = demand});
}

void SlicingQueue::Run(Job job) {
  if (job.bytes > 0) {
    awaiting_memory_.push_back(std::move(job));
    return Dispatch();
  }
  const bool small =
      job.demand.rank == Rank::kFresh && job.demand.bytes + job.state_bytes < kGatheredBytes;
  small ? Gather(std::move(job)) : Start(std::move(job));
}

void SlicingQueue::Dispatch() {
  while (!awaiting_memory_.empty() &&
         (used_ == 0 || used_ + awaiting_memory_.front().bytes <= Room())) {
    Start(std::move(awaiting_memory_.front()));
    awaiting_memory_.pop_front();
  }
}

void SlicingQueue::Start(Job job) {
  used_ += job.bytes;
  if (!job.work) return loop_.Post(std::move(job.done));
  loop_.Offload(job.demand, std::move(job.work),
                [this, bytes = job.bytes, done = std::move(job.done)] {
                  used_ -= bytes;
                  done();
                  Dispatch();
                });
}

}  // namespace stitch
