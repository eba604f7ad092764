#include "cluster/results/driver/arrears.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace stitch::results {
namespace {

using Level = Arrears::Level;

class ArrearsTest : public ::testing::Test {
 protected:
  // The join and the slowest host go at these multiples of real time. Returns the worst level.
  Level Pass(int seconds, double join, double host, bool blocked = false) {
    Level worst = Level::kNone;
    for (int tick = 0; tick < 10 * seconds; ++tick) {
      now_ += 0.1;
      slowest_ = std::min(slowest_ + host / 10, now_);
      joined_ = std::min(joined_ + join / 10, slowest_);
      arrears_.Observe({At(joined_), At(slowest_), At(now_), blocked}, now_ * kSecond);
      worst = std::max(worst, arrears_.level());
    }
    return worst;
  }
  static Window At(double seconds) { return WindowOf(seconds * kSecond); }

  Arrears arrears_;
  double now_ = 1000;
  double slowest_ = now_;
  double joined_ = now_;
};

TEST_F(ArrearsTest, AWaitForAHostAndALongBacklogThatShrinksAreNone) {
  EXPECT_EQ(Pass(3600, 2, 0), Level::kNone);
  EXPECT_EQ(Pass(9000, 1.5, 100), Level::kNone);
  EXPECT_EQ(At(joined_), At(now_));
}

TEST_F(ArrearsTest, ARepairGetsItsChanceBeforeFreshAnswersStop) {
  Pass(60, 2, 0);
  EXPECT_EQ(Pass(15, 0.25, 100), Level::kBehind);
  EXPECT_EQ(Pass(30, 2, 100), Level::kBehind);
  EXPECT_EQ(arrears_.level(), Level::kNone);
  EXPECT_EQ(arrears_.admit_before(), 0);
}

TEST_F(ArrearsTest, AnOverloadAdmitsAsMuchAsIsJoinedUntilTheJoinGains) {
  EXPECT_EQ(Pass(60, 0.5, 1), Level::kOverloaded);
  const Window admitted = arrears_.admit_before() - At(joined_);
  EXPECT_NEAR(admitted, At(25), 1);
  Pass(3600, 0.5, 1);
  EXPECT_EQ(arrears_.admit_before() - At(joined_), admitted);
  Pass(30, 2, 1);
  EXPECT_EQ(arrears_.level(), Level::kNone) << "however long it has lasted";
}

TEST_F(ArrearsTest, NobodyIsSlowedForAJoinThatCannotGoOn) {
  EXPECT_EQ(Pass(600, 0, 1, true), Level::kNone);
  EXPECT_EQ(Pass(60, 0, 1), Level::kOverloaded);
  EXPECT_EQ(Pass(60, 0, 1, true), Level::kNone);
  EXPECT_EQ(arrears_.admit_before(), 0);
}

}  // namespace
}  // namespace stitch::results
