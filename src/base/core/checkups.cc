#include "base/core/checkups.h"

#include <fcntl.h>
#include <linux/perf_event.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <csignal>
#include <ctime>
#include <mutex>

#include "base/core/error.h"

namespace stitch {
namespace {

// Or a thread would do nothing but take signals.
constexpr Nanos kShortestPeriod = 50 * kMicrosecond;
constexpr size_t kBytesOfACall = 1 << 20;
// What a fault maps around a piece, however small that is.
constexpr size_t kAroundAPiece = 64 << 10;

struct Alarm : boost::intrusive::list_base_hook<> {
  Alarm();
  ~Alarm();
  void SetIfDue();
  void CountFaults();

  const pid_t thread = gettid();
  std::atomic<bool> counts_faults = false;  // Or has tried to.
  std::atomic<int> counter = -1;
  timer_t timer{};
  std::atomic<int> depth = 0;  // Of its thread's AtWork.
  std::atomic<bool> set = false;
  std::atomic<uint64_t> rings = 0;
};

struct Checkups {
  const CheckupPlan plan;
  std::atomic<bool> on = false;
  std::atomic<int> working = 0;
  std::mutex mutex;  // Nothing allocates under it.
  boost::intrusive::list<Alarm> alarms;
};

Checkups* the_checkups = nullptr;
thread_local Alarm* own_alarm = nullptr;

Alarm::Alarm() {
  sigevent event{.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = thread;
  STITCH_CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  own_alarm = this;
  const std::lock_guard lock(the_checkups->mutex);
  the_checkups->alarms.push_back(*this);
}

Alarm::~Alarm() {
  ++depth;
  SetIfDue();
  the_checkups->plan.part();
  own_alarm = nullptr;
  const std::lock_guard lock(the_checkups->mutex);
  the_checkups->alarms.erase(the_checkups->alarms.iterator_to(*this));
  timer_delete(timer);
  if (counter >= 0) close(counter);
}

int OpenFaultCounter(pid_t thread, uint64_t period) {
  perf_event_attr faults{.type = PERF_TYPE_SOFTWARE,
                         .size = sizeof faults,
                         .config = PERF_COUNT_SW_PAGE_FAULTS,
                         .sample_period = period,
                         .exclude_kernel = 1};
  return static_cast<int>(
      syscall(SYS_perf_event_open, &faults, thread, -1, -1, PERF_FLAG_FD_CLOEXEC));
}

void Alarm::CountFaults() {
  if (counts_faults.exchange(true)) return;
  counter = OpenFaultCounter(thread, the_checkups->plan.faults);
  if (counter < 0) return;
  const f_owner_ex owner{F_OWNER_TID, thread};
  fcntl(counter, F_SETOWN_EX, &owner);
  fcntl(counter, F_SETSIG, SIGRTMIN);
  fcntl(counter, F_SETFL, O_ASYNC);
}

// One that is set already stays so, or a run of short jobs would put it off for ever.
void Alarm::SetIfDue() {
  if (!the_checkups->on || depth == 0 || set.exchange(true)) return;
  CountFaults();
  const Nanos delay = std::max(
      the_checkups->plan.period / std::max(the_checkups->working.load(), 1), kShortestPeriod);
  const itimerspec once{.it_value = {delay / kSecond, delay % kSecond}};
  timer_settime(timer, 0, &once, nullptr);
}

void OnAlarm(int /*signal*/) {
  if (!own_alarm) return;
  const int error = errno;
  if (the_checkups->on) the_checkups->plan.check();
  ++own_alarm->rings;
  own_alarm->set = false;
  own_alarm->SetIfDue();
  errno = error;
}

}  // namespace

AtWork::AtWork() {
  if (!the_checkups) return;
  thread_local Alarm alarm;
  if (alarm.depth++ == 0) ++the_checkups->working;
  alarm.SetIfDue();
}

AtWork::~AtWork() {
  if (own_alarm && --own_alarm->depth == 0) --the_checkups->working;
}

AtRest::AtRest() {
  if (own_alarm) depth_ = own_alarm->depth.exchange(0);
  if (depth_ > 0) --the_checkups->working;
}

AtRest::~AtRest() {
  if (depth_ == 0) return;
  own_alarm->depth = depth_;
  ++the_checkups->working;
  const int error = errno;  // Of the sleep.
  own_alarm->SetIfDue();
  errno = error;
}

uint64_t AtRest::AlarmsSoFar() { return own_alarm ? own_alarm->rings.load() : 0; }

bool MayCountFaults() {
  const int counter = OpenFaultCounter(0, 0);
  return counter >= 0 && close(counter) == 0;
}

void PrepareCheckups(const CheckupPlan& plan) {
  the_checkups = new Checkups{plan};
  struct sigaction action{};
  action.sa_handler = OnAlarm;
  action.sa_flags = SA_RESTART;
  sigaction(SIGRTMIN, &action, nullptr);
}

void SetCheckups(bool on) {
  if (the_checkups->on.exchange(on) || !on) return;
  const std::lock_guard lock(the_checkups->mutex);
  for (Alarm& alarm : the_checkups->alarms) alarm.SetIfDue();
}

CallAllowance::CallAllowance()
    : left_(the_checkups && the_checkups->on ? kBytesOfACall : SIZE_MAX) {}

size_t CallAllowance::Take(size_t bytes) {
  bytes = std::min(bytes, left_);
  if (bytes > 0) left_ -= std::min(left_, bytes + kAroundAPiece);
  return bytes;
}

}  // namespace stitch
