#include "base/system/marked_work.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <ctime>
#include <utility>

namespace stitch {
namespace {

// Not SIGBUS, which comes from a full or failing disk under the heap's overflow.
constexpr std::array kSignals = {SIGSEGV, SIGABRT, SIGILL, SIGFPE, SIGTRAP, SIGXCPU};
constexpr size_t kHandlerStackBytes = 128 << 10;

CrashPlan the_plan{};
std::array<struct sigaction, NSIG> earlier_actions{};  // A sanitizer has its own.

thread_local std::atomic<bool> marked = false;
thread_local Crash marked_work;

// What a thread needs once it has marked any work.
class ThreadGuards {
 public:
  ThreadGuards() {
    // The handler needs a stack of its own after an endless recursion.
    stack_t stack{.ss_sp = stack_, .ss_size = kHandlerStackBytes};
    if (stack_ != MAP_FAILED) sigaltstack(&stack, &earlier_stack_);
    sigevent event{.sigev_signo = SIGXCPU, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    has_timer_ = timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_) == 0;
  }
  ThreadGuards(const ThreadGuards&) = delete;
  ~ThreadGuards() {
    if (has_timer_) timer_delete(timer_);
    if (stack_ == MAP_FAILED) return;
    sigaltstack(&earlier_stack_, nullptr);
    munmap(stack_, kHandlerStackBytes);
  }

  // It rings again after each further `limit`. Returns what was left of the last one.
  Nanos LimitCpu(Nanos limit) const {
    const timespec period{limit / kSecond, limit % kSecond};
    const itimerspec setting{period, period};
    itimerspec last{};
    if (!has_timer_ || timer_settime(timer_, 0, &setting, &last) != 0) return INT64_MAX;
    return last.it_value.tv_sec * kSecond + last.it_value.tv_nsec;
  }

 private:
  void* const stack_ =
      mmap(nullptr, kHandlerStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  stack_t earlier_stack_{};
  timer_t timer_{};
  bool has_timer_ = false;
};

const ThreadGuards& OwnGuards() {
  thread_local const ThreadGuards guards;
  return guards;
}

void OnSignal(int signal, siginfo_t* info, void* /*context*/) {
  if (info->si_code == SI_TIMER && (!marked || the_plan.is_slowed())) return;
  // The kernel's own SIGXCPU is for the whole process's limit.
  const bool own = signal == SIGXCPU ? info->si_code == SI_TIMER : info->si_code != SI_USER;
  if (marked && own) the_plan.on_crash({marked_work.work, marked_work.part, signal});
  sigaction(signal, &earlier_actions[signal], nullptr);
  // A bad access happens again by itself, with the address that a sanitizer reports.
  if (signal != SIGSEGV || info->si_code <= 0) raise(signal);
}

}  // namespace

std::string CauseOf(const Crash& crash) {
  if (crash.signal == SIGXCPU) return "took too much CPU";
  return fmt::format("crashed ({})", strsignal(static_cast<int>(crash.signal)));
}

void CatchCrashes(const CrashPlan& plan) {
  the_plan = plan;
  struct sigaction action{};
  action.sa_sigaction = OnSignal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  for (const int signal : kSignals) sigaction(signal, &action, &earlier_actions[signal]);
}

MarkedWork::MarkedWork(uint64_t work, uint64_t part, Nanos cpu_limit) : cpu_limit_(cpu_limit) {
  OwnGuards().LimitCpu(cpu_limit);
  marked_work = {work, part};
  marked = true;
}

Nanos MarkedWork::End() {
  marked = false;
  const Nanos limit = std::exchange(cpu_limit_, 0);
  return limit == 0 ? 0 : limit - std::min(limit, OwnGuards().LimitCpu(0));
}

}  // namespace stitch
