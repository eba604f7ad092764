#include "base/system/thread_pool.h"

#include <gtest/gtest.h>

#include <future>

namespace stitch {
namespace {

TEST(ThreadPool, AJobThatYieldsIsPassedButNotStarved) {
  std::promise<void> queued;
  std::promise<void> finished;
  const std::future<void> start = queued.get_future();
  std::string order;
  ThreadPool pool("test", 4);
  pool.Limit(1);
  pool.Run([&] { start.wait(); }, false);
  for (const char job : std::string("YZabcdef")) {
    pool.Run([&, job] { order += job; }, job < 'a');
  }
  pool.Run([&] { finished.set_value(); }, true);
  queued.set_value();
  finished.get_future().wait();
  EXPECT_EQ(order, "abcdYefZ");
}

TEST(ThreadPool, AnIdleThreadEndsAndAnotherTakesItsPlace) {
  ThreadPool pool("test", 1, std::chrono::nanoseconds(0));
  for (int round = 0; round < 3; ++round) {
    std::promise<void> promise;
    const std::future<void> ended = promise.get_future();
    const auto shared = std::make_shared<std::promise<void>>(std::move(promise));
    pool.Run([shared] { shared->set_value_at_thread_exit(); }, false);
    EXPECT_EQ(ended.wait_for(std::chrono::minutes(10)), std::future_status::ready);
  }
}

}  // namespace
}  // namespace stitch
