#include "trace/collector/stacks/errands.h"

#include <pthread.h>

namespace stitch {

Errands::Errands() : worker_([this](const std::stop_token& stop) { Work(stop); }) {}

bool Errands::Run(std::function<void()> errand, Nanos most) {
  std::unique_lock lock(mutex_);
  if (errand_) return false;
  errand_ = std::move(errand);
  changed_.notify_all();
  return changed_.wait_for(lock, std::chrono::nanoseconds(most), [&] { return !errand_; });
}

void Errands::Work(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "stitch-errands");
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return errand_ != nullptr; })) {
    lock.unlock();
    errand_();
    lock.lock();
    errand_ = nullptr;
    changed_.notify_all();
  }
}

}  // namespace stitch
