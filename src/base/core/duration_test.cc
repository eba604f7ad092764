#include "base/core/duration.h"

#include <gtest/gtest.h>

namespace stitch {
namespace {

TEST(Duration, TakesFractionsSumsAndDays) {
  EXPECT_EQ(ParseDuration("50ms"), 50 * kMillisecond);
  EXPECT_EQ(ParseDuration("1h30m"), 5400 * kSecond);
  EXPECT_EQ(ParseDuration("1.5d"), 129600 * kSecond);
}

TEST(Duration, RefusesWhatIsUnclear) {
  for (const char* text : {"", "15", "1M", "1,5s", "-1s", "30m1d", "inf", "999999d"}) {
    EXPECT_EQ(ParseDuration(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace stitch
