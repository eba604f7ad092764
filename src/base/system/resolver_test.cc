#include "base/system/resolver.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <pthread.h>

#include <future>

#include "base/system/system.h"

namespace {
thread_local int detached_here = 0;
}  // namespace

// Takes the place of the C library's function in this program, to count its calls.
extern "C" int pthread_detach(pthread_t th) noexcept {
  ++detached_here;
  return reinterpret_cast<int (*)(pthread_t)>(dlsym(RTLD_NEXT, "pthread_detach"))(th);
}

namespace stitch {
namespace {

// See base/core/detached.h for the crash, which takes a preemption at one of two instructions.
TEST(Resolver, DetachesNoThreadThatMayJustBeEnding) {
  const std::unique_ptr<SystemLoop> loop = StartLoop();
  Resolver resolver(*loop, [](const std::string& name) { return Resolved{.error = name}; });
  std::promise<std::string> answer;
  std::future<std::string> answered = answer.get_future();
  loop->Await([&] {
    resolver.Resolve("peer", [&](const Resolved& resolved) { answer.set_value(resolved.error); });
    EXPECT_EQ(detached_here, 0);
  });
  EXPECT_EQ(answered.get(), "peer");
  loop->Stop();
}

}  // namespace
}  // namespace stitch
