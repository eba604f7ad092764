#include "cluster/control/placement.h"

#include <gtest/gtest.h>

#include <ranges>

#include "cluster/control/effort.h"

namespace stitch {
namespace {

class PlacementTest : public ::testing::Test {
 protected:
  void Make(int nodes, int tenures) {
    for (int i = 0; i < nodes; ++i) AddNode();
    Placement placement = Place();
    for (int id = 1; id <= tenures; ++id) {
      pb::Tenure& tenure = *state_.add_roster();
      tenure.set_id(id);
      placement.PlaceNew(tenure);
    }
  }

  void AddNode() {
    pb::Member& member = *state_.add_members();
    member.set_id(state_.members_size());
    member.set_live(true);
  }

  Placement Place() { return {state_, failing_, load_of_, slowness_}; }

  // Returns whether anything moved.
  static bool Balance(Placement placement) {
    const bool moved = placement.Balance();
    placement.Complete([](const pb::Tenure&) { return true; });
    return moved;
  }

  // Returns the number of rounds that moved anything.
  int Settle() {
    int rounds = 0;
    for (; rounds < 1000 && Balance(Place()); ++rounds) {
      for (pb::Tenure& tenure : *state_.mutable_roster()) MarkWhole(state_, tenure);
    }
    return rounds;
  }

  // The busiest owner's load over the mean.
  double Imbalance() const {
    std::map<NodeId, double> loads;
    double sum = 0;
    for (const pb::Tenure& tenure : state_.roster()) {
      EXPECT_NE(tenure.owner(), tenure.follower());
      loads[tenure.owner()] += load_of_(tenure.id());
      sum += load_of_(tenure.id());
    }
    return std::ranges::max(loads | std::views::values) * state_.members_size() / sum;
  }

  pb::ControlState state_;
  std::set<NodeId> failing_;
  std::map<NodeId, double> slowness_;
  Placement::LoadOf load_of_ = [](TenureId) { return 0; };
};

TEST_F(PlacementTest, HostsThatAreCutOffTogetherAreSpreadBeforeTheyReturn) {
  load_of_ = [](TenureId) { return 400 << 10; };
  Make(9, 54);
  std::set<TenureId> cut;
  for (pb::Tenure& tenure : *state_.mutable_roster()) {
    MarkWhole(state_, tenure);
    if (tenure.owner() == 1) cut.insert(tenure.id());
  }
  const auto silent = [&](TenureId id) { return cut.contains(id); };
  EXPECT_TRUE(Place().SpreadSilent(silent));
  Place().Complete([](const pb::Tenure&) { return true; });
  std::map<NodeId, int> owned;
  for (pb::Tenure& tenure : *state_.mutable_roster()) {
    MarkWhole(state_, tenure);
    owned[tenure.owner()] += silent(tenure.id());
  }
  EXPECT_EQ(std::ranges::max(owned | std::views::values), 1);
  EXPECT_FALSE(Place().SpreadSilent(silent));
}

TEST_F(PlacementTest, ADeadNodesStreamsGoToTheirFollowersAllOverTheCluster) {
  Make(32, 1000);
  const pb::ControlState before = state_;
  state_.mutable_members(4)->set_live(false);
  EXPECT_TRUE(Place().Repair());
  std::map<NodeId, int> inherited;
  for (int i = 0; i < state_.roster_size(); ++i) {
    const pb::Tenure& was = before.roster(i);
    const pb::Tenure& now = state_.roster(i);
    EXPECT_FALSE(Serves(now, 5));
    EXPECT_EQ(now.epoch() != was.epoch(), Serves(was, 5));
    EXPECT_EQ(now.owner(), was.owner() == 5 ? was.follower() : was.owner());
    EXPECT_LE(inherited[now.owner()] += was.owner() == 5, 2);
  }
  EXPECT_FALSE(Place().Repair());
}

TEST_F(PlacementTest, UnevenLoadsAreEvenedOutAndThenLeftAlone) {
  Make(32, 600);
  load_of_ = [](TenureId id) { return 100 + Mix(id) % 900 + (id % 32 == 0 ? 1500 : 0); };
  AddNode();
  EXPECT_GT(Imbalance(), 2);
  EXPECT_LT(Settle(), 60);
  EXPECT_LT(Imbalance(), 1.15);
}

TEST_F(PlacementTest, ASlowNodeShedsStreamsUntilItIsNoBusierThanTheRest) {
  Make(10, 200);
  slowness_ = {{3, 1.5}};
  EXPECT_LT(Settle(), 10);
  // With 9 of its 20 it would be exactly as busy.
  EXPECT_NEAR(std::ranges::count(state_.roster(), 3, &pb::Tenure::owner), 11, 2);
  EXPECT_NEAR(std::ranges::count(state_.roster(), 3, &pb::Tenure::follower), 11, 2);
}

// Machines differ by a fifth either way, and each measurement is off by up to 2%.
TEST_F(PlacementTest, BusyNodesOfUnequalSpeedEndUpAboutAsBusyAndThenAtRest) {
  Make(16, 600);
  double busiest = 0;
  int late_moves = 0;
  for (int round = 0; round < 200; ++round) {
    std::map<NodeId, pb::Effort> efforts;
    busiest = 0;
    for (NodeId node = 1; node <= 16; ++node) {
      const double work = std::ranges::count(state_.roster(), node, &pb::Tenure::owner);
      const double cost = 0.6 * (0.8 + (node - 1) * 0.4 / 15);
      const double slicing = cost * (1 - kSharedWork) * work / (600.0 / 16);
      const double cpu = cost * kSharedWork + slicing;
      busiest = std::max(busiest, cpu);
      efforts[node].set_cpu(cpu);
      efforts[node].set_slicing(slicing * (0.98 + Mix(round, node) % 100 * 0.0004));
      efforts[node].set_work(work);
      efforts[node].set_seen(1);
    }
    slowness_ = SlownessOf(efforts);
    Placement placement = Place();
    placement.set_busy(AnyIsBusy(efforts));
    late_moves += Balance(placement) && round >= 100;
    for (pb::Tenure& tenure : *state_.mutable_roster()) MarkWhole(state_, tenure);
  }
  EXPECT_LT(busiest, 0.6 * 1.08);
  EXPECT_LE(late_moves, 3);
}

TEST_F(PlacementTest, ANodeThatReturnsTakesHeavyStreamsOneAtATime) {
  load_of_ = [](TenureId) { return 600 << 10; };
  Make(14, 600);
  state_.mutable_members(0)->set_starved(true);
  slowness_ = {{1, 2}};
  AddNode();
  const auto on_it = [](const pb::Tenure& tenure) { return Serves(tenure, 15); };
  EXPECT_TRUE(Place().Balance());
  Balance(Place());
  EXPECT_EQ(std::ranges::count_if(state_.roster(), on_it), 1);
  Settle();
  EXPECT_GT(std::ranges::count_if(state_.roster(), on_it), 60);
}

TEST_F(PlacementTest, AStarvedNodeShedsToTheFollowersOfItsStreams) {
  load_of_ = [](TenureId) { return 600 << 10; };
  Make(15, 600);
  state_.mutable_members(0)->set_starved(true);
  slowness_ = {{1, 2}};
  const pb::ControlState before = state_;
  Placement placement = Place();
  placement.set_busy(true);
  EXPECT_TRUE(Balance(placement));
  EXPECT_LE(std::ranges::count(state_.roster(), 1, &pb::Tenure::owner), 31);
  for (int i = 0; i < state_.roster_size(); ++i)
    EXPECT_TRUE(Serves(before.roster(i), state_.roster(i).owner()));
}

TEST_F(PlacementTest, ADrainingNodeServesUntilTheNextOnesArePreparedUnlessItGoesDown) {
  Make(4, 8);
  const auto on_it = [&] {
    return std::ranges::count_if(state_.roster(), [](auto& tenure) { return Serves(tenure, 1); });
  };
  const auto before = on_it();
  state_.mutable_members(0)->set_draining(true);
  EXPECT_TRUE(Place().Repair());
  EXPECT_FALSE(Place().Repair());
  EXPECT_EQ(on_it(), before);
  EXPECT_EQ(std::ranges::count_if(state_.roster(), IsMoving), before);
  state_.mutable_members(0)->set_live(false);
  EXPECT_TRUE(Place().Repair());
  EXPECT_EQ(on_it(), 0);
  EXPECT_EQ(std::ranges::count_if(state_.roster(), IsMoving), 0);
}

TEST_F(PlacementTest, AMoveToANodeThatGoesDownIsCalledOff) {
  Make(3, 12);
  AddNode();
  const pb::ControlState before = state_;
  EXPECT_TRUE(Place().Balance());
  state_.mutable_members(3)->set_live(false);
  EXPECT_TRUE(Place().Repair());
  state_.mutable_members(3)->set_live(true);
  EXPECT_EQ(state_.DebugString(), before.DebugString());
}

TEST_F(PlacementTest, AFailingDiskIsUsedOnlyIfThereIsNoOther) {
  Make(3, 6);
  failing_ = {1};
  EXPECT_TRUE(Place().Repair());
  for (const pb::Tenure& tenure : state_.roster()) EXPECT_FALSE(Serves(tenure, 1));
  state_.mutable_members(1)->set_live(false);
  EXPECT_TRUE(Place().possible());
  state_.mutable_members(2)->set_live(false);
  EXPECT_FALSE(Place().possible());
}

TEST_F(PlacementTest, LightStreamsShareFollowersUntilTheyGrowHeavy) {
  Make(16, 320);
  const auto pairs = [&] {
    std::set<std::pair<NodeId, NodeId>> found;
    for (const pb::Tenure& t : state_.roster()) found.emplace(t.owner(), t.follower());
    return found.size();
  };
  load_of_ = [](TenureId) { return 4 << 10; };
  EXPECT_LE(Settle(), 3);
  EXPECT_EQ(pairs(), 16 * 3);
  load_of_ = [](TenureId) { return 1 << 20; };
  EXPECT_LT(Settle(), 100);
  EXPECT_GE(pairs(), 16 * 12);
}

}  // namespace
}  // namespace stitch
