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
  gathered_bytes_ += kBytesOfAJob + job.input_bytes;
  gathered_.push_back(std::move(job));
  if (gathered_bytes_ >= kGatheredBytes) StartGathered();
}

void SlicingQueue::StartGathered() {
  if (gathered_.empty()) return;
  const auto jobs = std::make_shared<std::vector<Job>>(std::exchange(gathered_, {}));
  const auto each = [jobs](Task Job::* part) {
    return [jobs, part] {
      for (const Job& job : *jobs) (job.*part)();
    };
  };
  Run({.work = each(&Job::work),
       .done = each(&Job::done),
       .input_bytes = std::max(std::exchange(gathered_bytes_, 0), kGatheredBytes)});
}

void SlicingQueue::Run(Job job) {
  if (!job.backlog && job.bytes == 0 && job.input_bytes < kGatheredBytes)
    return Gather(std::move(job));
  if (job.backlog) {
    awaiting_thread_.push_back(std::move(job));
  } else {
    ++fresh_;
    job.bytes == 0 ? Start(std::move(job)) : awaiting_memory_.push_back(std::move(job));
  }
  Dispatch();
}

void SlicingQueue::Dispatch() {
  while (!awaiting_thread_.empty() && (backlog_ == 0 || fresh_ + backlog_ < threads_)) {
    ++backlog_;
    Job& job = awaiting_thread_.front();
    job.bytes == 0 ? Start(std::move(job)) : awaiting_memory_.push_back(std::move(job));
    awaiting_thread_.pop_front();
  }
  while (!awaiting_memory_.empty() &&
         (used_ == 0 || used_ + awaiting_memory_.front().bytes <= Room())) {
    Start(std::move(awaiting_memory_.front()));
    awaiting_memory_.pop_front();
  }
}

void SlicingQueue::Start(Job job) {
  used_ += job.bytes;
  if (!job.work) return loop_.Post(std::move(job.done));
  loop_.Offload(
      {job.backlog && !job.urgent ? Rank::kBacklog : Rank::kFresh, Demand::kSlice, job.input_bytes},
      std::move(job.work),
      [this, bytes = job.bytes, backlog = job.backlog, done = std::move(job.done)] {
        used_ -= bytes;
        --(backlog ? backlog_ : fresh_);
        done();
        Dispatch();
      });
}

}  // namespace stitch
