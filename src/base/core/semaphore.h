#pragma once

#include <condition_variable>
#include <mutex>

namespace stitch {

// As std::counting_semaphore, which in libstdc++ 12 can leave a waiter asleep beside a free place.
class Semaphore {
 public:
  explicit Semaphore(ptrdiff_t places) : places_(places) {}

  void Acquire() {
    std::unique_lock lock(mutex_);
    freed_.wait(lock, [&] { return places_ > 0; });
    --places_;
  }

  void Release(ptrdiff_t places = 1) {
    const std::scoped_lock lock(mutex_);
    places_ += places;
    freed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  ptrdiff_t places_;
};

}  // namespace stitch
