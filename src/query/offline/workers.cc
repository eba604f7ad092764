#include "query/offline/workers.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <memory>
#include <thread>
#include <vector>

namespace stitch::offline {
namespace {

// A second of a few quiet hosts is less work than waking a thread for each part. So the caller
// begins, and only a thread that finds work wakes others.
class Job : public std::enable_shared_from_this<Job> {
 public:
  Job(size_t count, const std::function<void(size_t)>& work)
      : work_(work), count_(count), left_(count) {
    failures_.resize(count);
  }

  void Run() {
    Help(1);
    done_.get_future().wait();
    for (const std::exception_ptr& error : failures_) {
      if (error) std::rethrow_exception(error);
    }
  }

 private:
  void Help(size_t recruits) {
    static boost::asio::thread_pool pool(std::max(std::thread::hardware_concurrency(), 1U));
    for (size_t index = next_++; index < count_; index = next_++) {
      for (; recruits > 0 && index + 1 < count_; --recruits) {
        post(pool, [job = shared_from_this()] { job->Help(2); });
      }
      try {
        work_(index);
      } catch (...) {
        failures_[index] = std::current_exception();
      }
      if (--left_ == 0) done_.set_value();
    }
  }

  const std::function<void(size_t)>& work_;  // A helper that comes too late must not touch it.
  std::vector<std::exception_ptr> failures_;
  size_t count_;
  std::atomic<size_t> next_ = 0;
  std::atomic<size_t> left_;
  std::promise<void> done_;
};

}  // namespace

void InParallel(size_t count, const std::function<void(size_t)>& work) {
  if (count > 0) std::make_shared<Job>(count, work)->Run();
}

}  // namespace stitch::offline
