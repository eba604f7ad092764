// What threads did and who held each lock. The rules of this folder alone change it.
#pragma once

#include <array>
#include <vector>

#include "analysis/slice/pool.h"
#include "analysis/slice/sched/timeline.h"

namespace stitch::slice {

// Keeps at least the latest half of `most`.
template <typename T>
void Remember(std::vector<T>& latest, const T& one, ptrdiff_t most) {
  if (std::ssize(latest) >= most) latest.erase(latest.begin(), latest.end() - most / 2);
  latest.push_back(one);
}

// A loop's timer ran out, and an earlier poll had already been set to end then.
struct Alarm {
  Nanos time = 0;
  Nanos set = 0;
};

// A thread's long sleep ended with its call still unanswered, or answered with an error.
struct Silence {
  Nanos time = 0;
  Link answer;  // Where that would have begun, under its WriterKey.
  Endpoint peer;
  Nanos failed = 0;  // When that error was read.
};

struct FileRange {
  uint32_t first = 0;
  uint32_t last = 0;
  bool shared = false;
};

struct ThreadSched {
  // Others may read `state`, `wants_lock`, `awaited`, `woken`, `rested`, `dispatched`,
  // `timeline`, `told`, `epolled`, `polled`, `poller_polled`, `silences`, `alarms`, `unlocked`,
  // `synced` and `timed`.
  State state = State::kUnknown;

  // Of the last system call other than Op::kOther.
  bool wants_lock = false;
  Awaited awaited = Awaited::kUnknown;
  bool queued = false;        // It is counted among the futex's waiters.
  Id early_waker = 0;         // Woke it before it had left its CPU.
  uint32_t owner_hint = 0;    // The tid in the lock that it waits for.
  uint16_t fork_syscall = 0;  // The call in which it last started a child, or 0.

  uint8_t timeout_bits = 0;  // Of its last poll, as in an Activity.

  Nanos woken = 0;
  Nanos writing = 0;  // The time in writes to connections, of the run that began at `writing_run`.
  Nanos writing_run = 0;
  Nanos rested = 0;      // When it was last woken from a long wait for input or work.
  Nanos dispatched = 0;  // When it last got a CPU after a sleep.
  Id retry = 0;          // The futex of its last sleep, if that may not have got what it wanted.
  Nanos retry_since = 0;
  Id last_counter = 0;  // The last futex that it used of those that are no lock.
  Nanos released = 0;   // When it was last woken from a futex of its own,
  Id releaser = 0;      // and by whom, until it wakes another from one.
  bool got_news = false;
  std::array<Id, 2> let_through{};  // The last two that it woke from those, the latest first.
  Timeline timeline;
  bool timed = false;      // Its last wait on a futex had a limit,
  bool timed_out = false;  // and ran to it.
  bool served = false;     // Its last sleep was on a futex, with a request in hand.
  bool accepts = false;
  bool told = false;              // Its runtime has said what a wait was for.
  FileRange locking;              // Of the file lock that it is taking or releasing.
  Nanos epolled = 0;              // When it last left an epoll, if it rests in those.
  Nanos polled = 0;               // When it last left any poll,
  Nanos poller_polled = 0;        // and the helper did that last woke it.
  std::vector<Silence> silences;  // The latest few, by time,
  std::vector<Alarm> alarms;      // as are these.
  Nanos unlocked = 0;  // When it last woke a thread that its runtime knew to await a lock.
  Nanos synced = 0;
};

struct Futex {
  // Others may read `holders`, `long_holders`, `released`, `for_readers`, `acquirer`, `shared`,
  // `counter`, `crowded`, `feed` and `offset`.
  // A file has in `holders` only who had all of it to itself, or State::kWoken while it was free.
  // While it had waiters: who held it, as `other`, and what that thread did. `object` is a hash of
  // the thread's name and process, or 0.
  Timeline holders;
  Timeline long_holders;  // The same, with the short holds left unknown.
  Nanos released = 0;
  Nanos for_readers = 0;  // When a writer last began to wait for them.
  Nanos left = 0;         // When a waiter last returned, perhaps to try again.
  uint32_t waiters = 0;
  Id acquirer = 0;  // The last to be let through, if it has not released since.
  Id owner = 0;     // The thread whose tid it was last found to hold.
  Id sleeper = 0;
  Nanos crowded = 0;  // When a second sleeper last joined another.
  Id twin = 0;        // Of two words that are one condition variable, the one that stands for both.
  bool shared = false;   // More than one thread has slept on it.
  bool counter = false;  // It has had values that no lock's word has.
  bool may_be_rwlock = false;
  bool feed = false;   // The last thread that it woke was waiting for work.
  uint8_t offset = 0;  // From the start of the lock to this word.
};

// Whether a futex that is no lock still stands for something that threads take in turn, such as a
// pool of connections. It then has a timeline of holders too.
inline bool HasHolders(const Futex& futex) { return futex.counter && futex.shared && !futex.feed; }

// A thread was woken from a long sleep on a futex of its own, in the middle of a request.
struct Passage {
  Nanos time = 0;
  Id thread = 0;
  Id waker = 0;
};

// When a stack last showed that a request of a process had slept at a lock, or for something else.
struct SampledWaits {
  Id process = 0;
  Nanos lock = 0;
  Nanos other = 0;
};

// Of a process that was seen to be forked: see shifts.h.
struct Shift {
  // Others may read `first_thread`, `relieved` and `ready`.
  Id first_thread = 0;
  Id parent = 0;
  Id relieved = 0;            // The worker that had ended last, of the same parent.
  Nanos ready = 0;            // Its first accept.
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

// One of several untraced threads that had a CPU in turn, of which the next switch names `busiest`.
struct Rival {
  Nanos time = 0;
  Id busiest = 0;
  Id thread = 0;  // 0 for all others.
  Nanos had = 0;
};

struct HostSched {
  // Others may read `rivals`, `sampled` and `last_ready`.
  std::vector<Rival> rivals;  // By time.
  std::vector<SampledWaits> sampled;
  FileLocks file_locks;
  Nanos last_ready = 0;  // Of any Shift.
};

}  // namespace stitch::slice
