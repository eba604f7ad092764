#include "cluster/control/failing_steps.h"

#include <gtest/gtest.h>

namespace stitch {
namespace {

TEST(FailingSteps, ListsAStepFromHalfAMinuteOfFailuresUntilItsNextSuccess) {
  FailingSteps steps;
  for (Nanos now = 0; now < 30 * kSecond; now += kSecond) {
    steps.Note("thinning", "bad", now);
    steps.Note("the join", now == 10 * kSecond ? "" : "bad", now);
    EXPECT_TRUE(steps.List(now).empty());
  }
  steps.Note("thinning", "worse", 30 * kSecond);
  steps.Note("the join", "bad", 30 * kSecond);
  const auto list = steps.List(31 * kSecond);
  ASSERT_EQ(list.size(), 1);
  EXPECT_EQ(list[0].step(), "thinning");
  EXPECT_EQ(list[0].error(), "worse");
  EXPECT_EQ(list[0].failing_for(), 31 * kSecond);
  steps.Note("thinning", "", 32 * kSecond);
  EXPECT_TRUE(steps.List(32 * kSecond).empty());
}

TEST(FailingSteps, KeepsAStepThatBacksOffAndForgetsOneThatIsNoLongerTried) {
  FailingSteps steps;
  Nanos now = 0;
  for (Nanos rest = 2 * kSecond; rest < 600 * kSecond; rest *= 2) {
    now += rest;
    EXPECT_EQ(steps.List(now).size(), rest > 32 * kSecond ? 1 : 0) << rest;
    steps.Note("thinning", "bad", now);
  }
  EXPECT_TRUE(steps.List(now + 3600 * kSecond).empty());
  steps.Note("thinning", "bad", now + 3600 * kSecond);
  EXPECT_TRUE(steps.List(now + 3600 * kSecond).empty());
}

}  // namespace
}  // namespace stitch
