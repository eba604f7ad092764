#include "base/system/thread_pool.h"

#include <gtest/gtest.h>

#include <future>

#include "base/system/system.h"

namespace stitch {
namespace {

TEST(ThreadPool, AnIdleThreadEndsAndAnotherTakesItsPlace) {
  ThreadPool pool("test", 1, std::chrono::nanoseconds(0));
  for (int round = 0; round < 3; ++round) {
    std::promise<void> promise;
    const std::future<void> ended = promise.get_future();
    const auto shared = std::make_shared<std::promise<void>>(std::move(promise));
    pool.Run([shared] { shared->set_value_at_thread_exit(); });
    EXPECT_EQ(ended.wait_for(std::chrono::minutes(10)), std::future_status::ready);
  }
}

// No thread can be started while one of these lasts.
class NoThreads {
 public:
  NoThreads() { SetStack(size_t{1} << 60); }
  ~NoThreads() { SetStack(8 << 20); }

 private:
  static void SetStack(size_t bytes) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, bytes);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
  }
};

TEST(ThreadPool, AJobWaitsForABusyThreadIfNoOtherCanBeStarted) {
  std::promise<void> queued, finished;
  ThreadPool pool("test", 4);
  pool.Run([&] { queued.get_future().wait(); });
  const NoThreads limit;
  EXPECT_NO_THROW(pool.Run([&] { finished.set_value(); }));
  queued.set_value();
  EXPECT_EQ(finished.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
}

TEST(ThreadPool, ALoopDoesItsOwnWorkOnDiskIfNoThreadCanBeStarted) {
  std::promise<void> finished;
  const auto loop = StartLoop();
  const NoThreads limit;
  loop->Post([&] { loop->Offload(kDiskJob, [] {}, [&] { finished.set_value(); }); });
  EXPECT_EQ(finished.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
  loop->Stop();
}

}  // namespace
}  // namespace stitch
