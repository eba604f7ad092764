#include "lab/payments/threads.h"

#include <pthread.h>

#include <thread>

#include "base/core/hash.h"

namespace stitch::payments {

void Spawn(std::string name, std::function<void()> body) {
  std::thread([name = std::move(name), body = std::move(body)] {
    pthread_setname_np(pthread_self(), name.c_str());
    body();
  }).detach();
}

void Compute(Nanos duration) {
  constexpr Nanos kPerRound = 2;
  uint64_t value = 1;
  for (Nanos spent = 0; spent < duration; spent += kPerRound) value = Mix(value);
  [[maybe_unused]] volatile uint64_t kept = value;
}

void Sleep(Nanos duration) { std::this_thread::sleep_for(std::chrono::nanoseconds(duration)); }

}  // namespace stitch::payments
