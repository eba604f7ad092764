#include "cluster/results/driver/team.h"

#include <gtest/gtest.h>

namespace stitch::results {
namespace {

TEST(SlowLinker, IsSlowAndHasFarFewerStreamsThanTheOtherLinkers) {
  pb::ControlState state;
  for (const int streams : {15, 28, 30, 31, 14}) {
    pb::Member& member = *state.add_members();
    member.set_id(state.members_size());
    member.set_address(std::to_string(member.id()));
    for (int i = 0; i < streams; ++i) state.add_roster()->set_owner(member.id());
  }
  EXPECT_EQ(SlowLinker(state, {1, 2, 5}, {"1", "2", "3"}), "1");
  EXPECT_EQ(SlowLinker(state, {2, 5}, {"1", "2", "3"}), "") << "its hosts are large";
  EXPECT_EQ(SlowLinker(state, {1, 2, 5}, {"2", "3", "4"}), "");
  EXPECT_EQ(SlowLinker(state, {1, 5}, {"1", "5"}), "") << "linking itself makes them so";
}

}  // namespace
}  // namespace stitch::results
