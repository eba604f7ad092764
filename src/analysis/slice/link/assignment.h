// Gives each row a column of its own at the least total cost, by shortest augmenting paths.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace stitch::slice {

class Assignment {
 public:
  static constexpr uint32_t kNoColumn = UINT32_MAX;

  // Starts a problem with no rows.
  void Reset(size_t columns);
  // The row may go without a column at this cost.
  void AddRow(int32_t cost_of_none);
  // The last row may have this column.
  void Allow(uint32_t column, int32_t cost) { options_.push_back({column, cost}); }

  void Solve();
  uint32_t ColumnOf(size_t row) const {
    return rows_[row].column < shared_ ? rows_[row].column : kNoColumn;
  }

 private:
  struct Option {
    uint32_t column = 0;
    int32_t cost = 0;
  };
  struct Row {
    uint32_t first = 0;  // In `options_`.
    uint32_t column = kNoColumn;
    int32_t cost = 0;  // Of that column.
  };
  struct Column {
    int64_t price = 0;
    uint32_t row = kNoColumn;
    // Of the search for a place for row `seeker`.
    uint32_t seeker = kNoColumn;
    int64_t distance = 0;
    uint32_t from = 0;  // The row that would take it.
    int32_t cost = 0;   // And what that row would pay.
    bool reached = false;
  };

  void Place(uint32_t row);
  void Offer(uint32_t seeker, uint32_t row, int64_t base);

  size_t shared_ = 0;  // Each later column stands for one row's having none.
  std::vector<Option> options_;
  std::vector<Row> rows_;
  std::vector<Column> columns_;
  std::vector<std::pair<int64_t, uint32_t>> heap_;
  std::vector<uint32_t> reached_;
};

}  // namespace stitch::slice
