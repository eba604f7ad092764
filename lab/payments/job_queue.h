#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "lab/payments/event_loop.h"
#include "lab/payments/options.h"

namespace stitch::payments {

struct Job {
  Inbound inbound;
  bool ok = false;
};

// First in, first out, between threads. A connection has one request at a time, so the limit on
// descriptors bounds it.
class JobQueue {
 public:
  // With Feed::kPipe, a byte in a pipe stands for each job.
  explicit JobQueue(Feed feed);

  void Push(Job job);
  Job Pop();  // Blocks.
  // Readable while a job waits, with Feed::kPipe.
  int fd() const { return reader_.get(); }

 private:
  JobQueue(Feed feed, std::array<int, 2> ends);

  const Feed feed_;
  const Descriptor reader_;
  const Descriptor writer_;
  std::mutex mutex_;
  std::condition_variable filled_;
  std::deque<Job> jobs_;
};

}  // namespace stitch::payments
