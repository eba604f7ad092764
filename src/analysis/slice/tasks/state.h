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
  Id task = 0;           // The last that it turned to.
  bool mounted = false;  // That is taken to be running still.
  Nanos turned = 0;
  Nanos mirrored = 0;  // Its timeline is copied to the task's up to here.
};

// The request that a task works for.
struct Charge {
  Ref<Job> request;  // The first job of its hop.
  Edge edge;
};

enum class Role : uint8_t {
  kNone,
  kHandler,   // It reads its requests, or a library says which it has. No wake changes that.
  kChild,     // It was started for the request.
  kBorrowed,  // It was resting, and a task of the request woke it.
  kReturned,  // And it has since woken that one.
};

// A task held a lock that another waited for, and released it on the thread `tid`.
struct Hold {
  Nanos begin = 0;
  Nanos end = 0;
  uint32_t tid = 0;
};

struct Task {
  Id carrier = 0;  // The last.
  Nanos born = 0;  // 0 if that was not seen.
  Charge charge;
  Role role = Role::kNone;
  Id lender = 0;                        // Of a child: whom it has woken since it was last woken.
  Id helper = 0;                        // The last of which it was the lender.
  Ref<Job> calls;                       // The job under which it makes them.
  uint32_t resting_depth = UINT32_MAX;  // The least stack with which it has been woken.
  Id last_read = 0;
  Id read_before = 0;       // By the tasks that led to it, whose buffer it may have been given.
  bool only_reads = false;  // Its library tells who serves the streams that it reads.
  // What it will wait for, if it parks before it does anything else.
  bool awaits_io = false;
  Id awaited = 0;           // That socket, or else a lock.
  std::vector<Hold> holds;  // The last few.
};

// A task has said that a call which another will write is its own.
struct StreamClaim {
  uint32_t stream = 0;
  Ref<Job> job;
};

// What a handle of event/task.h last stood for.
struct Handle {
  Id id = 0;
  Id process = 0;
  Nanos seen = 0;
  Id task = 0;
  Id socket = 0;
  Charge offer;  // Its `request` is the job under which the offerer makes its calls.
  std::vector<StreamClaim> early_claims;  // Made while `socket` was not known.
};

struct SocketTasks {
  bool claimed = false;  // Its calls are, so their writer's own request means nothing.
  std::vector<StreamClaim> claims;
};

// A quota stopped a carrier, and so presumably all that the process had.
struct Throttling {
  Nanos begin = 0;
  Nanos end = 0;
};

// The runtime stopped all tasks: for `asker`, whose stack was `stack`, or else to collect garbage.
struct Pause {
  Nanos begin = 0;
  Nanos end = 0;
  Id asker = 0;
  Id stack = 0;
};

struct ProcessTasks {
  std::vector<Throttling> throttlings;  // The last few that have ended, in order and apart.
  Nanos paused = 0;                     // The last time that the runtime stopped them all,
  Nanos resumed = 0;                    // and let them go on.
  std::vector<Pause> pauses;            // The last few that were long, in order.
  Pause asked;                          // The next, if a task has asked for it.

  std::span<const Throttling> ThrottlingsIn(Nanos begin, Nanos end) const {
    const auto first = std::ranges::upper_bound(throttlings, begin, {}, &Throttling::end);
    return {first, std::ranges::lower_bound(first, throttlings.end(), end, {}, &Throttling::begin)};
  }
};

struct HostTasks {
  IdTable<Handle> handles;
  uint32_t started = 0;
};

}  // namespace stitch::slice
