#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/core/time.h"

namespace stitch {

// For work that is nearly always quick, on behalf of a thread that must never wait long.
class Errands {
 public:
  Errands();

  // Runs `errand` on another thread, and returns whether it ended in time. If not it goes on, and
  // later ones are refused until it has.
  bool Run(std::function<void()> errand, Nanos most);

 private:
  void Work(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::function<void()> errand_;  // Guarded by mutex_.
  std::jthread worker_;
};

}  // namespace stitch
