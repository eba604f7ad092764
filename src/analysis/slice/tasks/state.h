// What is known of the tasks of user-space schedulers.
//
// A task, such as a goroutine, is a Thread with an id of the slicer's own. The kernel's thread that
// runs it is its *carrier*.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "analysis/slice/work/work.h"

namespace stitch::slice {

// A stream ends before its own ids get this far.
inline constexpr Id kFirstTaskId = 4'100'000'000;

struct Carrier {
  // Others may read `task`.
  Id task = 0;           // The last that it turned to.
  bool mounted = false;  // That is taken to be running still.
  Nanos turned = 0;
  Nanos mirrored = 0;  // Its timeline is copied to the task's up to here.
};

// A task held a lock that another waited for, and released it on the thread `tid`.
struct Hold {
  Nanos begin = 0;
  Nanos end = 0;
  uint32_t tid = 0;
};

struct Task {
  // Others may read `born`, `last_read` and `holds`.
  Id carrier = 0;  // The last.
  Nanos born = 0;  // 0 if that was not seen.
  Id last_read = 0;
  // What it will wait for, if it parks before it does anything else.
  bool awaits_io = false;
  Id awaited = 0;           // That socket, or else a lock.
  std::vector<Hold> holds;  // The last few.
};

// A quota stopped a carrier, and so presumably all that the process had.
struct Throttling {
  Nanos begin = 0;
  Nanos end = 0;
};

// A carrier was ready to run for long, and `by` had its CPU.
struct Eviction {
  Nanos begin = 0;
  Nanos end = 0;
  Id by = 0;
};

// The runtime stopped all tasks: for `asker`, whose stack was `stack`, or else to collect garbage.
struct Pause {
  Nanos begin = 0;
  Nanos end = 0;
  Id asker = 0;
  Id stack = 0;
};

struct ProcessTasks {
  // Others may read `behind`.
  std::vector<Throttling> throttlings;  // The last few that have ended, in order and apart.
  std::vector<Eviction> evictions;      // The same.
  Nanos behind = 0;           // When a task last ran that had been ready through several of them.
  Nanos paused = 0;           // The last time that the runtime stopped them all,
  Nanos resumed = 0;          // and let them go on.
  std::vector<Pause> pauses;  // The last few that were long, in order.
  Pause asked;                // The next, if a task has asked for it.

  std::span<const Throttling> ThrottlingsIn(Nanos begin, Nanos end) const {
    const auto first = std::ranges::upper_bound(throttlings, begin, {}, &Throttling::end);
    return {first, std::ranges::lower_bound(first, throttlings.end(), end, {}, &Throttling::begin)};
  }
};

struct HostTasks {
  uint32_t started = 0;
};

}  // namespace stitch::slice
