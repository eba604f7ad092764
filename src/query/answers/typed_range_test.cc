#include "query/answers/typed_range.h"

#include <gtest/gtest.h>

#include "base/core/error.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

constexpr Nanos kDay = 86400 * kSecond;
constexpr Nanos kNow = 1'799'229'600 * kSecond;  // 2027-01-06 10:00 UTC

// Without the year, the seconds and the zone.
std::string Read(const std::string& text, Nanos newest = kNow) {
  const std::string range =
      RangeText(ParseRange("range", text, kNow, {WindowOf(newest - kDay), WindowOf(newest)}));
  return range.substr(5, 11) + " " + range.substr(31, 11);
}

TEST(TypedRange, TakesTimesAsPeopleTypeThem) {
  for (const char* text :
       {"5m", "-5m", "now-5m", "now-5m..now", "5m..", "now - 5m .. now", "09:55", "9:55..10:00",
        "2027-01-06 09:55..now", "2027-01-06T09:55Z..10:00",
        "2027-01-06 10:55:00.000 +0100..10:00 UTC", "1799229300..1799229600000"}) {
    EXPECT_EQ(Read(text), "01-06T09:55 01-06T10:00") << text;
  }
  EXPECT_EQ(Read("2027-01-04..2027-01-05"), "01-04T00:00 01-05T00:00");
}

TEST(TypedRange, TwoTimesWithADashAreARangeAndNoZone) {
  for (const char* text : {"09:55-10:00", "9:55 - 10:00", "09:55:00 – 10:00:00", "09:55 to 10:00",
                           "2027-01-06 09:55-10:00", "2027-01-06 09:55:00 – 10:00:00 UTC"}) {
    EXPECT_EQ(Read(text), "01-06T09:55 01-06T10:00") << text;
  }
  EXPECT_EQ(Read("06:05-06:06"), "01-06T06:05 01-06T06:06");
  for (const char* zoned : {"2027-01-06T03:55:00-06:00", "03:55 -06:00", "08:55-01:00"})
    EXPECT_EQ(Read(zoned), "01-06T09:55 01-06T10:00") << zoned;
}

TEST(TypedRange, ATimeOfDayIsTheLastOneThatHasData) {
  EXPECT_EQ(Read("00:00..23:59"), "01-06T00:00 01-06T23:59");
  EXPECT_EQ(Read("14:00..14:05"), "01-05T14:00 01-05T14:05");
  EXPECT_EQ(Read("23:50..00:10"), "01-05T23:50 01-06T00:10");
  EXPECT_EQ(Read("08:00..08:05", kNow - 3 * kDay), "01-03T08:00 01-03T08:05");
}

TEST(TypedRange, RefusesWhatWouldBeMisread) {
  for (const char* text : {"0800..0805", "20270106..20270107", "5", "08:05..08:00", "08:00..08:00",
                           "25:00..now", "2027-02-30..now", "+5m", "now+5m", "01/06/2027", " "}) {
    EXPECT_THROW(Read(text), UsageError) << text;
  }
}

TEST(TypedRange, ATimeWithNoZoneIsTheTypists) {
  const auto in_zone = [](const std::string& text, Nanos newest = kNow) {
    return InLocalZone(text, [=] { return newest; });
  };
  setenv("TZ", "EET-2EEST,M3.5.0/3,M10.5.0/4", 1);
  EXPECT_EQ(Read(in_zone("08:00..08:05")), "01-06T06:00 01-06T06:05");
  EXPECT_EQ(Read(in_zone("2027-01-06..2027-01-06 08:00Z")), "01-05T22:00 01-06T08:00");
  EXPECT_EQ(in_zone("-5m"), "-5m");
  const Nanos in_july = kNow - 189 * kDay;
  EXPECT_EQ(Read(in_zone("08:00..08:05", in_july), in_july), "07-01T05:00 07-01T05:05");
  EXPECT_EQ(Read(in_zone("23:50..00:10")), "01-05T21:50 01-05T22:10");
  const Nanos after_summer = kNow - 73 * kDay;  // Noon, on the day when the clocks go back.
  EXPECT_EQ(Read(in_zone("12:44..12:54", after_summer), after_summer), "10-24T09:44 10-24T09:54");
  unsetenv("TZ");
}

TEST(TypedRange, ATimeWithNoZoneThatEndsARelativeRangeIsTheTypists) {
  EXPECT_EQ(Read("-2h..09:00"), "01-06T08:00 01-06T09:00");
  EXPECT_EQ(Read("-2d..08:00"), "01-04T10:00 01-06T08:00");
  EXPECT_EQ(Read("-3d..11:00"), "01-03T10:00 01-05T11:00");
  EXPECT_EQ(Read("-5m..11:00"), "01-06T09:55 01-06T11:00");
  EXPECT_EQ(Read("2027-01-04 07:00..08:00"), "01-04T07:00 01-04T08:00");
}

}  // namespace
}  // namespace stitch
