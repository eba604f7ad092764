#include "analysis/graph/link_time.h"

#include <gtest/gtest.h>

namespace stitch::link_time {
namespace {

TEST(LinkTime, ACallThatOutlastsItsFieldMeetsAHopThatBeginsLate) {
  const auto stream = [](uint32_t start, uint32_t length) {
    return kTimed | start << kLengthBits | length;
  };
  EXPECT_TRUE(BeganDuring(stream(10, kLongest), stream(90'000, 1)));
  EXPECT_FALSE(BeganDuring(stream(10, kLongest - 1), stream(90'000, 1)));
  EXPECT_FALSE(BeganDuring(stream(90'000, kLongest), stream(10, 1)));
}

TEST(LinkTime, ACallMeetsTheHopOfItsFirstWriteAndNotOfItsConnect) {
  const Link link = {kByAddresses};
  const Link call = Stamped(Call{.link = link, .start = kSecond, .sent = 4 * kSecond}, 0, 0);
  EXPECT_TRUE(MayMeet(call, Stamped(link, 4 * kSecond, 0, 0)));
  EXPECT_FALSE(MayMeet(call, Stamped(link, kSecond, 0, 0)));
}

}  // namespace
}  // namespace stitch::link_time
