#include "lab/payments/job_queue.h"

#include <unistd.h>

#include "base/core/error.h"

namespace stitch::payments {
namespace {

std::array<int, 2> OpenPipe() {
  std::array<int, 2> ends{};
  return pipe(ends.data()) == 0 ? ends : std::array{-1, -1};
}

}  // namespace

JobQueue::JobQueue(Feed feed) : JobQueue(feed, OpenPipe()) {}

JobQueue::JobQueue(Feed feed, std::array<int, 2> ends)
    : feed_(feed), reader_(ends[0], "open a pipe"), writer_(ends[1], "open a pipe") {}

void JobQueue::Push(Job job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  if (feed_ == Feed::kCondition) return filled_.notify_one();
  STITCH_CHECK(write(writer_.get(), "j", 1) == 1);
}

Job JobQueue::Pop() {
  char token = 0;
  if (feed_ == Feed::kPipe) STITCH_CHECK(read(reader_.get(), &token, 1) == 1);
  std::unique_lock lock(mutex_);
  filled_.wait(lock, [this] { return !jobs_.empty(); });
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

}  // namespace stitch::payments
