// What a futex wait is for, where the thread's runtime records that.
#pragma once

#include "trace/event/event.h"

namespace stitch {

// The futex itself is then the sleeper's own, and says nothing.
enum class Awaited : uint8_t {
  kUnknown,
  kLock,   // `position` is the tid of its owner as the wait began, if it has one.
  kPlace,  // In a pool: a semaphore's permit, or a thing that is handed from thread to thread.
  kNews,   // A condition, latch or future.
};

inline constexpr int kAwaitedShift = 5;  // In `flags`.

// Of the kEnter of a kFutexWait.
constexpr Awaited AwaitedOf(const Event& entry) {
  return static_cast<Awaited>(entry.flags >> kAwaitedShift & 3);
}

}  // namespace stitch
