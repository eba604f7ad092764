// Puts every thread AtWork, whichever library starts it: any call of the allocator may walk the
// heap. The linker sends these calls here first (--wrap). A sleep that is not listed costs only
// needless checkups.
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/syscall.h>

#include <memory>

#include "base/core/checkups.h"

#define STITCH_WRAP(Result, name, ...)                  \
  Result Real_##name(__VA_ARGS__) asm("__real_" #name); \
  Result Wrap_##name(__VA_ARGS__) asm("__wrap_" #name); \
  Result Wrap_##name(__VA_ARGS__)

STITCH_WRAP(int, pthread_create, pthread_t* thread, const pthread_attr_t* attributes,
            void* (*run)(void*), void* argument) {
  using Start = std::pair<void* (*)(void*), void*>;
  auto* const start = new Start(run, argument);
  const auto begin = [](void* given) {
    // It outlives the buffers that the thread makes for itself later.
    thread_local const stitch::AtWork at_work;
    const Start own = *std::unique_ptr<Start>(static_cast<Start*>(given));
    return own.first(own.second);
  };
  const int error = Real_pthread_create(thread, attributes, begin, start);
  if (error != 0) delete start;
  return error;
}

STITCH_WRAP(int, epoll_wait, int epoll, epoll_event* events, int most, int timeout) {
  const stitch::AtRest at_rest;
  return at_rest.Sleep([&] { return Real_epoll_wait(epoll, events, most, timeout); });
}

STITCH_WRAP(int, nanosleep, const timespec* time, timespec* left) {
  const stitch::AtRest at_rest;
  return at_rest.Sleep([&] { return Real_nanosleep(time, left); });
}

STITCH_WRAP(int, pthread_cond_wait, pthread_cond_t* condition, pthread_mutex_t* mutex) {
  const stitch::AtRest at_rest;
  return Real_pthread_cond_wait(condition, mutex);
}

STITCH_WRAP(int, pthread_cond_timedwait, pthread_cond_t* condition, pthread_mutex_t* mutex,
            const timespec* until) {
  const stitch::AtRest at_rest;
  return Real_pthread_cond_timedwait(condition, mutex, until);
}

STITCH_WRAP(int, pthread_cond_clockwait, pthread_cond_t* condition, pthread_mutex_t* mutex,
            clockid_t clock, const timespec* until) {
  const stitch::AtRest at_rest;
  return Real_pthread_cond_clockwait(condition, mutex, clock, until);
}

// Abseil's locks and the standard futures sleep here. Like the C library's, it passes six words on.
STITCH_WRAP(long, syscall, long call, long a, long b, long c, long d, long e, long f) {
  if (call != SYS_futex) return Real_syscall(call, a, b, c, d, e, f);
  const stitch::AtRest at_rest;
  return at_rest.Sleep([&] { return Real_syscall(call, a, b, c, d, e, f); });
}
