#include "analysis/slice/link/assignment.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace stitch::slice {
namespace {

constexpr int32_t kForbidden = 1 << 20;
using Costs = std::vector<std::vector<int32_t>>;  // A row's last entry is for having no column.

int32_t LeastCost(const Costs& costs, size_t row = 0, uint32_t taken = 0) {
  if (row == costs.size()) return 0;
  int32_t least = costs[row].back() + LeastCost(costs, row + 1, taken);
  for (size_t column = 0; column + 1 < costs[row].size(); ++column) {
    if (taken >> column & 1) continue;
    least = std::min(least, costs[row][column] + LeastCost(costs, row + 1, taken | 1 << column));
  }
  return least;
}

TEST(Assignment, CostsAsLittleAsTryingEveryWay) {
  Assignment assignment;
  for (int seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const size_t columns = random() % 7;
    Costs costs(random() % 7, std::vector<int32_t>(columns + 1));
    assignment.Reset(columns);
    for (std::vector<int32_t>& row : costs) {
      assignment.AddRow(row.back() = static_cast<int32_t>(random() % 40));
      for (size_t column = 0; column < columns; ++column) {
        row[column] = random() % 3 == 0 ? kForbidden : static_cast<int32_t>(random() % 40) - 10;
        if (row[column] != kForbidden) assignment.Allow(column, row[column]);
      }
    }
    assignment.Solve();
    int32_t total = 0;
    std::set<size_t> taken;
    for (size_t row = 0; row < costs.size(); ++row) {
      const size_t column = std::min<size_t>(assignment.ColumnOf(row), columns);
      total += costs[row][column];
      EXPECT_TRUE(column == columns || taken.insert(column).second);
    }
    EXPECT_EQ(total, LeastCost(costs)) << seed;
  }
}

}  // namespace
}  // namespace stitch::slice
