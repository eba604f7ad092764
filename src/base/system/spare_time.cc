#include "base/system/spare_time.h"

#include <algorithm>
#include <cmath>
#include <ctime>
#include <thread>
#include <utility>

#include "base/core/give_way.h"
#include "base/system/system.h"

namespace stitch {
namespace {

// A little is left, so that the loop is seldom throttled.
constexpr double kFull = 0.97;
constexpr Nanos kTurn = 500 * kMicrosecond;
// A quota that was not used is soon lost. One that is overdrawn is so by a tick or two.
constexpr Nanos kSavedFor = 10 * kMillisecond;
constexpr Nanos kMostDebt = 8 * kMillisecond;
// However busy the process is, a job runs for one part in so many of its time.
constexpr int kPartsOfTime = 12;

Nanos CpuTime(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

struct Turn {
  SpareTime* of = nullptr;
  Nanos began = 0;
  Nanos cpu = 0;
};
thread_local Turn turn;

}  // namespace

Nanos ThreadCpuTime() { return CpuTime(CLOCK_THREAD_CPUTIME_ID); }

void SpareTime::set_cores(double cores) {
  const std::lock_guard lock(mutex_);
  cores_ = cores;
}

double SpareTime::ShareOfAThread() {
  const std::lock_guard lock(mutex_);
  return std::min(cores_, 1.0);
}

Nanos SpareTime::Pause(Nanos steady, Nanos process_cpu) {
  const std::lock_guard lock(mutex_);
  const double rate = kFull * cores_;
  credit_ += rate * static_cast<double>(steady - std::exchange(seen_at_, steady)) -
             static_cast<double>(process_cpu - std::exchange(seen_cpu_, process_cpu));
  credit_ = std::clamp<double>(credit_, -kMostDebt, rate * kSavedFor);
  return credit_ >= 0 ? 0 : std::lround((kTurn - credit_) / rate);
}

void SpareTime::Run(const Task& work) {
  turn = {this, SteadyClock(), ThreadCpuTime()};
  give_way = Wait;
  work();
  give_way = nullptr;
  used_ += ThreadCpuTime() - turn.cpu;
}

void SpareTime::Wait() {
  Nanos now = SteadyClock();
  if (now - turn.began < kTurn) return;
  const Nanos cpu = ThreadCpuTime() - turn.cpu;
  turn.of->used_ += cpu;
  const Nanos owed_at =
      turn.began + std::lround(static_cast<double>(kPartsOfTime * cpu) / turn.of->ShareOfAThread());
  for (; now < owed_at; now = SteadyClock()) {
    const Nanos pause = turn.of->Pause(now, CpuTime(CLOCK_PROCESS_CPUTIME_ID));
    if (pause == 0) break;
    std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(pause, owed_at - now)));
  }
  turn = {turn.of, now, ThreadCpuTime()};
}

}  // namespace stitch
