#include "results/schedule.h"

#include <gtest/gtest.h>

namespace stitch::results {
namespace {

constexpr Window kNow = 1000;

constexpr Chain::Position kSealed{.next = 100, .read_before = 102};

Front Open(std::vector<Window> passed) { return {passed, passed.back()}; }

TEST(FinalGoal, WaitsUntilTheSlowestHostHasPassedTheLookahead) {
  EXPECT_FALSE(FinalGoal(Open({102, 500}), kSealed, kNow));
  const auto goal = FinalGoal(Open({103, 500}), kSealed, kNow);
  EXPECT_EQ(goal->reach, 103);
  EXPECT_FALSE(goal->everything);
}

TEST(FinalGoal, SealsNothingForHostsThatHaveOnlyEnrolled) {
  EXPECT_FALSE(FinalGoal({.passed = {500}}, {}, kNow));
}

TEST(FinalGoal, NeverPassesTheClock) {
  EXPECT_EQ(FinalGoal(Open({5000}), kSealed, kNow)->reach, kNow + kSkewWindows);
  EXPECT_FALSE(FinalGoal({.lead = kNow + 1}, kSealed, kNow)->everything);
}

TEST(FinalGoal, SettlesEverythingOnceWhenAllStreamsHaveEnded) {
  const auto goal = FinalGoal({.lead = 110}, kSealed, kNow);
  EXPECT_EQ(goal->reach, 110);
  EXPECT_TRUE(goal->everything);
  EXPECT_FALSE(FinalGoal({.lead = 110}, {110, 110, 0, true}, kNow));
  // The last host left with no data, and hops may still be open.
  EXPECT_TRUE(FinalGoal({}, kSealed, kNow)->everything);
}

class PacerTest : public ::testing::Test {
 protected:
  Window DueAfter(Nanos duration, const Front& front, Window from, Window clock) {
    for (const Nanos end = now_ + duration; now_ <= end; now_ += 100 * kMillisecond) {
      pacer_.Observe(front, sealed_before_, now_);
    }
    return pacer_.Due(front, from, clock);
  }

  Pacer pacer_;
  Nanos now_ = 0;
  Window sealed_before_ = 0;
};

TEST_F(PacerTest, WaitsBrieflyForAHostThatHadKeptUpAndThenNotAtAll) {
  EXPECT_EQ(DueAfter(200 * kMillisecond, Open({990, 991, 991}), 990, kNow), 990);
  EXPECT_EQ(DueAfter(400 * kMillisecond, Open({990, 991, 991}), 990, kNow), 991);
  EXPECT_EQ(DueAfter(0, Open({990, 992, 992}), 991, kNow), 992);
}

TEST_F(PacerTest, LeavesAFastReplayToTheFinalChainUntilItStalls) {
  Window passed = 100;
  for (; passed < 400; passed += 5) {
    EXPECT_EQ(DueAfter(0, Open({passed, passed + 9}), 90, kNow), 90);
  }
  EXPECT_EQ(DueAfter(3 * kSecond, Open({passed, passed + 9}), 90, kNow), passed + 9);
}

TEST_F(PacerTest, YieldsToTheFinalChainWhenItCannotKeepUpUnlessAHostIsLate) {
  DueAfter(5 * kSecond, Open({990, 990}), 989, kNow);
  sealed_before_ = 988;
  for (int step = 0; step < 3; ++step) {
    EXPECT_EQ(DueAfter(0, Open({990, 990}), 989, kNow), 990);
    pacer_.NoteStep(1, 600 * kMillisecond);
  }
  EXPECT_EQ(DueAfter(0, Open({991, 991}), 990, kNow), 990);
  EXPECT_EQ(DueAfter(0, Open({989, 993}), 990, kNow), 993);
}

TEST_F(PacerTest, FollowsOldDataThatComesInRealTime) {
  Window due = 0;
  for (Window passed = 100; passed <= 120; ++passed) {
    due = DueAfter(400 * kMillisecond, Open({passed - 60, passed}), passed - 1, kNow);
  }
  EXPECT_EQ(due, 120);
}

}  // namespace
}  // namespace stitch::results
