#include "system/thread_pool.h"

#include <gtest/gtest.h>

#include <future>

namespace stitch {
namespace {

TEST(ThreadPool, AJobThatYieldsIsPassedButNotStarved) {
  std::promise<void> queued;
  std::promise<void> finished;
  const std::future<void> start = queued.get_future();
  std::string order;
  ThreadPool pool("test", 1);
  pool.Run([&] { start.wait(); }, false);
  for (const char job : std::string("YZabcdef")) {
    pool.Run([&, job] { order += job; }, job < 'a');
  }
  pool.Run([&] { finished.set_value(); }, true);
  queued.set_value();
  finished.get_future().wait();
  EXPECT_EQ(order, "abcdYefZ");
}

}  // namespace
}  // namespace stitch
