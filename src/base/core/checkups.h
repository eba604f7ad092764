// Makes the threads that are at work stop and call a function, at short intervals.
//
// A thread that watches the others may be late, since the kernel owes it no CPU. A signal to the
// working thread itself lets it take no further step until it has looked.
#pragma once

#include <cerrno>

#include "base/core/time.h"

namespace stitch {

// Marks the calling thread as at work while it lives. It costs next to nothing without checkups.
class AtWork {
 public:
  AtWork();
  AtWork(const AtWork&) = delete;
  ~AtWork();
};

// Suspends that for a sleep, which checkups would only interrupt.
class AtRest {
 public:
  AtRest();
  AtRest(const AtRest&) = delete;
  ~AtRest();

  // Makes a system call, and makes it again if the last alarm interrupts it. Its caller would wake,
  // which sets the next alarm, and would never get to sleep.
  auto Sleep(const auto& call) const {
    for (;;) {
      const uint64_t before = AlarmsSoFar();
      const auto result = call();
      if (result != -1 || errno != EINTR || AlarmsSoFar() == before) return result;
    }
  }

 private:
  static uint64_t AlarmsSoFar();  // Of this thread.

  int depth_ = 0;
};

struct CheckupPlan {
  void (*check)();  // It runs in a signal handler.
  void (*part)();   // The last work of a thread that ends.
  // The more threads work, the more often each checks: between them they work for about so long.
  Nanos period;
  // A hypervisor can hold a timer back while its thread runs on. So where the kernel lets a thread
  // count its own page faults, it also checks after so many.
  uint64_t faults;
};

bool MayCountFaults();

// Call it once, before threads start.
void PrepareCheckups(const CheckupPlan& plan);

// They are off at first. It allocates nothing.
void SetCheckups(bool on);

// A system call takes no checkups, so while they are on, one may touch only so much memory.
class CallAllowance {
 public:
  CallAllowance();

  // How many of the next piece's bytes the call may have. The first piece gets some.
  size_t Take(size_t bytes);

 private:
  size_t left_;
};

}  // namespace stitch
