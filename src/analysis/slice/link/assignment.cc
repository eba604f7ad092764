#include "analysis/slice/link/assignment.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace stitch::slice {

void Assignment::Reset(size_t columns) {
  shared_ = columns;
  options_.clear();
  rows_.clear();
}

void Assignment::AddRow(int32_t cost_of_none) {
  rows_.push_back({static_cast<uint32_t>(options_.size())});
  Allow(shared_ + rows_.size() - 1, cost_of_none);
}

void Assignment::Solve() {
  columns_.assign(shared_ + rows_.size(), {});
  for (uint32_t row = 0; row < rows_.size(); ++row) Place(row);
}

// `row` would have to move, which so far costs `base`.
void Assignment::Offer(uint32_t seeker, uint32_t row, int64_t base) {
  const size_t end = row + 1 < rows_.size() ? rows_[row + 1].first : options_.size();
  for (size_t i = rows_[row].first; i < end; ++i) {
    const Option option = options_[i];
    Column& column = columns_[option.column];
    const int64_t distance = base + option.cost + column.price;
    if (column.seeker == seeker && (column.reached || column.distance <= distance)) continue;
    column = {column.price, column.row, seeker, distance, row, option.cost};
    heap_.emplace_back(distance, option.column);
    std::ranges::push_heap(heap_, std::greater());
  }
}

void Assignment::Place(uint32_t row) {
  heap_.clear();
  reached_.clear();
  Offer(row, row, 0);
  uint32_t index = 0;
  for (;;) {
    std::ranges::pop_heap(heap_, std::greater());
    index = heap_.back().second;
    heap_.pop_back();
    Column& column = columns_[index];
    if (std::exchange(column.reached, true)) continue;
    if (column.row == kNoColumn) break;
    reached_.push_back(index);
    Offer(row, column.row, column.distance - rows_[column.row].cost - column.price);
  }
  // The new prices leave every row content with the column that it has.
  for (const uint32_t passed : reached_)
    columns_[passed].price += columns_[index].distance - columns_[passed].distance;
  while (index != kNoColumn) {
    Column& column = columns_[index];
    column.row = column.from;
    rows_[column.row].cost = column.cost;
    index = std::exchange(rows_[column.row].column, index);
  }
}

}  // namespace stitch::slice
