// Tells which piece of work made the process crash, so that it is not tried again blindly. Nothing
// goes on after such a crash, since memory may be damaged. See docs/design/containment.md.
#pragma once

#include <cstdint>
#include <string>

#include "base/core/time.h"

namespace stitch {

struct Crash {
  uint64_t work = 0;  // As in MarkedWork, like the next.
  uint64_t part = 0;
  int64_t signal = 0;  // SIGXCPU if the work has passed its limit.
};

// Such as "crashed (Segmentation fault)".
std::string CauseOf(const Crash& crash);

// Both run in a signal handler, on the thread of the marked work.
struct CrashPlan {
  // If it returns, the signal ends the process as it would have.
  void (*on_crash)(const Crash&);
  // While this holds, work may pass its limit.
  bool (*is_slowed)() = [] { return false; };
};

// Call it once. Signals that `kill` sends and those of unmarked threads are left alone.
void CatchCrashes(const CrashPlan& plan);

// While one lives, its thread's crash is blamed on that work, and so is using more than
// `cpu_limit`. 0 is no limit. They do not nest.
class MarkedWork {
 public:
  MarkedWork(uint64_t work, uint64_t part, Nanos cpu_limit);
  MarkedWork(const MarkedWork&) = delete;
  ~MarkedWork() { End(); }

  // Returns the CPU time that it has used, if it had a limit and kept to it.
  Nanos End();

 private:
  Nanos cpu_limit_;
};

}  // namespace stitch
