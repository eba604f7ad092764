// The recent history of a thread or a lock, as spans that each last until the next one starts.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "analysis/graph/hop.h"
#include "analysis/slice/bookmark.h"
#include "analysis/slice/sched/basis.h"
#include "trace/event/awaited.h"

namespace stitch::slice {

// Only a wait of this length is followed to what ended it.
inline constexpr Nanos kLongWait = 2 * kMillisecond;

enum class State : uint8_t {
  kUnknown,
  kUnborn,     // `other` had not yet started it.
  kRunning,    // `object` had the CPU before.
  kPreempted,  // `object` took the CPU, and `other` had it last.
  kWoken,      // Runnable after a sleep. `other` had the CPU last.
  kThrottled,
  // In the rest the thread sleeps, on `object` if there is one, and `other` woke it.
  kDisk,     // `object` is a thread of another process that kept the disk busy.
  kStalled,  // Uninterruptibly, for no disk.
  kSleep,
  kMutex,    // On a futex that behaves as a lock.
  kBlocked,  // On a lock with no address: a file's, or one whose release sends a signal.
  kWait,     // On any other futex.
  kPoll,
  kTimer,   // In a poll, or on a futex of its own, until the timeout.
  kSocket,  // For the peer of a connection.
  kPipe,    // For a pipe or a child process.
  kIdle,    // For work.
};

struct Activity {
  Id other = 0;
  Id object = 0;
  uint16_t syscall = Segment::kNoSyscall;
  State state = State::kUnknown;
  Reason reason = Reason::kNone;  // It is blocked in a write to a connection.
  uint8_t timeout_bits = 0;       // A poll: 1 + the bits of its timeout in ms, or 0 for none.
  bool writing = false;           // A long run, much of it in writes to connections by `syscall`.
  Awaited awaited = Awaited::kUnknown;
  bool timed = false;  // A wait on a futex or a file that has a time limit.

  auto operator<=>(const Activity&) const = default;
  uint64_t Hash() const {
    return (uint64_t{other} << 32) + object * 977 + (syscall << 4) + static_cast<uint8_t>(state);
  }
};

struct Span {
  Nanos start = 0;
  Activity activity;
};

// Whether it is a sleep for any of several descriptors, however that ended.
inline bool IsPoll(const Activity& activity) {
  return activity.state == State::kPoll || activity.state == State::kTimer ||
         (activity.state == State::kBlocked && activity.object == 0 && activity.other == 0);
}

// Whether a poll may have been set to end by `time`. Its timeout is known to a factor of two.
inline bool TimesOutBy(const Activity& poll, Nanos begin, Nanos time) {
  return poll.timeout_bits != 0 &&
         begin + (Nanos{1} << poll.timeout_bits) / 4 * kMillisecond <= time + kMillisecond;
}

// What a thread in this state is spending its time on.
inline Kind KindOf(State state) {
  switch (state) {
    case State::kRunning:
      return Kind::kCpu;
    case State::kPreempted:
    case State::kWoken:
      return Kind::kRunqueue;
    case State::kThrottled:
      return Kind::kThrottled;
    case State::kDisk:
      return Kind::kDisk;
    case State::kSleep:
    case State::kTimer:
      return Kind::kSleep;
    case State::kMutex:
    case State::kBlocked:
      return Kind::kLock;
    case State::kStalled:
    case State::kWait:
    case State::kIdle:
      return Kind::kWait;
    case State::kPoll:
    case State::kSocket:
      return Kind::kNetwork;
    case State::kPipe:
      return Kind::kIpc;
    case State::kUnknown:
    case State::kUnborn:
      break;
  }
  return Kind::kUnknown;
}

// What that rests on, as far as the span itself tells. A task's timer may be any wait's limit.
inline Basis BasisOf(const Activity& activity) {
  switch (activity.state) {
    case State::kSleep:
      return activity.syscall != Segment::kNoSyscall ? Basis::kRecorded : Basis::kTimeOut;
    case State::kTimer:
      return Basis::kTimeOut;
    case State::kBlocked:
      return activity.object != 0 ? Basis::kRecorded : Basis::kSignal;
    default:
      return activity.reason == Reason::kOverslept ? Basis::kThaw : Basis::kRecorded;
  }
}

// What a holder is said to be doing. A fast sync is many short sleeps, wakes and runs, all for the
// disk.
inline State AsHolder(const Activity& activity, Nanos length) {
  const bool awake = activity.state == State::kRunning ||
                     (activity.state == State::kWoken && length < kMillisecond);
  return awake && !activity.writing && activity.syscall != Segment::kNoSyscall ? State::kDisk
                                                                               : activity.state;
}

class Timeline {
 public:
  static constexpr size_t kFewestSpans = 64;  // Coarsen needs more than this.

  // `start` is no earlier than the last span's.
  [[gnu::always_inline]] void Append(Nanos start, Activity activity) {
    if (spans_.empty()) [[unlikely]] {
      spans_.reserve(kFirstSpans);
    } else if (spans_.back().start == start) {
      spans_.pop_back();
    }
    spans_.emplace_back() = {start, activity};
    __builtin_prefetch(&spans_.back() + 4, 1);
  }

  // The index of the span that holds the instant just before `time`, or -1 if that is forgotten.
  ptrdiff_t Before(Nanos time) const { return bookmark_.LastBefore(spans_, time, &Span::start); }

  // Calls visit(begin, end, activity) for the parts of [from, to), the latest first, until it
  // returns false. What is forgotten comes as State::kUnknown.
  template <typename Visit>
  void WalkBack(Nanos from, Nanos to, Visit visit) const {
    for (ptrdiff_t index = Before(to); to > from; --index) {
      const Nanos begin = index < 0 ? from : std::max(from, spans_[index].start);
      if (!visit(begin, to, index < 0 ? kForgotten : spans_[index].activity))
        return bookmark_.MoveTo(index);
      to = begin;
    }
  }

  // As WalkBack with no stop, at a bounded cost. A range of many spans is cut into equal parts, and
  // each is reported as whatever was going on at its middle.
  template <typename Visit>
  void Survey(Nanos from, Nanos to, Visit visit) const {
    constexpr ptrdiff_t kMostParts = 128;
    const ptrdiff_t last = Before(to);
    // Most ranges are short, and the far span is seldom in the cache.
    constexpr ptrdiff_t kFewParts = 6;
    if (last < kMostParts || spans_[last - kFewParts].start <= from ||
        spans_[last - kMostParts].start <= from) {
      return WalkBack(from, to, [&](Nanos begin, Nanos end, const Activity& activity) {
        visit(begin, end, activity);
        return true;
      });
    }
    const Nanos part = ((to - from) / kMostParts / kTick + 1) * kTick;
    for (; to > from; to -= part) {
      const Nanos begin = std::max(from, to - part);
      const ptrdiff_t index = Before((begin + to + 1) / 2);
      visit(begin, to, index < 0 ? kForgotten : spans_[index].activity);
    }
  }

  // Until `time`, the span at `index` was `activity` instead.
  void Split(size_t index, Nanos time, Activity activity) {
    const Span first = {std::exchange(spans_[index].start, time), activity};
    spans_.insert(spans_.begin() + static_cast<ptrdiff_t>(index), first);
  }
  // Drops the spans from `index` on.
  void Truncate(size_t index) { spans_.resize(index); }
  // May drop the spans that end by `time`.
  void Forget(Nanos time);
  void FetchToForget() const {
    for (const size_t index : {size_t{0}, size() / 2, size() - 1})
      __builtin_prefetch(&spans_[index]);
  }
  // Shortens the history by a third or more. Among the older spans, long ones stay at their times
  // and the short ones between them are summed by activity.
  void Coarsen();

  size_t size() const { return spans_.size(); }
  bool empty() const { return spans_.empty(); }
  Span& operator[](size_t index) { return spans_[index]; }
  const Span& operator[](size_t index) const { return spans_[index]; }
  Span& back() { return spans_.back(); }
  const Span& back() const { return spans_.back(); }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(spans_);
  }

 private:
  static constexpr Activity kForgotten{};
  static constexpr size_t kFirstSpans = 16;  // Most goroutines never have more.

  std::vector<Span> spans_;
  Bookmark bookmark_;
};

}  // namespace stitch::slice
