#include "cluster/results/repairer.h"

#include <gtest/gtest.h>

namespace stitch::results {
namespace {

class RepairTest : public ::testing::Test {
 protected:
  RepairTest() {
    Extend(atlas_.catalogs.sealed, {.era = 7, .partitions = 1, .windows = {0, 100}});
    for (const std::string& address : staying_) atlas_.nodes.push_back({address});
  }

  void Give(size_t node, WindowRange windows) {
    for (const Shelf shelf : {Shelf::kResidue, Shelf::kKept, Shelf::kGraphs}) {
      atlas_.nodes[node].holdings[{7, 0, shelf}] += AsInterval(windows);
    }
  }
  RepairPlan PlanOf(size_t node) {
    atlas_.Index();
    return PlanRepair(atlas_, atlas_.catalogs, staying_, atlas_.nodes[node].address, 2);
  }
  // Has all nodes follow their plans until none has one. Returns the windows copied.
  Window Repair() {
    Window copied = 0;
    for (Window before = -1; before != copied;) {
      before = copied;
      Atlas next = atlas_;
      for (size_t node = 0; node < next.nodes.size(); ++node) {
        for (const RepairPlan::Copy& copy : PlanOf(node).copies) {
          next.nodes[node].holdings[copy.series] += AsInterval(copy.windows);
          if (copy.series.shelf == Shelf::kKept) copied += copy.windows.end - copy.windows.begin;
        }
      }
      atlas_ = next;
    }
    return copied;
  }

  std::vector<std::string> staying_ = {"a", "b", "c", "d"};
  Atlas atlas_;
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

TEST_F(RepairTest, AnUnwillingNodeIsPassedOver) {
  Give(0, {0, 100});
  atlas_.nodes[1].unwilling = atlas_.nodes[2].unwilling = true;
  EXPECT_EQ(PlanOf(3).copies.size(), 3);
  EXPECT_EQ(Repair(), 100);
}

TEST_F(RepairTest, WhatNobodyHoldsIsReportedAndTheRestIsCopied) {
  Give(0, {50, 100});
  EXPECT_EQ(Repair(), 50);
  EXPECT_EQ(PlanOf(0).lost.size(), 2);
}

}  // namespace
}  // namespace stitch::results
