#include "cluster/results/store/repair_plan.h"

#include <gtest/gtest.h>

namespace stitch::results {
namespace {

class RepairTest : public ::testing::Test {
 protected:
  RepairTest() {
    Extend(inventory_.catalogs.sealed, StretchOf(7, 1, {0, 100}));
    for (const auto& [address, zone] : staying_) inventory_.nodes.push_back({address});
  }

  void Give(size_t node, WindowRange windows) {
    for (const Category category : {Category::kResidue, Category::kKept, Category::kGraphs}) {
      inventory_.nodes[node].holdings[{7, 0, category}] += AsInterval(windows);
    }
  }
  void Fill(size_t node, uint32_t percent) {
    inventory_.nodes[node].fullness.set_kept(percent);
    inventory_.nodes[node].fullness.set_graphs(percent);
  }
  RepairPlan PlanOf(size_t node) {
    inventory_.Index();
    terms_.staying = staying_;
    return PlanRepair(inventory_, inventory_.catalogs, terms_).at(inventory_.nodes[node].address);
  }
  // Has all nodes follow their plans until none has one. Returns the windows copied.
  Window Repair() {
    Window copied = 0;
    for (Window before = -1; before != copied;) {
      before = copied;
      Inventory next = inventory_;
      for (size_t node = 0; node < next.nodes.size(); ++node) {
        for (const RepairPlan::Copy& copy : PlanOf(node).copies) {
          next.nodes[node].holdings[copy.series] += AsInterval(copy.windows);
          if (copy.series.category == Category::kKept)
            copied += copy.windows.end - copy.windows.begin;
        }
      }
      inventory_ = next;
    }
    return copied;
  }

  Sites staying_ = {{"a", ""}, {"b", ""}, {"c", ""}, {"d", ""}};
  Inventory inventory_;
  RepairTerms terms_;
};

TEST_F(RepairTest, EachMissingCopyIsMadeExactlyOnce) {
  Give(0, {0, 60});
  Give(1, {40, 100});
  EXPECT_EQ(Repair(), 80);
  for (size_t node = 0; node < 4; ++node) EXPECT_FALSE(PlanOf(node).needed);
}

TEST_F(RepairTest, ADrainingNodeIsNeededUntilOthersHaveTwoCopies) {
  staying_.erase(staying_.begin());
  Give(0, {0, 100});
  EXPECT_TRUE(PlanOf(0).needed);
  EXPECT_EQ(Repair(), 200);
  EXPECT_FALSE(PlanOf(0).needed);
}

TEST_F(RepairTest, CopiesGoToAnotherZoneOrElseToTheSame) {
  staying_ = {{"a", "x"}, {"b", "x"}, {"c", "x"}, {"d", "y"}};
  Give(0, {0, 100});
  Give(1, {0, 60});
  inventory_.nodes[3].unwilling = true;
  EXPECT_EQ(Repair(), 40);
  EXPECT_TRUE(PlanOf(0).whole);
  EXPECT_FALSE(PlanOf(0).apart);
  inventory_.nodes[3].unwilling = false;
  EXPECT_EQ(Repair(), 100);
  EXPECT_TRUE(PlanOf(0).apart);
}

TEST_F(RepairTest, AnUnwillingNodeIsPassedOver) {
  Give(0, {0, 100});
  inventory_.nodes[1].unwilling = inventory_.nodes[2].unwilling = true;
  EXPECT_EQ(PlanOf(3).copies.size(), 3);
  EXPECT_EQ(Repair(), 100);
}

TEST_F(RepairTest, CopiesGoWhereThereIsRoom) {
  Give(0, {0, 100});
  Fill(1, 99);
  Fill(2, 99);
  EXPECT_EQ(PlanOf(3).copies.size(), 3);
  EXPECT_EQ(Repair(), 100);
}

TEST_F(RepairTest, NoCopyPushesResultsOutUnlessTheClusterHasShrunk) {
  Give(0, {0, 100});
  for (size_t node = 0; node < 4; ++node) Fill(node, 90);
  terms_.member_away = true;
  EXPECT_EQ(Repair(), 0);
  EXPECT_FALSE(PlanOf(0).whole);
  terms_.member_away = false;
  for (size_t node = 0; node < 4; ++node) Fill(node, 104);
  EXPECT_EQ(Repair(), 0);
  terms_.must_fit = false;
  EXPECT_EQ(Repair(), 100);
}

TEST_F(RepairTest, AStandInIsSurplusOnlyBesideTwoVerifiedCopiesThatStay) {
  const auto stand_in = [&](size_t node) {
    Give(node, {0, 100});
    inventory_.nodes[node].stand_ins = inventory_.nodes[node].holdings;
  };
  Give(0, {0, 100});
  stand_in(2);
  stand_in(3);
  EXPECT_TRUE(PlanOf(2).surplus.empty());
  Give(1, {0, 60});
  EXPECT_EQ(PlanOf(2).surplus.at({7, 0, Category::kGraphs}), WindowSet(Interval(0, 60)));
  EXPECT_TRUE(PlanOf(1).surplus.empty());
  inventory_.nodes[1].unverified = true;
  EXPECT_TRUE(PlanOf(2).surplus.empty());
  inventory_.nodes[1].unverified = false;
  staying_.erase(staying_.begin());
  EXPECT_TRUE(PlanOf(2).surplus.empty());
}

TEST_F(RepairTest, ADrainingNodeIsNeededUntilTheOtherCopiesAreVerified) {
  staying_.erase(staying_.begin());
  for (size_t node = 0; node < 3; ++node) Give(node, {0, 100});
  inventory_.nodes[1].unverified = true;
  EXPECT_TRUE(PlanOf(0).needed);
  inventory_.nodes[1].unverified = false;
  EXPECT_FALSE(PlanOf(0).needed);
}

TEST_F(RepairTest, ADiskThatFailsIsCopiedAroundAndThenHoldsUpNothing) {
  Give(0, {0, 100});
  Give(1, {0, 100});
  inventory_.nodes[1].unverified = inventory_.nodes[1].unwilling = true;
  EXPECT_FALSE(PlanOf(0).whole);
  EXPECT_EQ(Repair(), 100);
  EXPECT_TRUE(PlanOf(0).whole && PlanOf(0).verified);
}

TEST_F(RepairTest, HoldersTakeTurnsAndOneThatHangsIsNotAsked) {
  staying_.erase(staying_.begin(), staying_.find("c"));
  Give(0, {0, 100});
  Give(1, {0, 100});
  const auto source = [&](uint64_t turn) {
    terms_.turns = {{"c", turn}, {"d", turn}};
    const RepairPlan plan = PlanOf(2);
    return (plan.copies.empty() ? PlanOf(3) : plan).copies.at(0).from;
  };
  EXPECT_NE(source(0), source(1));
  inventory_.nodes[0].hung = true;
  EXPECT_EQ(source(0), "b");
  EXPECT_EQ(source(1), "b");
}

TEST_F(RepairTest, WhatNobodyHoldsIsReportedAndTheRestIsCopied) {
  Give(0, {50, 100});
  EXPECT_EQ(Repair(), 50);
  EXPECT_EQ(PlanOf(0).lost.size(), 2);
}

}  // namespace
}  // namespace stitch::results
