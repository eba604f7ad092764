#include "trace/event/awaited.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "trace/event/sample.h"

namespace stitch {
namespace {

struct Telling {
  std::string_view start;  // Of the function's name.
  Awaited awaited;
  bool last = true;  // Else it is also a part of other things, which its callers would tell.
};

using enum Awaited;
constexpr auto kTelling = std::to_array<Telling>({
    // CPython makes its conditions of locks.
    {"PyThread_acquire_lock_timed", kLock, false},
    {"_PyMutex_LockTimed", kLock, false},
    {"Condition.wait", kNews},
    {"Thread._wait_for_tstate_lock", kNews},
    // Ruby's threads sleep in one way for everything. These take a mutex, or the interpreter's lock
    // after they have let it go.
    {"rb_native_", kUnknown, false},
    {"rb_mutex_lock", kLock},
    {"rb_mutex_synchronize", kLock},
    {"rb_nogvl", kLock},
    {"rb_io_wait", kLock},
    {"rb_thread_io_blocking_", kLock},
    {"rb_thread_wait_for_single_fd", kLock},
    {"rb_thread_fd_select", kLock},
    {"rb_thread_schedule", kLock},
    {"rb_threadptr_execute_interrupts", kLock},
    {"[monitor.so]", kLock},
    {"rb_", kNews},
    {"java.lang.Thread.sleep", kTime},
    {"ObjectMonitor::enter", kLock},
    {"time.Sleep", kTime},
    {"MDL_context::acquire_lock", kLock},
    {"lock_wait", kLock},
    // Abseil's.
    {"Mutex::LockWhen", kNews},
    {"Mutex::ReaderLockWhen", kNews},
    {"Mutex::Await", kNews},
    {"Mutex::Lock", kLock, false},
    {"Mutex::ReaderLock", kLock, false},
    {"parking_lot::raw_mutex::", kLock},
    {"parking_lot::raw_rwlock::", kLock},
});

}  // namespace

bool WaitReader::Take(std::string_view function, bool own) {
  if (done_) return false;
  // Each of its releases has a namespace of its own.
  if (const size_t at = function.find("::Mutex::");
      function.starts_with("absl::") && at != std::string_view::npos)
    function.remove_prefix(at + 2);
  const auto found = std::ranges::find_if(
      kTelling, [&](const Telling& one) { return function.starts_with(one.start); });
  if (found == kTelling.end()) {
    done_ = own && awaited_ != kUnknown;
    return false;
  }
  awaited_ = found->awaited;
  done_ = found->last;
  return awaited_ != kUnknown;
}

Awaited AwaitedIn(std::string_view stack) {
  WaitReader reader;
  for (const auto frame : std::views::split(stack, '\n')) {
    const bool own = frame.empty() || frame[0] != kForeignFrame;
    reader.Take({frame.begin() + (own ? 0 : 1), frame.end()}, own);
  }
  return reader.awaited();
}

}  // namespace stitch
