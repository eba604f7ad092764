#include "trace/collector/stacks/errands.h"

#include <gtest/gtest.h>

#include <latch>

namespace stitch {
namespace {

TEST(Errands, OneThatHangsHoldsUpNobodyAndLaterOnesWaitTheirTurn) {
  std::latch released(1);
  Errands errands;
  int done = 0;
  EXPECT_FALSE(errands.Run([&] { released.wait(); }, kMillisecond));
  EXPECT_FALSE(errands.Run([&] { done += 10; }, 3600 * kSecond));
  released.count_down();
  while (!errands.Run([&] { ++done; }, 3600 * kSecond)) std::this_thread::yield();
  EXPECT_EQ(done, 1);
}

}  // namespace
}  // namespace stitch
