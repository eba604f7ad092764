// All that the slicer remembers about one host. The rules that change it are in the files beside.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>
#include <vector>

#include "analysis/graph/ledger.h"
#include "analysis/slice/habits.h"
#include "analysis/slice/pool.h"
#include "analysis/slice/timeline.h"
#include "analysis/slice/work.h"

namespace stitch::slice {

// Something that a thread has taken in for a job and has not yet acted on.
struct Input {
  Ref<Job> job;
  uint64_t ticket = 0;  // Counts up. The entry is void once the job holds another.
};

struct Thread {
  Id id = 0;
  State state = State::kUnknown;
  // The system call that it is in.
  Op op = Op::kOther;
  uint16_t syscall = Segment::kNoSyscall;
  Nanos seen = 0;
  Tally events;  // Of the open slice.

  // Of the last system call other than Op::kOther.
  Nanos entered = 0;
  Id object = 0;
  Id early_waker = 0;         // Woke it before it had left its CPU.
  uint32_t owner_hint = 0;    // The tid in the lock that it waits for.
  uint16_t fork_syscall = 0;  // The call in which it last started a child, or 0.
  bool wants_lock = false;
  bool queued = false;  // It is counted among the futex's waiters.
  bool slept = false;
  Tally before_call;  // `events` on entry.

  Nanos woken = 0;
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
  Timeline timeline;

  // The open slice.
  Ref<Job> job;
  Nanos marked = 0;       // Its start.
  bool attached = false;  // It began with an input, so it is `job`'s whatever follows.
  Nanos resumed = 0;      // When the thread last went back to work, if it has looked for any.
  Tally idle_events;      // Those before `resumed`.
  std::vector<Input> inputs;
  uint64_t round = 0;              // Inputs with a later ticket came since it last looked for work.
  uint32_t turn = 0;               // How often it has looked for work.
  bool timed_out = false;          // Its last poll did, and it has taken in nothing since.
  Nanos polled = 0;                // When its last poll ended.
  Nanos idled = 0;                 // And the last poll in which it slept.
  Nanos undivided_until = kNever;  // See timers.h.
  Id drained = 0;                  // What it last found empty, if it has read no request since.
  Nanos answered = 0;              // When the latest of its requests that have a reply was read.
  Id inbox = 0;                    // The channel on which it was last handed finished work.

  absl::InlinedVector<Ref<Job>, 2> tasks;  // As a helper: its last few jobs since it returned one.
  Ref<Job> last_handed_back;
  Nanos began = 0;  // As a worker: when it last came to a new job.
  Nanos freed = 0;  // And when it was last seen between two jobs.

  // What it has been seen to do.
  Nanos tasked = 0;      // When it was last given a task, or returned one.
  uint32_t serving = 0;  // Hops that it read and that have no reply.
  bool reads_requests = false;
  bool loops = true;       // It may, for all that is known: see timers.h.
  bool juggles = false;    // It has had several requests in hand at once.
  bool has_timer = false;  // It has made a call while `timed_out`.
  Endpoint timer_peer;     // Whom it last called then.
  bool own_timer = false;  // It has called there with no request in hand, too.
  bool replies = false;
  bool piped = false;   // It reads what another process on the host writes.
  bool posts = false;   // Hands work on through a pipe.
  bool lent = false;    // It serves requests too, but was last woken to help with another's.
  bool forked = false;  // It has had one job since birth.
  bool ended = false;
  ThreadInfo info;
};

struct Arrival {
  Nanos time = 0;
  uint32_t end = 0;
};

enum class Tls : uint8_t { kNo, kPossible, kYes };

// Whether a connection has had a message of the size of an HTTP/2 ping, each way.
struct Pings {
  bool read = false;
  bool written = false;
  bool ruled_out = false;  // It has had a message that is shorter than any frame.
};

struct Socket {
  absl::InlinedVector<Arrival, 2> arrivals;  // Not yet read in full.
  Tally events;                              // Their events.
  uint32_t read = 0;                         // Where the next read is expected.
  uint32_t arrived = 0;                      // The end of the last arrival that was read in full.
  uint32_t written = 0;
  bool has_read = false;
  bool listed = false;     // In Host::unread.
  Nanos overlapped = 0;    // When it was last seen to carry several exchanges at once.
  uint8_t unanswered = 0;  // Turns in a row with no answer. A few make it a one-way stream.
  bool turn_over = false;  // `calls` holds one plain call, which has had an answer.
  Tls tls = Tls::kNo;
  Pings pings;
  uint32_t handshake_end = 0;  // The position of the client's first request, until that is read.
  Ref<OpenCall> first_call;
  Ref<OpenHop> hop;
  std::vector<Ref<OpenHop>> waiting;            // If it is multiplexed: its hops with no reply.
  Nanos replied = 0;                            // The end of its last hop.
  absl::InlinedVector<Ref<OpenCall>, 1> calls;  // That may get more of an answer, oldest first.
};

struct Futex {
  Timeline holders;  // While it had waiters: who held it, as `other`, and what that thread did.
  Timeline long_holders;  // The same, with the short holds left unknown.
  Nanos released = 0;
  Nanos left = 0;  // When a waiter last returned, perhaps to try again.
  uint32_t waiters = 0;
  Id acquirer = 0;  // The last to be let through, if it has not released since.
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

struct Message {
  Ref<Job> job;
  Id writer = 0;
  bool finished = false;  // The job itself moves on, rather than a part of it.
  bool placed = false;    // The write has returned. Until then `position` is the least it can be.
  uint32_t position = 0;
};

// A pipe, an eventfd or a socket pair.
struct Channel {
  std::vector<Message> messages;
  uint32_t written = 0;  // The end of the last write that has returned.
  Id reader = 0;
  Id writer = 0;  // The process that last wrote it.
  Id peer = 0;    // The other end of a socket pair. Each end lists what was written to it.
};

struct Object {
  Id id = 0;
  Id user = 0;  // The process that last read it.
  bool closed = false;
  Nanos seen = 0;
  ObjectInfo info;
  Socket socket;
  Futex futex;
  Channel channel;
};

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
  // The last few in which a background thread let a request go on after a long sleep.
  std::vector<Passage> releases;
};

// See relays.h.
struct Relays {
  std::array<Ref<OpenCall>, 8> answered{};  // The last calls that were, in a ring.
  uint32_t answers = 0;
  Nanos shown = 0;  // When it last showed a sign of passing requests on.
  int score = 0;
};

struct Process {
  Id id = 0;
  Nanos seen = 0;
  std::vector<Ref<OpenHop>> serving;  // Hops with no reply, the oldest first.
  Habits habits;
  Passages passages;
  Relays relays;
  bool has_helpers = false;
  bool uses_uring = false;
  int moves = 0;  // Rises when one thread reads the answer to another's call, and otherwise falls.
  Id last_writer = 0;     // Of a reply.
  Nanos abandoned = 0;    // When a request was last closed with no reply.
  Nanos quiet_time = 0;   // Longer than the pauses seen within its replies.
  Nanos oldest_read = 0;  // Of its open hops, as of the last upkeep.
};

inline constexpr int kMovesToMigrate = 48;
inline constexpr int kScoreToMigrate = 192;
// Whether its requests move between threads unseen.
inline bool Migrates(const Process& process) {
  return process.moves >= kMovesToMigrate || process.relays.score >= kScoreToMigrate;
}

struct Interval {
  Nanos begin = 0;
  Nanos end = 0;
};

struct Closed {
  Nanos time = 0;
  Ref<OpenHop> hop;

  auto operator<=>(const Closed&) const = default;
};

// The batch's markers from the one in hand on. It is valid only while they are applied.
struct Upcoming {
  template <typename Archive>
  void Transfer(Archive&) {}

  const Event* next = nullptr;
  const Event* end = nullptr;
};

struct Host {
  Nanos now = 0;
  Upcoming upcoming;
  IdTable<Thread> threads;
  IdTable<Object> objects;
  IdTable<Process> processes;
  Pool<OpenHop> hops;
  Pool<Job> jobs;
  Pool<OpenCall> calls;
  size_t slices = 0;  // In all jobs.
  size_t spans = 0;   // In all timelines, as of the last upkeep.
  uint32_t upkeeps = 0;
  uint64_t tickets = 0;
  std::vector<Closed> closed;  // Hops that are yet to be filed, in order.
  std::vector<Id> unread;      // Sockets that may have arrivals.
  std::vector<Id> lone_ends;   // Of socket pairs whose other end has not been seen.
  std::vector<Interval> gaps;  // The latest, in order.
  Nanos last_gap = -1;         // The end of the last.
  Ledger ledger;               // Not yet booked in a window.
};

// How many bytes the write that the thread is entering will take, or 0 if that is not yet known.
inline uint32_t SizeOfWrite(const Host& host, const Thread& thread) {
  constexpr ptrdiff_t kLookAhead = 64;
  const auto [next, end] = host.upcoming;
  for (const Event& event : std::span(next, std::min(end - next, kLookAhead))) {
    if (event.thread == thread.id && event.type == Type::kExit)
      return event.op == Op::kWrite ? std::max(event.value, 0) : 0;
  }
  return 0;
}

inline void Unmatch(Host& host, Unmatched reason, Tally& events) {
  host.ledger.unmatched[static_cast<size_t>(reason)] += events;
  events = {};
}

// Byte positions wrap, so only their differences can be compared.
inline int32_t Ahead(uint32_t position, uint32_t of) { return static_cast<int32_t>(position - of); }

inline bool IsConnection(const ObjectInfo& info) {
  return info.kind == ObjectKind::kTcp || (info.kind == ObjectKind::kUnix && !info.paired);
}
inline bool IsChannel(const ObjectInfo& info) {
  return info.kind == ObjectKind::kPipe || info.kind == ObjectKind::kEventFd ||
         (info.kind == ObjectKind::kUnix && info.paired);
}

}  // namespace stitch::slice
