// What a futex wait is for, where the thread's runtime records that or its stack shows it.
#pragma once

#include <string_view>

#include "trace/event/event.h"

namespace stitch {

// The futex itself is then the sleeper's own, and says nothing. But kLock on a word of -1 is musl's
// read-write lock.
enum class Awaited : uint8_t {
  kUnknown,
  kLock,   // `position` is the tid of its owner as the wait began, if it has one.
  kPlace,  // In a pool: a semaphore's permit, or a thing that is handed from thread to thread.
  kNews,   // A condition, latch or future.
  kTime,   // Nothing: it is a runtime's call to sleep. Only a stack tells this.
};

inline constexpr int kAwaitedShift = 5;  // In `flags`.

// Of the kEnter of a kFutexWait.
constexpr Awaited AwaitedOf(const Event& entry) {
  return static_cast<Awaited>(entry.flags >> kAwaitedShift & 3);
}

// Finds the well-known functions in a sleeper's stack.
class WaitReader {
 public:
  // For each frame, from the innermost on. Says whether that one tells anything.
  bool Take(std::string_view function, bool own);
  Awaited awaited() const { return awaited_; }

 private:
  Awaited awaited_ = Awaited::kUnknown;
  bool done_ = false;
};

// By the label of a stack.
Awaited AwaitedIn(std::string_view stack);

}  // namespace stitch
