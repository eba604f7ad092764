#include "cluster/control/stragglers.h"

#include <gtest/gtest.h>

#include <map>
#include <optional>

namespace stitch {
namespace {

// Four members use 0.7 of their cores, and no job waits. Then one has only `cores` for `duration`.
std::optional<Nanos> TimeToRelief(double cores, Nanos duration) {
  constexpr Nanos kCut = 60 * kSecond;
  pb::ControlState state;
  std::map<NodeId, pb::Beat> beats;
  for (NodeId node = 1; node <= 4; ++node) {
    pb::Member& member = *state.add_members();
    member.set_id(node);
    member.set_live(true);
  }
  Stragglers stragglers;
  for (Nanos now = 0; now < kCut + 10 * kSecond; now += 50 * kMillisecond) {
    for (NodeId node = 1; node <= 4; ++node) {
      const double own = node == 1 && now >= kCut && now < kCut + duration ? cores : 1;
      beats[node].mutable_effort()->set_cores(own);
      beats[node].mutable_effort()->set_cpu_while_waiting(std::min(0.7 / own, 1.0));
    }
    stragglers.Observe(state, [&](NodeId node) -> const pb::Beat& { return beats[node]; }, now);
    if (stragglers.Relieve(state)) return now - kCut;
  }
  return std::nullopt;
}

TEST(Relief, ComesSoonForOneThatLosesCoresWhichItWasUsing) {
  EXPECT_EQ(TimeToRelief(0.05, 10 * kSecond), 0);
  EXPECT_LT(TimeToRelief(0.5, 10 * kSecond).value_or(kSecond), kSecond);
}

TEST(Relief, IsNotForOneThatHasJustStartedAndMeasuredNothing) {
  EXPECT_EQ(TimeToRelief(0, 200 * kMillisecond), std::nullopt);
}

TEST(Relief, IsNotForAStallOrASmallLoss) {
  EXPECT_EQ(TimeToRelief(0.25, 400 * kMillisecond), std::nullopt);
  EXPECT_EQ(TimeToRelief(0.75, 10 * kSecond), std::nullopt);
}

}  // namespace
}  // namespace stitch
