#include "cluster/ingest/slicing_queue.h"

namespace stitch {

void SlicingQueue::Run(Job job) {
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
         (used_ == 0 || (!one_at_a_time_ && used_ + awaiting_memory_.front().bytes <= memory_))) {
    Start(std::move(awaiting_memory_.front()));
    awaiting_memory_.pop_front();
  }
}

void SlicingQueue::Start(Job job) {
  used_ += job.bytes;
  loop_.Offload(job.backlog ? Loop::Pool::kSpare : Loop::Pool::kBacklog, std::move(job.work),
                [this, bytes = job.bytes, backlog = job.backlog, done = std::move(job.done)] {
                  used_ -= bytes;
                  --(backlog ? backlog_ : fresh_);
                  done();
                  Dispatch();
                });
}

}  // namespace stitch
