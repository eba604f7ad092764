#include "base/system/spare_time.h"

#include <gtest/gtest.h>

#include <cmath>

namespace stitch {
namespace {

// The cores that a job gets in turns of a millisecond, while other work takes so many.
double CoresLeft(double quota, double others) {
  SpareTime spare(quota);
  Nanos own = 0;
  Nanos now = 0;
  while (now < 10 * kSecond) {
    const Nanos pause = spare.Pause(now, own + std::lround(others * static_cast<double>(now)));
    now += pause > 0 ? pause : kMillisecond;
    own += pause > 0 ? 0 : kMillisecond;
  }
  return static_cast<double>(own) / static_cast<double>(now);
}

TEST(SpareTime, AJobGetsNearlyAllThatIsLeftOfAQuotaAndNoMore) {
  EXPECT_NEAR(CoresLeft(0.2, 0), 0.195, 0.004);
  EXPECT_NEAR(CoresLeft(0.2, 0.14), 0.055, 0.004);
  EXPECT_LT(CoresLeft(0.2, 0.2), 0.001);
  EXPECT_EQ(CoresLeft(4, 2), 1);
}

}  // namespace
}  // namespace stitch
