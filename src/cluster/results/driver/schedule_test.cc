#include "cluster/results/driver/schedule.h"

#include <gtest/gtest.h>

namespace stitch::results {
namespace {

constexpr Window kNow = 1000;

constexpr JoinDriver::Position kSealed{.next = 100, .read_before = 100 + kSkewWindows};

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

// Hosts pass a window every kWindowLength, each so late, and the seal follows the slowest.
class PacerTest : public ::testing::Test {
 protected:
  // Returns how many windows were previewed.
  Window Run(Nanos duration, const std::vector<Nanos>& lags) {
    Window previewed = 0;
    for (const Nanos end = now_ + duration; now_ < end; now_ += 50 * kMillisecond) {
      data_ += speed_ * 50 * kMillisecond;
      std::vector<Window> passed(lags.size());
      for (size_t i = 0; i < lags.size(); ++i) passed[i] = WindowOf(data_ - lags[i]);
      std::ranges::sort(passed);
      if (sealing_) sealed_ = std::max(sealed_, passed[0] - kSkewWindows - backlog_);
      pacer_.Observe(Open(passed), {sealed_, end_, working_, pending_}, now_);
      const Window from = std::max(sealed_, end_);
      const Window due = pacer_.Due(Open(passed), from, WindowOf(data_ + age_));
      if (due > from) previewed += (end_ = due) - from;
    }
    return previewed;
  }
  bool Fresh() const { return end_ >= WindowOf(data_) - 1; }

  Pacer pacer_;
  Nanos now_ = 0;
  Nanos data_ = 1000 * kSecond;
  Nanos age_ = 0;
  int speed_ = 1;
  bool sealing_ = true;
  bool working_ = false;
  Nanos pending_ = 0;
  Window backlog_ = 0;
  Window sealed_ = 0;
  Window end_ = 0;
};

TEST_F(PacerTest, PreviewsNothingWhileFinalResultsComeInTime) {
  EXPECT_EQ(Run(10 * kSecond, {0, 100 * kMillisecond, 300 * kMillisecond}), 0);
}

TEST_F(PacerTest, PreviewsWithoutALateHostUntilItIsBack) {
  Run(5 * kSecond, {0, 0, 30 * kSecond});
  EXPECT_TRUE(Fresh());
  Run(3 * kSecond, {0, 0, 0});
  EXPECT_EQ(Run(5 * kSecond, {0, 0, 0}), 0);
}

TEST_F(PacerTest, PreviewsWhileTheSealIsStuck) {
  Run(5 * kSecond, {0, 0});
  sealing_ = false;
  Run(1500 * kMillisecond, {0, 0});
  EXPECT_TRUE(Fresh());
}

TEST_F(PacerTest, PreviewsAtOnceWhenAStoredStepWaitsForTheMetaStore) {
  pending_ = 50 * kMillisecond;
  EXPECT_EQ(Run(5 * kSecond, {0, 0}), 0);
  pending_ = 300 * kMillisecond;
  Run(50 * kMillisecond, {0, 0});
  EXPECT_TRUE(Fresh());
}

TEST_F(PacerTest, PreviewsWhileAFinalStepTakesLong) {
  working_ = true;
  EXPECT_EQ(Run(5 * kSecond, {0, 0}), 0);
  sealing_ = false;
  Run(1500 * kMillisecond, {0, 0});
  EXPECT_TRUE(Fresh());
}

TEST_F(PacerTest, KeepsItsLeadWhileTheFinalChainCatchesUp) {
  backlog_ = 20;
  Run(5 * kSecond, {0, 0, 10 * kSecond});
  Run(10 * kSecond, {0, 0, 0});
  EXPECT_TRUE(Fresh());
}

TEST_F(PacerTest, LeavesAFastReplayToTheFinalChainUntilItStalls) {
  age_ = 3600 * kSecond;
  speed_ = 10;
  EXPECT_EQ(Run(10 * kSecond, {0, 30 * kSecond}), 0);
  speed_ = 0;
  Run(3 * kSecond, {0, 30 * kSecond});
  EXPECT_TRUE(Fresh());
}

TEST_F(PacerTest, LeavesAReplayToAFinalJoinThatIsMerelySlow) {
  age_ = 3600 * kSecond;
  speed_ = 0;
  backlog_ = 100;
  working_ = true;
  EXPECT_EQ(Run(10 * kSecond, {0, 0}), 0);
}

TEST_F(PacerTest, FollowsOldDataThatComesInRealTime) {
  age_ = 3600 * kSecond;
  Run(6 * kSecond, {0, 30 * kSecond});
  EXPECT_TRUE(Fresh());
}

TEST_F(PacerTest, PreviewsOverABacklogUntilItIsGone) {
  backlog_ = 100;
  Run(5 * kSecond, {0, 0});
  EXPECT_TRUE(Fresh());
  backlog_ = 0;
  Run(3 * kSecond, {0, 0});
  EXPECT_EQ(Run(5 * kSecond, {0, 0}), 0);
}

}  // namespace
}  // namespace stitch::results
