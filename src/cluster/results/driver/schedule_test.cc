#include "cluster/results/driver/schedule.h"

#include <gtest/gtest.h>

namespace stitch::results {
namespace {

constexpr Window kNow = 1000;

constexpr Position kSealed{.next = 100, .read_before = 100 + kSkewWindows};

Front Open(std::vector<Window> passed) { return {passed, passed.back()}; }

TEST(FinalGoal, WaitsUntilTheSlowestHostHasPassedTheLookahead) {
  EXPECT_FALSE(FinalGoal(Open({100 + kSkewWindows, 500}), kSealed, kNow));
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

// Hosts pass a window every kWindowLength, each so late.
class PacerTest : public ::testing::Test {
 protected:
  // Returns how many steps went without some host.
  int Run(Nanos duration, const std::vector<Nanos>& lags) {
    int lacking = 0;
    for (const Nanos end = now_ + duration; now_ < end; now_ += 50 * kMillisecond) {
      data_ += speed_ * 50 * kMillisecond;
      std::vector<Window> passed(lags.size());
      for (size_t i = 0; i < lags.size(); ++i) passed[i] = WindowOf(data_ - lags[i]);
      std::ranges::sort(passed);
      front_ = Open(passed);
      pacer_.Observe(front_, at_.read_before, tight_, now_);
      const auto goal = pacer_.Next(front_, at_, Clock());
      if (!goal || !joins_) continue;
      lacking += goal->reach > passed[0] ? 1 : 0;
      at_ = {.next = goal->reach - kSkewWindows, .read_before = goal->reach};
    }
    return lacking;
  }
  Window Clock() const { return WindowOf(data_ + age_); }
  bool Fresh() const { return at_.read_before == WindowOf(data_); }
  bool FarBehind() const { return pacer_.FarBehind(front_, at_.next, Clock()); }

  Pacer pacer_;
  Front front_;
  Position at_;
  Nanos now_ = 0;
  Nanos data_ = 1000 * kSecond;
  Nanos age_ = 0;
  int speed_ = 1;
  bool joins_ = true;
  bool tight_ = false;
};

TEST_F(PacerTest, WaitsLessForLateHostsWhileStepsAreSlow) {
  EXPECT_EQ(Run(5 * kSecond, {0, 0, 800 * kMillisecond}), 0);
  for (int step = 0; step < 10; ++step) pacer_.NoteStep(kSecond);
  EXPECT_GT(Run(5 * kSecond, {0, 0, 800 * kMillisecond}), 0);
}

TEST_F(PacerTest, GivesAJoinThatHasJustSkippedAheadTheTimeToStart) {
  Run(5 * kSecond, {0});
  joins_ = false;
  Run(6 * kSecond, {0});
  EXPECT_TRUE(FarBehind());
  pacer_.NoteSkip();
  EXPECT_FALSE(FarBehind());
  Run(3 * kSecond, {0});
  EXPECT_TRUE(FarBehind());
}

TEST_F(PacerTest, WaitsForHostsThatAreALittleLate) {
  EXPECT_EQ(Run(10 * kSecond, {0, 100 * kMillisecond, 600 * kMillisecond}), 0);
}

TEST_F(PacerTest, GoesOnAtFullPaceWithoutALateHostUntilItIsBack) {
  Run(5 * kSecond, {0, 0, 30 * kSecond});
  EXPECT_TRUE(Fresh());
  EXPECT_EQ(Run(5 * kSecond, {0, 0, 0}), 0);
}

TEST_F(PacerTest, GoesOnThoughMostHostsAreLate) {
  Run(5 * kSecond, {0, 30 * kSecond, 30 * kSecond});
  EXPECT_TRUE(Fresh());
}

TEST_F(PacerTest, AFastReplayWaitsForAllUntilItStalls) {
  age_ = 3600 * kSecond;
  speed_ = 10;
  EXPECT_EQ(Run(10 * kSecond, {0, 30 * kSecond}), 0);
  speed_ = 0;
  Run(4 * kSecond, {0, 30 * kSecond});
  EXPECT_TRUE(Fresh());
}

TEST_F(PacerTest, AReplayThatStallsForMemoryWaitsForAll) {
  age_ = 3600 * kSecond;
  speed_ = 0;
  tight_ = true;
  EXPECT_EQ(Run(3 * kSecond, {0, 30 * kSecond}), 0);
}

TEST_F(PacerTest, AReplayThatMemorySlowsToRealTimeWaitsForAll) {
  age_ = 3600 * kSecond;
  tight_ = true;
  EXPECT_EQ(Run(6 * kSecond, {0, 30 * kSecond}), 0);
}

TEST_F(PacerTest, FollowsOldDataThatComesInRealTime) {
  age_ = 3600 * kSecond;
  Run(6 * kSecond, {0, 30 * kSecond});
  EXPECT_TRUE(Fresh());
}

TEST_F(PacerTest, SkipsAheadOfALiveBacklogButNotOfAReplay) {
  Run(5 * kSecond, {0, 0});
  joins_ = false;
  Run(2 * kSecond, {0, 0});
  EXPECT_FALSE(FarBehind());
  Run(2 * kSecond, {0, 0});
  EXPECT_TRUE(FarBehind());
  age_ = 3600 * kSecond;
  speed_ = 10;
  Run(5 * kSecond, {0, 0});
  EXPECT_FALSE(FarBehind());
}

}  // namespace
}  // namespace stitch::results
