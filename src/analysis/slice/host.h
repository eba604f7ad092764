// All that the slicer remembers about one host. Each folder's state.h declares its own part.
#pragma once

#include <span>
#include <vector>

#include "analysis/graph/ledger.h"
#include "analysis/slice/contacts.h"
#include "analysis/slice/exchange/state.h"
#include "analysis/slice/link/state.h"
#include "analysis/slice/listeners.h"
#include "analysis/slice/path/state.h"
#include "analysis/slice/pool.h"
#include "analysis/slice/queues/state.h"
#include "analysis/slice/sched/samples.h"
#include "analysis/slice/sched/state.h"
#include "analysis/slice/tasks/state.h"
#include "analysis/slice/work/state.h"
#include "trace/event/marker.h"

namespace stitch::slice {

// Where the hop that is being built lists a thread, a lock or a stack. No checkpoint has this.
struct Listing {
  template <typename Archive>
  void Transfer(Archive&) {}

  uint64_t hop : 48 = 0;
  uint64_t index : 16 = 0;
};

// Whatever runs requests one step after another. Every part may read the fields at the top, which
// restate events. Each of the rest belongs to the folder of its name.
struct Thread {
  Id id = 0;
  // The system call that it is in.
  Op op = Op::kOther;
  uint16_t syscall = Segment::kNoSyscall;
  Nanos seen = 0;
  // Of the last system call other than Op::kOther.
  Nanos entered = 0;
  Id object = 0;
  bool slept = false;
  bool ended = false;
  Listing listing;

  Carrier carrier;
  OpenSlice work;
  ThreadSched sched;
  ThreadPath path;
  ThreadLink link;
  ThreadInfo info;
  Task task;
  Duty duty;
  Id parent = 0;  // The other process that forked it, until it runs a new program.
};

inline bool IsTask(const Thread& thread) { return thread.id >= kFirstTaskId; }

inline bool IsHelper(const Thread& thread) {
  return thread.link.lent || (!thread.link.reads_requests && !thread.link.replies);
}

// What the last sweep of upkeep.cc found. It only saves time, and so is not in checkpoints.
struct Swept {
  template <typename Archive>
  void Transfer(Archive&) {}

  Nanos dormant = -1;   // While the object's `seen` stays this, there is nothing in it to tidy.
  uint32_t listed = 0;  // The entries of its lists.
};

struct Object {
  Id id = 0;
  Id user = 0;  // The process that last read it.
  bool closed = false;
  uint32_t checked_for = 0;  // See NoteCheck in link/model.h.
  CalledFor called_for;
  Nanos seen = 0;
  Swept swept;
  Listing listing;
  ObjectInfo info;
  SocketPath path;
  Connection connection;
  Futex futex;
  Channel channel;
  Sleepers sleepers;
  StreamClaims claims;
};

struct Process {
  Id id = 0;
  Nanos seen = 0;
  std::vector<Ref<OpenHop>> serving;  // Hops with no reply, the oldest first.
  Nanos oldest_read = 0;              // Of its open hops, as of the last upkeep.
  Nanos new_program = 0;              // When its program was started, until that has served.
  ServerSet background;               // Those that it has called for no request.
  std::vector<Passage> releases;      // The latest.
  Shift shift;
  ProcessPath path;
  ProcessLink link;
  ProcessTasks tasks;
  ProcessExchange exchange;
};

inline constexpr int kMovesToMigrate = 48;
inline constexpr int kScoreToMigrate = 192;
// Whether its requests move between threads unseen.
inline bool Migrates(const Process& process) {
  return process.link.moves >= kMovesToMigrate || process.link.relays.score >= kScoreToMigrate;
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

  const Marker* next = nullptr;
  const Marker* end = nullptr;
};

struct Host {
  Nanos now = 0;
  Upcoming upcoming;
  bool blind = false;         // It began in mid-stream, and not every id has been defined again.
  bool misses_rings = false;  // Its collector does not see what io_uring sends.
  IdTable<Thread> threads;
  IdTable<Object> objects;
  IdTable<Process> processes;
  Samples samples;
  Contacts contacts;
  Listeners listeners;
  HostExchange exchange;
  HostPath path;
  HostSched sched;
  HostTasks tasks;
  HostLink link;
  HostQueues queues;
  Pool<OpenHop> hops;
  Pool<Job> jobs;
  Pool<OpenCall> calls;
  size_t slices = 0;  // In all jobs.
  size_t spans = 0;   // In all timelines, as of the last upkeep.
  Nanos swept = 0;
  std::vector<Closed> closed;  // Hops that are yet to be filed, in order.
  std::vector<Interval> gaps;  // The latest, in order.
  Nanos last_gap = -1;         // The end of the last.
  Ledger ledger;               // Not yet booked in a window.
};

inline constexpr ptrdiff_t kLookAhead = 64;

// The marker in hand and the next few.
inline std::span<const Marker> LookAhead(const Host& host) {
  const auto [next, end] = host.upcoming;
  return {next, next + std::min(end - next, kLookAhead)};
}

// How many bytes the write that the thread is entering will take, or 0 if that is not yet known.
inline uint32_t SizeOfWrite(const Host& host, const Thread& thread) {
  for (const Event& event : LookAhead(host)) {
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
