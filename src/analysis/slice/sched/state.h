// What threads did and who held each lock. The rules of this folder alone change it.
#pragma once

#include <array>
#include <vector>

#include "analysis/slice/pool.h"
#include "analysis/slice/sched/timeline.h"

namespace stitch::slice {

// A thread's long sleep ended with its call still unanswered.
struct Silence {
  Nanos time = 0;
  Link answer;  // Where that would have begun, under its WriterKey.
  Endpoint peer;
};

struct FileRange {
  uint32_t first = 0;
  uint32_t last = 0;
  bool shared = false;
};

// A hop was called off while its worker slept.
struct Outlasting {
  Nanos time = 0;
  uint64_t route = 0;
  uint16_t syscall = 0;
};

struct ThreadSched {
  State state = State::kUnknown;

  // Of the last system call other than Op::kOther.
  bool wants_lock = false;
  Awaited awaited = Awaited::kUnknown;
  bool queued = false;        // It is counted among the futex's waiters.
  Id early_waker = 0;         // Woke it before it had left its CPU.
  uint32_t owner_hint = 0;    // The tid in the lock that it waits for.
  uint16_t fork_syscall = 0;  // The call in which it last started a child, or 0.

  bool unread = false;       // It has read nothing since `rested`.
  uint8_t timeout_bits = 0;  // Of its last poll, as in an Activity.

  Nanos woken = 0;
  Nanos writing = 0;  // The time in writes to connections, of the run that began at `writing_run`.
  Nanos writing_run = 0;
  Nanos rested = 0;      // When it was last woken from a long wait for input or work.
  Nanos dispatched = 0;  // When it last got a CPU after a sleep.
  Id retry = 0;          // The futex of its last sleep, if that may not have got what it wanted.
  Nanos retry_since = 0;
  Id last_counter = 0;  // The last futex that it used of those that are no lock.
  Id relay = 0;         // The futex of its own that it was last woken from.
  Nanos relayed = 0;    // When.
  Id relayer = 0;       // By whom.
  bool pooled = false;  // That sleep was for something that several threads have at once.
  // The last two that it woke from such futexes in the middle of a request, the latest first.
  std::array<Id, 2> let_through{};
  Id asking = 0;           // The connection of its last call.
  Id last_connection = 0;  // On which it read an answer, if it has made no call or reply since.
  Timeline timeline;
  bool timed = false;      // Its last wait on a futex had a limit,
  bool timed_out = false;  // and ran to it.
  bool accepts = false;
  bool serves = false;            // It has written a reply that was more than word of a deadline.
  FileRange locking;              // Of the file lock that it is taking or releasing.
  Nanos epolled = 0;              // When it last left an epoll, if it rests in those.
  Nanos polled = 0;               // When it last left any poll,
  Nanos poller_polled = 0;        // and the helper did that last woke it.
  std::vector<Silence> silences;  // The latest few, by time.
  Outlasting outlasted;           // The latest.
};

struct Futex {
  // A file has in `holders` only who had all of it to itself, or State::kWoken while it was free.
  Timeline holders;  // While it had waiters: who held it, as `other`, and what that thread did.
  Timeline long_holders;  // The same, with the short holds left unknown.
  Nanos released = 0;
  Nanos left = 0;  // When a waiter last returned, perhaps to try again.
  uint32_t waiters = 0;
  Id acquirer = 0;  // The last to be let through, if it has not released since.
  Id owner = 0;     // The thread whose tid it was last found to hold.
  Id sleeper = 0;
  Id last_woken = 0;
  Nanos last_wake = 0;
  int passes = 0;       // Rises when that thread is the next to wake another.
  bool missed = false;  // It has not always been.
  Id twin = 0;  // Of two words that are one condition variable, the one that stands for both.
  bool shared = false;   // More than one thread has slept on it.
  bool counter = false;  // It has had values that no lock's word has.
  bool may_be_rwlock = false;
  bool relay = false;       // It is no lock's word, but its sleepers have formed a convoy.
  bool by_owners = false;   // A thread has slept on it in the middle of a request that it read.
  bool by_helpers = false;  // So has a helper, or one has slept on it in the middle of a call.
  bool feed = false;        // The last thread that it woke was waiting for work.
  uint8_t offset = 0;       // From the start of the lock to this word.
};

// Whether a futex that is no lock still stands for something that threads take in turn, such as a
// pool of connections. It then has a timeline of holders too.
inline bool HasHolders(const Futex& futex) { return futex.counter && futex.shared && !futex.feed; }

// A thread was woken from a futex of its own.
struct Passage {
  Nanos time = 0;
  Nanos convoy = 0;  // When the first was woken, of those that slept then and woke one another.
  Id thread = 0;
  Id waker = 0;
  bool after_call = false;  // The waker had just had a call answered, with the thread asleep.
  bool pooled = false;
};

struct Passages {
  std::vector<Passage> recent;
  // Not every convoy of a pool shows it. This background thread began the last one that did.
  Id pool_holder = 0;
  Nanos pool_shown = 0;
  // The latest in which a request went on after a long sleep.
  std::vector<Passage> releases;
};

// Of a process that was seen to be forked: see shifts.h.
struct Shift {
  Id first_thread = 0;
  Id parent = 0;
  Id relieved = 0;            // The worker that had ended last, of the same parent.
  Nanos ready = 0;            // Its first accept.
  Nanos served = 0;           // The end of its last hop.
  std::vector<Id> vacancies;  // Its own workers that have ended, and were not replaced.
};

struct FileTry {
  Nanos time = 0;
  Id thread = 0;
  Id file = 0;
  FileRange bytes;
  Id holder = 0;  // If it was refused.
};

// The latest few of each, by time.
struct FileLocks {
  std::vector<FileTry> held;
  std::vector<FileTry> refused;  // At most one of each thread.
};

struct HostSched {
  FileLocks file_locks;
  Nanos last_ready = 0;  // Of any Shift.
};

}  // namespace stitch::slice
