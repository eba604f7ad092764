#include "cluster/results/driver/layout.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

namespace stitch::results {
namespace {

using ::testing::ElementsAre;

// The later, the emptier.
std::vector<Layout::Candidate> Nodes(int count) {
  std::vector<Layout::Candidate> nodes(count);
  for (int i = 0; i < count; ++i) nodes[i] = {fmt::format("n{}", i), 1.0 / (1 + i)};
  return nodes;
}

TEST(Layout, ALightLoadGoesToTheEmptiestDisks) {
  const Layout layout = Layout::Choose(Nodes(128), 1);
  EXPECT_EQ(layout.partitions, 1);
  EXPECT_THAT(layout.HoldersOf(0, 7), ElementsAre("n127", "n126", "n125"));
}

TEST(Layout, TheLinkersComeFirst) {
  std::vector<Layout::Candidate> nodes = Nodes(8);
  nodes[0].links = nodes[1].links = true;
  const Layout layout = Layout::Choose(nodes, 1);
  EXPECT_EQ(layout.partitions, 2);
  EXPECT_THAT(layout.nodes, ElementsAre("n1", "n0", "n7", "n6", "n5"));
}

TEST(Layout, SecondCopiesAreSpreadOverOtherZones) {
  std::vector<Layout::Candidate> nodes = Nodes(12);
  for (int i = 0; i < 12; ++i) nodes[i].zone = std::to_string(i / 4);
  for (size_t least = 1; least < 12; ++least) {
    const Layout layout = Layout::Choose(nodes, least);
    std::multiset<std::string> seconds;
    for (uint32_t i = 0; i < layout.partitions; ++i) {
      const std::vector<std::string> holders = layout.HoldersOf(i, least);
      EXPECT_NE(std::stoi(holders[0].substr(1)) / 4, std::stoi(holders[1].substr(1)) / 4);
      EXPECT_LE(seconds.count(*seconds.insert(holders[1])), 2);
    }
  }
}

TEST(Layout, NoNodeGetsTwoSecondCopies) {
  for (int nodes = 2; nodes < 10; ++nodes) {
    for (size_t least = 1; least < 12; ++least) {
      const Layout layout = Layout::Choose(Nodes(nodes), least);
      std::set<std::string> seconds;
      for (uint32_t i = 0; i < layout.partitions; ++i) {
        const std::vector<std::string> holders = layout.HoldersOf(i, least);
        EXPECT_EQ(holders[0], layout.nodes[i]);
        EXPECT_NE(holders[1], holders[0]);
        EXPECT_TRUE(seconds.insert(holders[1]).second);
      }
    }
  }
}

}  // namespace
}  // namespace stitch::results
