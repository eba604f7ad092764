#include "cluster/ingest/workbench.h"

namespace stitch {

void Workbench::Run(uint64_t bytes, Task work, Task done) {
  waiting_.push_back({bytes, std::move(work), std::move(done)});
  StartWhatFits();
}

void Workbench::StartWhatFits() {
  while (!waiting_.empty() && (used_ == 0 || used_ + waiting_.front().bytes <= limit_)) {
    Job job = std::move(waiting_.front());
    waiting_.pop_front();
    used_ += job.bytes;
    loop_.Offload(Loop::Pool::kBacklog, std::move(job.work),
                  [this, bytes = job.bytes, done = std::move(job.done)] {
                    used_ -= bytes;
                    StartWhatFits();
                    done();
                  });
  }
}

}  // namespace stitch
