// What the planner writes down about one host, in simulated time and in no order.
#pragma once

#include <span>
#include <vector>

#include "lab/fleet/random.h"
#include "trace/event/event.h"
#include "trace/event/frame.h"
#include "trace/event/syscall.h"

namespace stitch::fleet {

// What a thread touches while it works, apart from sockets and the locks that the planner models.
struct Kit {
  Id thread = 0;
  Id helper = 0;  // A thread that does errands for this one alone. An event loop has none.
  Id helper_futex = 0;
  Id result_futex = 0;
  Id log_file = 0;
  Id data_file = 0;
  Id idle_futex = 0;  // Nobody waits on it.
  Id neighbour = 0;   // An untraced thread that takes the CPU.
  bool plain = true;  // Most of its other calls are plain ones, or on files.
};

// A stretch that the renderer fills with about so many events.
struct Work {
  Kit kit;
  Nanos begin = 0;
  Nanos end = 0;
  uint32_t events = 0;
};

struct Tape {
  std::vector<ThreadInfo> threads;
  std::vector<ObjectInfo> objects;
  std::vector<Event> events;
  std::vector<Work> work;
};

struct Syscall {
  Op op = Op::kOther;
  uint16_t number = 0;
  uint8_t flags = 0;
};

inline constexpr Syscall kRecv{Op::kRead, sys::recvfrom};
inline constexpr Syscall kSend{Op::kWrite, sys::sendto};
inline constexpr Syscall kPoll{Op::kPoll, sys::epoll_wait};
inline constexpr Syscall kMutexWait{Op::kFutexWait, sys::futex};
inline constexpr Syscall kConditionWait{Op::kFutexWait, sys::futex, kFutexBitset};
inline constexpr Syscall kFutexWake{Op::kFutexWake, sys::futex};
inline constexpr Syscall kSleep{Op::kSleep, sys::clock_nanosleep};
inline constexpr Syscall kSync{Op::kSync, sys::fdatasync};

// Writes one thread's events. Each takes a little time.
class Pen {
 public:
  Pen(std::vector<Event>& events, Random& random, Id thread, Nanos time)
      : time(time), events_(events), random_(random), thread_(thread) {}

  void Enter(Syscall call, Id object = 0, int32_t value = 0) {
    Write(Type::kEnter, call, object, value, 0, 3000);
  }
  void Exit(Syscall call, Id object = 0, int32_t value = 0, uint32_t position = 0) {
    Write(Type::kExit, call, object, value, position, call.op == Op::kOther ? 1500 : 4500);
  }
  void Call(Syscall call, Id object = 0, int32_t value = 0, uint32_t position = 0) {
    Enter(call, object);
    Exit(call, object, value, position);
  }
  void SwitchOut(Off why, Id next = 0) {
    Write(Type::kSwitchOut, {.flags = static_cast<uint8_t>(why)}, next, 0, 0, 2500);
  }
  void SwitchIn(Id previous = 0) { Write(Type::kSwitchIn, {}, previous, 0, 0, 12000); }
  void Mark(Type type, Id object = 0) { Write(type, {}, object, 0, 0, 1500); }

  // A whole HTTP/1 message, in the transfer that has just ended.
  void Frame(Op op, Id socket, uint32_t position, Status status) {
    events_.emplace_back() = {time,
                              thread_,
                              socket,
                              position,
                              0,
                              Type::kFrame,
                              op,
                              kFrameBegins | kFrameEnds,
                              FrameDetail{Framing::kHttp1, status}.Pack()};
  }
  void Note(Id socket, Id endpoint) {
    events_.emplace_back() = {time, thread_, socket, endpoint, 0, Type::kNote};
  }

  // Enters at once, so that a wake which is planned next cannot come before the entry.
  void Block(Syscall call, Id object = 0, int32_t value = 0, Off why = Off::kSleeping) {
    Write(Type::kEnter, call, object, value, 0, 0);
    SwitchOut(why);
  }
  // An interrupt wakes this thread at `when`, and it gets a CPU.
  void ResumeAt(Nanos when) {
    events_.push_back({.time = when, .object = thread_, .type = Type::kWake});
    time = std::max(time, when);
    SwitchIn();
  }
  // Returns when `woken`, which may be 0, was woken.
  Nanos WakeOne(Id futex, Id woken) {
    Enter(kFutexWake, futex, 1);
    if (woken != 0) Mark(Type::kWake, woken);
    const Nanos when = time;
    Exit(kFutexWake, futex, woken != 0 ? 1 : 0);
    return when;
  }

  Nanos time;

 private:
  void Write(Type type, Syscall call, Id object, int32_t value, uint32_t position, Nanos mean) {
    time += random_.Around(mean);
    // A copy of an event that was just put together would wait for its fields to reach the cache.
    events_.emplace_back() = {time, thread_, object,     position,   value,
                              type, call.op, call.flags, call.number};
  }

  std::vector<Event>& events_;
  Random& random_;
  Id thread_;
};

// Scales the times of `events`, which run from 0 to `length`, to lie in [begin, end).
inline void Fit(std::span<Event> events, Nanos length, Nanos begin, Nanos end) {
  const double scale = static_cast<double>(end - begin) / static_cast<double>(length + 1);
  for (Event& event : events)
    event.time = begin + static_cast<Nanos>(static_cast<double>(event.time) * scale);
}

}  // namespace stitch::fleet
